# A founder that had trained alone crashed the healthy members

**Found by** an independent tester, which was a model.

**Symptom.** A restored founder that no notice reached trained past the others' step. Its lab copied `members.toml` from a
member, as the docs said. Every other member fetched its records, and exited with an `InvariantError`.

**Cause.** Nothing compared the log with the change of members that `members.toml` names.

**Fix.** A peer does not start if its log has another record at that step. The error says to delete `data/`.

**What it missed.** A founder whose own steps end before that step passes the check. That was
[a bug of its own](diverged-founder-serves-its-steps.md).

**Cost.** None.

**Test.** `test_founder_that_has_trained_alone_does_not_rejoin`.
