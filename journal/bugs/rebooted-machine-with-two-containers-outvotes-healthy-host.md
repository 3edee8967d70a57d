# A rebooted machine with two containers outvoted a healthy host

- **Found by** an independent tester (a model).
- **Symptom.** A faulty machine's containers kept their host names across a reboot. The healthy host was excluded, and wrong steps committed at `audit_fraction = 1`.
- **Cause.** One container's result from before the reboot and the other's from after it had different names and boot ids, so they were independent votes.
- **Fix.** Two boot ids may be one machine's if any of their containers have a common name, and their reports have not interleaved.
- **The same mistake elsewhere.** After a reboot, only the accused container was suspect. `hosts.json` now also lists the names of its kernel's others.
- **Cost.** An assignment can restart when a pod's name moves from a node that has left to a new one.
- **Tests.** `test_a_rebooted_machine_does_not_outvote_another_from_its_other_container`, `test_another_container_of_an_accused_machine_is_suspect_after_a_reboot`.
