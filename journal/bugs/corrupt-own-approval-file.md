# A corrupt approval file leaves the earlier approval in force

- **Found by:** a model, by reading the code.
- **Symptom:** an approval counted although the unreadable file may have withdrawn it.
- **Cause:** the loader only warned, and used the ledger's copy.
- **Fix:** a peer refuses to start if its ledger has an outstanding own approval of that subject. Open for a running peer, and for an approval that a peer learns or finds outstanding only after its start. Considered and rejected: exiting would let one failed read end a peer, and a synthetic withdrawal would make a transient error permanent and could revive a revoked extension.
- **Cost:** that start needs an operator.
- **Test:** tests/peer/test_file_errors.py, `test_corrupt_withdrawal_prevents_start_with_outstanding_approval`, and the xfail `test_running_peer_does_not_count_approval_after_corrupt_withdrawal`.
