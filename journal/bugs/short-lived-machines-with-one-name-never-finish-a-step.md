# Short-lived machines with one host name never finished an audited step

- **Found by** an independent tester (a model). It came from the rule that [a rebooted host does not confirm itself](suspect-worker-confirms-itself.md).
- **Symptom.** Virtual machines from one image lived for seconds, each with a new boot id. At `audit_fraction = 1`, no step finished.
- **Cause.** Every new machine might have been a reboot of an earlier one, so nearly every audit restarted its assignment.
- **Fix.** A possible reboot restarts an assignment once in a step. After that, a name that two machines have had at the same time no longer prevents the confirmation of equal results, unless a host is suspect. Convictions still need votes that cannot be one machine's.
- **Not built.** Asking for further repetitions fails once a shard takes longer than a machine lives: some machine of each result has then left before one of the other has joined.
- **Cost.** One restart in each such step. A faulty machine that shares its name with another can confirm itself if it reboots between a task and its audit, and a reboot has already restarted that assignment. While a host of that name is suspect or excluded, such a pool may deliver nothing. `BURSTMESH_HOST` avoids both.
- **Test.** `test_short_lived_machines_with_one_name_finish_audited_steps`, and the two tests after it.
