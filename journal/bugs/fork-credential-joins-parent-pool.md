# A fork's credential joined its parent's pool

- **Found by** an independent tester (a model).
- **Symptom:** it was admitted and renewed there, even after the fork had revoked it.
- **Cause:** forks share the member's key, but each has its own revocations.
- **Fix:** a worker's certificate names its fork, and any other fork treats it as revoked. Accepting an ancestor's
  credentials would have left the same hole in the other direction.
- **Cost:** a fork needs new credentials. One from an earlier release names no fork, and works until it is revoked.
- **Test:** `test_credential_admits_to_the_pool_of_its_issuer_only`.
