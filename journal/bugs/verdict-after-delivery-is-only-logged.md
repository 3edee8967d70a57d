# A verdict after the delivery of a host's sums is only logged (open)

- **Found by** a developer (a model), while fixing the sums of excluded hosts.
- **Symptom.** A pool delivers one assignment of a step, and a later assignment convicts a host that had worked on the first. The step is still uncommitted, but commits with that host's unconfirmed sums. The log says "step N may include a wrong result of host H".
- **Cause.** `Auditor.handle_verdict` can reject only the assignments that the pool still holds. The mesh has no message that retracts a sum.
- **Not fixed.** No fix was tried: it needs a retraction that every chunk's owner and the commit observe. With `audit_fraction = 1`, no unconfirmed sum is delivered.
- **Test.** `test_a_verdict_after_delivery_is_reported_to_the_mesh`, expected to fail. It covers the pool's part only.
