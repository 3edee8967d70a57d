# A restored lab could neither execute nor withdraw its approval

- **Found by** an independent tester (a model).
- **Symptom:** the backup predated the approval, which still counted. The next approver upgraded alone.
- **Cause:** `--withdraw` and the peer read only the lab's files, and the tally reads the ledger.
- **Fix:** `--withdraw` reads the ledger too. The peer withdraws an open approval whose program its files do not name, with a
  warning. It does not take the program from the ledger, since other labs write that.
- **Cost:** the lab approves again. The approval counts until the restored peer has heard of it.
- **Tests:** `test_command_withdraws_an_approval_that_only_the_ledger_has`,
  `test_restored_peer_withdraws_an_approval_that_it_cannot_execute`.
