# A restored backup revived a withdrawn upgrade

- **Found by** an independent tester (a model).
- **Symptom:** the old `peer` command executed the withdrawn version, and stayed on it.
- **Cause:** only the lab's own file was read, and nothing reacted to the members' copy of the withdrawal.
- **Fix:** the peer saves the withdrawal and executes the command that first started it, with that command's
  environment. If it has none, it exits and names the version to start. The old version cannot ask first, since it must
  not open the data.
- **Cost:** the withdrawn version runs until it has reached a member.
- **Test:** `test_restored_peer_follows_its_withdrawal_across_protocols`.
