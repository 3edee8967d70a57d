# A lab whose log lacked the step of `fork --members` lost its exclusions and revocations

- **Found by** an independent tester (a model).
- **Symptom.** `fork` refused that lab, so it ran `init --founders`. Its excluded host computed again, and wrong steps committed. A credential that it
  had revoked was admitted.
- **Cause.** `init` knows no parent directory, and a fork dropped the other members' copies of that lab's evidence.
- **Fix.** `fork --fetch` accepts that lab if `--members` names the `founders.toml` of another lab's fork, which has the id that depends on the
  missing record. A fork also keeps its members' copies of evidence, for a lab that has lost its directory. For credentials see
  [fork-admits-parents-credential.md](fork-admits-parents-credential.md).
- **Rejected.** The copies alone: a lab publishes its evidence only while it reaches a majority, and such a fork follows the loss of one.
- **Cost.** None.
- **Test.** tests/peer/test_lagging_fork_lab.py.
  The tester's reproduction reused the parent's credential in the fork, so its set-up now issues a new one.
