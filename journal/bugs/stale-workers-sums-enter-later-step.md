# A worker of another peer process added its sums or weights to a step

- **Found by** two independent testers (models).
- **Symptom.** A worker that had not noticed its peer's restart reached the new aggregator at the same fixed port, and its sums of an old step entered a later one. A fork and its parent with equal addresses computed with each other's weights. The wrong steps committed, and nothing was logged.
- **Cause.** Generations and ids start at 1 in every peer process, and a worker accepted any holder of its peer's key. Stage boundaries crossed alike.
- **Fix.** `Setup` has a session id, which is a handshake field of every link between workers. A worker accepts no link before it has one. [identifiers.md](../identifiers.md) has the other options, and every message type.
- **Cost.** Pool protocol 9. The `Hello` of each connection between workers has [218 bytes instead of 173](../cost-of-correctness-fixes.md#single-operations).
- **Test.** `test_sums_of_the_previous_session_never_enter_a_step`, which also shows the wrong sum without the field.
