# A withdrawal or revocation under sudo was ignored

- **Found by** an independent tester (a model).
- **Symptom:** root ran `amend --withdraw` or `credential --revoke-all` with umask 027, for a peer that runs as a service user.
  The command succeeded, but the amendment committed, and the revoked credential was admitted.
- **Cause:** the new file was readable only for root. The peer warned, and kept the earlier decision.
- **Fix:** approvals, revocations, `hosts.json` and the history of upgrades are readable for every user who can enter the
  peer's directory, which `init` creates with mode 0700.
- **Rejected:** giving every written file to its directory's owner, which would also give away credentials.
- **Cost:** the umask no longer hides those files. They hold no secret.
- **Test:** `test_decisions_are_readable_by_the_peers_user_under_any_umask`.
