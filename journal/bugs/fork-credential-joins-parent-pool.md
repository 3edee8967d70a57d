# A fork's credential joined its parent's pool

- **Found by** an independent tester (a model).
- **Symptom:** it was admitted and renewed there, even after the fork had revoked it.
- **Cause:** forks share the member's key, but each has its own revocations.
- **Fix:** a worker's certificate names its fork. Only that run and its descendants admit it.
- **The first attempt failed:** it made a fork refuse its parent's credentials too. The independent load check then found
  that a lab's running pilots could not join the fork that replaced their run.
- **Cost:** a revocation in the parent after the fork must be repeated in the fork. A credential of an earlier release
  names no fork, and works in all until it is revoked.
- **Later:** new forks [refuse their parent's credentials](fork-admits-parents-credential.md) after all.
- **Test:** `test_credential_admits_to_the_pool_of_its_issuer_only`.
