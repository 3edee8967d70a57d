# A corrupt approval file leaves the earlier approval in force

- **Found by:** a model, by reading the code.
- **Symptom:** an approval counted although the unreadable file may have withdrawn it.
- **Cause:** the loader only warned, and used the ledger's copy.
- **First fix:** a peer refused to start if its ledger had an outstanding own approval. That missed a running peer.
- **Fix:** [the peer is the only writer](../single-writer.md), and keeps two copies of its lab's decisions.
- **Cost:** if both are corrupt, the start needs an operator.
- **Test:** tests/peer/test_decisions.py, `test_running_peer_keeps_a_withdrawal_whose_files_are_corrupt` and `test_withdrawal_that_no_member_holds_outlasts_a_corrupt_file`.
