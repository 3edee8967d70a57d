# A fork admitted credentials that its parent or a lost directory had revoked

- **Found by** an independent tester (a model).
- **Symptom.** A credential that was revoked in the parent after the fork, or before `init --founders` with the same key, could still submit
  gradients.
- **Cause.** A fork inherited its parent's credentials but none of its later revocations, and `init` began with no revocations.
- **Fix.** `fork` and `init --founders` begin a new generation of credentials, as `--revoke-all` does. Forks that are already stored keep their
  `ancestors.toml`.
- **Cost.** Pilots need new credentials for a fork.
- **Test.** `test_credential_admits_to_the_pool_of_its_issuer_only`, and `test_init_with_a_members_key_revokes_its_earlier_credentials`.
  A tester's reproduction of another bug needs one credential in a fork and its parent, so it now deletes the fork's `revocations.json`.
  The testers' load driver kept its pilots across a fork, so a copy of it issues new credentials there.
