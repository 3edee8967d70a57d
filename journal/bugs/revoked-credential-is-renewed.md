# The peer renewed and published a credential after `--revoke-all`

- **Found by** an independent tester (a model).
- **Symptom:** "renewed" in the log, while the pool refused every new job.
- **Cause:** the renewer had its own rule, which tested the digest, but not the generation or the fork.
- **Fix:** it and the transport share `Revocations.includes_certificate`.
- **Cost:** each renewal parses the certificate once more: [82 µs](../cost-of-correctness-fixes.md#single-operations).
- **Test:** `test_credential_of_another_generation_or_fork_is_not_renewed`.
