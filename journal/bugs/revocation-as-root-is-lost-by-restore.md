# A restore undid a revocation that root had made for a stopped peer

- **Found by** an independent tester (a model).
- **Symptom:** root revoked a credential of a service user's stopped peer. After a restore in place, without a reboot, the pool admitted it.
- **Cause:** a command used the `/dev/shm` directory of its own user, which that peer never reads. The same held for the markers of tokens
  (`invite`, `--withdraw`, `--resume`), for the link to the latest approval of members, and for the copy that `credential --output` reads.
- **Fix:** `call_for_users` repeats each such access with the effective ids of the peer directory's owner, and without root's groups.
  So the owner's links give it no further access, and the files belong to it. If that fails, the command warns. A running peer never changes its ids.
- **Rejected:** using only the owner's files, since root may run the peer in a user's directory, as in a container with a bind mount;
  and applying the whole request as the owner, who may be unable to enter the path that root uses.
- **Unchanged:** withdrawals of amendments write no copy for any user. `readmit` records its decision in `hosts.json`, so a restore can only bring the exclusion back.
- **Open:** root's `fork`, `readmit` and `doctor` read only root's copies. So root's fork of a restored directory, whose peer has not started since, lacks the
  exclusions after the backup. `host_evidence` takes the copy's path, which root must not read with its own permissions. No fix was tried.
  `test_fork_inherits_the_exclusions_in_the_copy_of_the_owner` is expected to fail.
- **Cost:** root's commands on another user's directory access each of those small files twice.
- **Tests:** `tests/peer/test_root_commands.py`.
