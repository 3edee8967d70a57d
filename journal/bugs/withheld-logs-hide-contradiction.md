# After a reboot of the healthy member, `status` presented an abandoned history as the newest

- **Found by** an independent tester (a model), as a regression of 89157b98.
- **Symptom:** of three members, one had rebooted with the committed step 5, one lagged at step 2, and one had restored the abandoned step 7. No peer exited, and no `status`
  named a contradiction. The healthy peer reported `catching up: at step 5 of 7`, so an operator might have moved away the only copy of the committed steps.
- **Cause:** both longer logs were withheld, so the lagging member took neither, and no majority contradicted the abandoned one. Each holder counted that member as its supporter.
- **Fix:** bace7c00 undid the withholding. On real processes, the lagging member now catches up, and the stale peer exits with status 2.
  The rebooted peer's recovery then waits for that member.
- **Cost:** that held only if the healthy peer started first, until [a withholding of restored logs only](lagging-member-copies-abandoned-history.md).
- **Test:** `test_lagging_member_follows_a_rebooted_member_that_starts_before_the_stale_one`, which fails at 50489c63.
