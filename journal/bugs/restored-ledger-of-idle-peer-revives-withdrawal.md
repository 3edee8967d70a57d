# Restoring an idle peer's files revived a withdrawn approval

- **Found by** an independent tester (a model), as a lead.
- **Symptom:** two of three labs held a withdrawal. One was restored without any change to `data/`, and committed the
  amendment together with the third.
- **Cause:** the vote digest covers only the vote, so the peer skipped recovery although it had forgotten a decision.
- **Fix:** a copy of `approvals.json` is kept beside the digest, and a start with an older ledger recovers.
- **Cost:** a restart after `approvals.json` was deleted or damaged needs a recovery.
- **Test:** `test_withdrawal_that_only_a_majority_holds_outlasts_a_restore`.
