# A healthy host with a long stage counted as failing (partly open)

- **Found by** an independent tester (a model). It came from the fix of [an earlier bug](failing-host-stalls-overdue-sample.md).
- **Symptom.** One stage took 60 s on the healthy host, and a task 0.1 s on the faulty one. Over 500 wrong steps committed with a turn of 20, without a warning.
- **Cause.** A stage counted as hung after the stuck timeout, which derives from the pool's typical task. The end of a worker that the pool itself
  had removed as stuck counted as a death. So the healthy host was failing, and the faulty one audited itself.
- **Fix.** A stage hangs only once it also exceeds twice the host's own longest complete attempt. A host without one hangs only if it does not finish
  the first stage. A removal as stuck is no death. The peer logs a warning when a host becomes failing.
- **Rejected, on paper: the doubled timeout of retries.** It only moves the threshold, and a host that really hangs would stop each step for minutes.
- **Cost.** Steps wait for the slow host, for several times its stage, since the audit first moves among that host's workers.

## Second fix

A host that suddenly became that slow, or whose first stage was, still counted as failing. Until it ends, a long stage cannot be told from a hang.
So only deaths now make a host count as absent. After hangs, audits prefer other hosts, and wait if there is none. `status` and the log say why.

- **Rejected, on paper: the worker's CPU use.** A stage that waits for a disk uses none, and an endless loop uses all.
- **Cost, open.** If the only other host hangs in every attempt, steps wait until its pilots stop or a third host joins.

## Tests

`tests/pool/test_slow_auditors.py` and `tests/pool/test_failing_auditors.py`. The cases that expect progress beside a hanging host are expected to fail.
