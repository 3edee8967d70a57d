# A restored peer recovered alone while it replayed its lone steps

**Found by** an independent tester, which was a model.

**Symptom.** The members were {a, b}, then {a}, then {a, b, c}. a was restored from a backup of the first period after a
reboot, and replayed the steps from b while c was down. a and b then gave committed steps other checksums.

**Cause.** At the steps where a was the only member its recovery needed no reply, and it stayed recovered through the later
changes. Only `members.toml` could show that those steps were past, and it had been restored too.

**Fix.**

- The vote state keeps the latest change of members that any heartbeat has reported. It is durable before a change is
  replayed. A lone member that lacks that step neither recovers nor pins itself, also after a restart.
- A lone member that commits a change of members without having voted for it recovers again among the new members.

**Cost.** One more field at the end of the vote state, and one more write of it when a peer hears of a change first.

**Tests.** `test_replay_of_lone_steps_is_no_recovery`, `test_lone_member_that_fetches_a_change_of_members_recovers_again`.
