# After a verdict against one of two hosts, the other confirms itself although it was contradicted (open)

- **Found by** an independent tester (a model), as a lead. A simulated pool confirms it.
- **Symptom.** A pool's only two hosts differ, so both are suspect. The one that was right is then excluded for another fault, such as a corrupt sum. The other confirms itself, and its wrong sums are delivered.
- **Cause.** `EvidenceLedger.add_verdict` takes every verdict as the explanation of that host's mismatches.
- **Not fixed.** No fix was tried, for lack of time. One could keep the suspicion's level unless the verdict decides that mismatch. That would also stop the healthy host after a single faulty one has first differed and then failed in another way, until a third joins or an operator readmits it.
- **Test.** `test_a_contradicted_host_does_not_confirm_itself_after_an_unrelated_verdict`, expected to fail.
