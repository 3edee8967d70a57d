# A directory that `join` wrote admitted the revoked credentials of its key's other directories

- **Found by** an independent tester (a model).
- **Symptom:** a lab revoked a credential, and later joined a fork with a token and the same key. A pilot with that credential computed 82 committed shards of the fork.
- **Cause:** `join` wrote no `revocations.json`, and generation 0 admits every generation. [The earlier fix](new-mesh-admits-revoked-credential.md) covered only `init`.
- **Fix:** the offer has two more optional fields, which earlier releases ignore. If the inviter's ledger has a copy of the guest's revocations, `join` stores that.
  Otherwise it draws a generation, unless the guest is a member already. It does so before the download, which may be interrupted.

| Rejected, on paper | Why |
|---|---|
| Always draw | A wiped member that repeats `join` would lose its valid credentials |
| Draw only for a key that `join` has not made | The key's first mesh would admit a later one's credentials |
| Leave a wiped member's file empty until its peer merges the copy | A credential issued before that merge would have generation 0, and be refused |

- **Cost:** one more file at `join`, and one entry in the ledger. A lab needs new credentials for a mesh that it joins, and also if it loses its directory before it is a member. Speed is not measured.
- **Limit:** an existing directory keeps generation 0 until its first `credential --revoke-all`, as does one whose inviter runs an earlier release.
- **Open:** a member without a copy at the inviter gets generation 0. That happens if it loses its directory before its peer first reaches a majority, or if it becomes a member
  between a lost offer and the repetition. The inviter cannot tell it from a member of an earlier release, whose valid credentials have generation 0. Storing the difference in `invitations.toml` was not tried, since it changes that format.
- **Tests:** `tests/peer/test_joined_credentials.py`, with a strict xfail for the open case.
