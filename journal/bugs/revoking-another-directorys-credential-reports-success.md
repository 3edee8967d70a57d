# `credential --revoke` reported plain success for a credential of a fork or another mesh

- **Found by** a model, in the code. Reproduced with a fork, and with a second mesh of the same key.
- **Symptom.** The command printed only "revoked in the pool of a". The issuing directory has its own revocations, so the credential stays valid there.
- **Cause.** The command compared only the member's certificate, which those directories share.
- **Fix.** It still records the revocation and exits with status 0, since a restored directory may not know its own generation. It then warns if the credential's fork label or generation is not the directory's.
- **Limit.** A credential that `--revoke-all` has already revoked gets the warning too. A copy of a directory has its label and generation, so its credentials get none.
- **Cost.** One more read of the revocations and founders.toml.
- **Test.** `test_revoking_a_credential_of_another_directory_warns`.
