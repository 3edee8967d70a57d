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

An independent tester (a model) found two defects after that fix. Commands wrote the markers of both users but read only root's,
and a running peer updates only those of its own user.

## Root's `invite --withdraw` on a restored directory kept the lab's approval

- **Symptom:** it printed `withdrawn`, and one further approval made the guest a member.
- **Cause:** root's marker still showed the token as unused after the `join` at the owner's peer, so no withdrawal superseded the approval.
- **Fix:** a token is unused only if both users' markers say so. The latest approval is that with the higher sequence of the two links.
- **Cost:** for a peer that root runs in another user's directory, a withdrawal can print the note on backups for an unused token.
- **Open:** the owner cannot read root's markers. If root has issued a token for the stopped peer and then runs that peer, the owner's marker
  stays unused after a `join` or a withdrawal. After a restore, the owner's commands and the owner's peer trust it. Before 82d2289c the owner
  had no such marker. A running peer cannot change its user id, and no other fix was tried.
  `test_join_at_a_peer_of_root_ends_the_marker_of_the_owner` is expected to fail.
- **Tests:** `test_withdrawal_supersedes_the_approval_of_a_join_after_the_backup` and `test_invite_keeps_the_latest_approval_of_either_user`.

## Root's `members add NAME` called a valid token suspended

- **Symptom:** status 2 after a `join` at the owner's peer. Root's `invite --resume` also refused a token whose marker only the owner lacked.
- **Fix:** `members add` accepts either user's marker, and `--resume` resumes a token whose marker either user lacks.
- **Tests:** `test_members_add_finds_the_key_in_the_marker_of_the_owner` and `test_resume_restores_the_deleted_marker_of_the_owner`.
