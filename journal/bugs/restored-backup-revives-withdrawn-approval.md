# A restored backup revived a withdrawn approval

- **Found by** an independent tester (a model).
- **Symptom:** after the clock was set back, the approval superseded its own withdrawal on every peer.
- **Cause:** a new sequence exceeded the clock and the ledger, but not the file that it replaced.
- **Fix:** it exceeds that file too. A withdrawal fails if the members turn out to hold a later decision of the lab.
- **Cost:** none.
- **Test:** `test_withdrawal_supersedes_its_approval_after_the_clock_was_set_back`.
