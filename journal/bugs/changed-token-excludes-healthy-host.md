# A changed token in the peer's memory excluded a healthy host, or stopped the run

- **Found by** an independent tester (a model).
- **Symptom.** One bit changed between a task's first attempt and its audit. In the step's tokens, that excluded a healthy host. In the verifier's copy, the verifier failed without end, and nothing committed.
- **Cause.** Each attempt got a new digest of whatever the step's tokens were by then, and the read's hash was checked only after the verdict. A restarted verifier got the same changed copy.
- **Fix.** Both copies are compared with the task's first digest before any verdict against a result, and while the verifier fails. A mismatch is a fault of the peer.
- **Cost.** None in a healthy pool, which computes no further hash.
- **Test.** `test_tokens_that_change_before_a_repetition_are_a_fault_of_the_peer`.
