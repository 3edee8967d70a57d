# A weight that changed during an audit made the healthy host suspect

- **Found by** an independent tester (a model).
- **Symptom.** One bit flipped in the resident weights of the host that ran an audit. Both hosts became suspect, and no step committed until an operator acted.
- **Cause.** An audit's results left the worker without a hash of the weights, unlike sums. The step never ended, so each repetition used the same weights.
- **Fix.** They wait for the same hashes as sums, in background audits too.
- **Cost.** Each audit hashes its host's weights twice.
- **Test.** `tests/pool/test_audit_weights.py`.
