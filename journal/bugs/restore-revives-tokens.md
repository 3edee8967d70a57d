# A restored inviter accepted used and withdrawn tokens

- **Found by** an independent tester (a model).
- **Cause:** `invitations.toml` was the only record of a token's use or withdrawal.
- **Fix:** an unused token also needs an empty file in `/dev/shm`, which its use or withdrawal deletes. Without it the token is suspended,
  until `invite --resume`. Like the vote digest, its loss can only refuse.

| Rejected, on paper | Why |
|---|---|
| Replicate invitations in the approval ledger | During the founding there is no other member |
| Record the *spent* tokens in `/dev/shm` | A reboot then revives them |
| Detect a copy by an inode and a ctime | Needs no command after a reboot, but misses volume snapshots, and refuses after a `chown` |
| Derive the member's key from the token | The inviter, and whoever sees the token later, would hold that key |

- **Cost:** one command after a reboot with open invitations, or if `invite` ran on another host, or as another user, than a peer that started later.
  A backup from the founding still needs a member's `founders.toml` and `members.toml`, since it knows no other certificate. It says so.
- **Also fixed:** `invite --withdraw`, and a second `invite`, left the inviter's approval of the key that had used the token.
- **Not changed:** a standalone relay whose list names only the inviter admits nobody else until that peer reports. It has no other way to
  authenticate a member, so it now logs which file to copy.
- **Tests:** `tests/peer/test_restored_inviter.py`.
