# A healthy host with a long stage counted as failing (partly open)

- **Found by** an independent tester (a model). It came from the fix of [an earlier bug](failing-host-stalls-overdue-sample.md).
- **Symptom.** One stage took 60 s on the healthy host, and a task 0.1 s on the faulty one. Over 500 wrong steps committed with a turn of 20, without a warning.
- **Cause.** A stage counted as hung after the stuck timeout, which derives from the pool's typical task. The end of a worker that the pool itself
  had removed as stuck counted as a death. So the healthy host was failing, and the faulty one audited itself.
- **Fix.** A stage hangs only once it also exceeds twice the host's own longest complete attempt. A host without one hangs only if it does not finish
  the first stage. A removal as stuck is no death. The peer logs a warning when a host becomes failing.
- **Rejected, on paper: the doubled timeout of retries.** It only moves the threshold, and a host that really hangs would stop each step for minutes.
- **Cost.** Steps wait for the slow host, for several times its stage, since the audit first moves among that host's workers.

## What remains

Until it ends, a long stage cannot be told from a hang, so each rule errs in one direction:

- A host that suddenly becomes that slow, or whose first stage is, counts as failing, and the other host audits itself.
- A host that hangs in a later stage, and has finished no attempt since the peer started, is awaited without limit.

## Tests

`tests/pool/test_slow_auditors.py`. Its last two tests show what remains, and are expected to fail.
