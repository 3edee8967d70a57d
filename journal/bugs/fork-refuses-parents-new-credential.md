# A fork refused its parent's new credential after `--revoke-all`

- **Found by** an independent tester (a model). The previous release admitted it.
- **Symptom:** after `--revoke-all` in a fork and then in its parent, the fork refused a new credential of the parent.
  A model that read the code also found that a fork of the previous release refused every new credential of its parent.
- **Cause:** the two directories drew random generations, and a peer revoked every generation but its own. A fork of
  the previous release has no `ancestors.toml`.
- **Fix:** a generation is the time again, or grows by a random number if the clock is behind it. A peer still revokes
  its own credentials of every other generation, and those of an ancestor only if their generation is earlier, as the
  previous release did. The original run is an ancestor of every fork.
- **Rejected:** the time at which each credential was issued. A wrong clock would then also defeat a fork's
  `--revoke-all` if the parent had never run one.
- **Cost:** two directories share no file, so only the clock orders their `--revoke-all` commands. If it was set back
  between the parent's and the fork's, the fork keeps the parent's latest generation until `--revoke`. A fork that the
  previous release wrote from another fork does not know its parent's id, and needs credentials of its own.
- **Tests:** `tests/net/test_fork_revocation.py`.
