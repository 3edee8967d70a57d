# An excluded host was trusted for a turn under a new name, or after a restore

- **Found by** a review of the promises (a model); it was a known issue with an expected failure.
- **Symptom.** A host with a new name and boot id, or one whose exclusion no restored lab had, committed wrong sums until its first sample.
- **Cause.** A new failure domain began with a whole turn, and a known one with the turn that `hosts.json` had saved.
- **Fix.** While any host is excluded, a new domain is overdue at its first task. After a start of the peer, so is every domain in `hosts.json`. Other hosts
  compute those audits, for custom models too.
- **Follow-up.** A tester (a model) found that such a host could continue a killed worker's task, which only the first worker's turn selected. Every worker of a task now counts.
- **Rejected.** Auditing every new machine without an exclusion. With machines that live for one step, the pool simulator then repeats every task, and a step without spare cores takes two rounds.
  So a host that the backup does not list is still trusted: `test_host_that_a_restored_backup_does_not_list_delivers_no_wrong_sum` is expected to fail.
- **Cost.** That price applies to such a fleet from an exclusion until `readmit`: in the [pool simulator](../cost-of-correctness-fixes.md#audits-in-the-pool-simulator), 16.0 s a step instead
  of 8.0. A restarted peer's first step has one audit for each host. With three hosts it took 16.7 s instead of 17.6, since it waits for the verifier anyway.
- **Test.** `test_excluded_host_with_a_new_name_and_boot_id_delivers_no_wrong_sum`, `test_a_host_whose_exclusion_a_restore_has_lost_delivers_no_wrong_sum`,
  `test_workers_audit_the_first_tasks_of_new_machines_only_after_an_exclusion`.
