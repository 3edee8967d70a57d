# An excluded host's other sums committed

- **Found by** an independent tester (a model).
- **Symptom.** A host was excluded as an auditor, for a NaN in a task, or for a NaN in an audit, and its wrong terms of the same step committed. With two faulty hosts, the verdict against one cleared the other.
- **Cause.** Only one of the paths to an exclusion restarted an assignment, and only the audited one. That path also cleared every auditor.
- **Fix.** Every verdict goes through `Auditor.handle_verdict`, which rejects all assignments with an attempt on that machine. Every result that a confirmed one contradicts is accused. A suspicion ends only by confirmation.
- **Cost.** The assignment is computed again, and the other parties of the mismatch are audited once more.
- **Test.** `test_a_host_that_is_excluded_as_an_auditor_loses_its_own_sums`, `test_a_host_that_is_excluded_for_a_range_error_loses_its_other_sums`, `test_a_second_faulty_host_is_not_cleared_by_the_verdict_against_the_first`.
