# After damage to hosts.json, an excluded host that was alone confirmed itself

- **Found by** an independent tester (a model), as a lead. A simulated pool confirmed it.
- **Symptom.** `hosts.json` was unreadable, and a formerly excluded host was the pool's only one. It was suspect, but its own repetition confirmed it, and its wrong sums were delivered. Nothing ever ended that state, so every host was suspect again after each restart and each verdict.
- **Cause.** The file also lists the pool's failure domains, so the pool took itself for one with a single host. One failed read counted as damage, and the next write replaced the intact file.
- **Fix.** While evidence is missing, only another failure domain confirms a host, and that confirmation is saved. `status` names the waiting hosts and the way on: `burstmesh readmit PEER_DIR --unlisted`. Reads are retried, and an error that is no damage, such as a missing permission, stops the start.
- **Not built.** A second copy would spare most operators that command, but needs the same rule for the loss of both.
- **Cost.** After such damage, a pool with one host delivers nothing until an operator acts.
- **Test.** `test_an_excluded_host_does_not_confirm_itself_after_damage_to_the_evidence` and the three tests after it, `tests/cli/test_readmit.py`.
