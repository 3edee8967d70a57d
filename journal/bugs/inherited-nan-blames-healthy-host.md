# A host was blamed for a NaN that it had inherited

- **Found by** an independent tester (a model).
- **Symptom.** A healthy host resumed from a faulty host's boundary, failed, and was excluded. With two hosts, the run ended as diverged.
- **Cause.** A failure counted against its worker, whatever the attempt had loaded.
- **Fix.** A failure whose lineage has several machines makes them all suspect, and the task is repeated without a checkpoint.
- **Cost.** One more attempt.
- **Test.** `test_a_range_error_after_another_hosts_checkpoint_convicts_nobody`.
