# After damage to hosts.json, an excluded host that is alone confirms itself (open)

- **Found by** an independent tester (a model), as a lead. A simulated pool confirms it.
- **Symptom.** `hosts.json` is unreadable, and a formerly excluded host is the pool's only one. It is suspect, but its own repetition confirms it, and its wrong sums are delivered.
- **Cause.** The file also lists the pool's failure domains, so the pool takes itself for one with a single host.
- **Not fixed.** Requiring a second host would stop every pool that has only one, so that was not tried. A second copy of the file would be needed.
- **Test.** `test_an_excluded_host_does_not_confirm_itself_after_damage_to_the_evidence`, expected to fail.
