# A peer overwrote a concurrent withdrawal of its upgrade

- **Found by** an independent tester (a model).
- **Symptom:** on a slow disk, `upgrade --withdraw` succeeded while the peer saved the approval as applied. The peer
  upgraded, and the old `peer` command still started the new version.
- **Cause:** the peer compared the file and then replaced it, without a lock.
- **Fix:** the commands and the peer lock `upgrade.lock` from reading the decision to replacing it. The command waits,
  and then says that the peer has already upgraded. The peer tries again at its next poll.
- **Cost:** one empty file. The commands and peers of ce3ffbc take no lock.
- **Test:** `test_withdrawal_during_the_peers_write_is_not_overwritten`.
