# A token that changed in the peer's memory committed

- **Found by** a model's review; it was a known issue with an expected failure.
- **Symptom.** A wrong step committed, even at `audit_fraction = 1`.
- **Cause.** The peer hashed a task's tokens only when it sent them, so workers and audits got the same changed copy.
- **Fix.** The reading thread hashes them. The peer compares that hash at an assignment's loss and before its last sum leaves. After a mismatch it
  is a faulty peer, retracts its sums and reads the tokens again.
- **Limit.** A change between the corpus's own check and that hash, which are in one call.
- **Cost.** Three hashes of a lab's tokens in each step; not measured.
- **Test.** `test_change_in_tokens_after_their_read_commits_nothing`.
