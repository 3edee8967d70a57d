# A host on which every attempt failed stopped a pool with a healthy host

- **Found by** an independent tester (a model). It came from the fix of [an earlier bug](busy-pool-never-audits-faulty-host.md).
- **Symptom.** One of two hosts registered workers, but each of their attempts was killed or hung. Once the healthy host's sample was overdue, no step committed.
- **Cause.** A host counted as an available auditor while its workers responded, so the sample went there without end.
- **Fix.** After two failures without progress, a host counts as absent, and the waits for an absent host apply. A failure is a hung attempt, or the
  death of an audit that saves every boundary. The host is tried again after twice the time for which it has failed, up to 10 minutes, or once it advances.
- **Failed attempts.** Counting every audit's death waived the samples of a host whose workers are short-lived: a task's first two attempts save no
  activations, so they show no progress. Counting only audits' hangs took over 2 minutes, since ordinary tasks had already occupied the host's workers.
- **The first fix caused a bug,** which a tester showed: required audits skipped a recovered host until its backoff ended, so the other host confirmed
  its own outlier. They now skip a host only once it has failed in the same step.
- **Cost.** Each further try delays one step, and so every step that requires an audit. Machines that all fail,
  and each have a new boot id, are found one by one.
- **Open.** A host that is repaired after deaths and gets no task is not asked for a sample for up to 10 minutes. A try for each overdue sample
  would delay every step while the host fails. `test_a_host_that_is_repaired_after_deaths_audits_within_two_turns` is expected to fail.
  The fix also [took slow hosts for hung ones](slow-healthy-host-is-never-asked-for-audit.md), so a hanging host is awaited again.
- **Test.** `tests/pool/test_failing_auditors.py`.
