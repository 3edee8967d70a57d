# A restore after a downgrade on another machine committed a second history

- **Found by** an independent tester (a model), as a lead, in the fix for
  [an interrupted first start](interrupted-first-start-loses-vote-digest.md).
- **Symptom:** after a start of this version, killed or finished, commit ce3ffbc ran the directory on a second machine with
  `--trust-disk`. After `rsync -a` from a backup, this version started on the first machine without recovery, and committed those
  steps again. Real processes showed it after a finished start, and tests after a killed one.
- **Cause:** the first start had saved a data id, which ended the check of the vote files' times. ce3ffbc renews no data id.
- **Fix:** that check is repeated until a start has restored its state. Every later start removes the digest if a vote file's
  mtime and ctime differ by over 1 s.
- **Rejected:** requiring equal times at every start. No standard makes a file server keep the two equal.
- **Still open:** the same sequence, once a start has rewritten the votes, with a restore that sets no mtime and leaves `data-id`
  alone, such as `rsync -rc`. The files then equal those after a start that was killed once it had rewritten the votes, which must
  need no recovery. A marker for such a start would not cover those of ce3ffbc, and every restart would depend on a file server's clock.
  `test_digest_is_void_after_a_downgrade_elsewhere_and_a_restore_that_sets_no_mtime` is expected to fail.
- **Cost:** a `chown`, `chmod` or hard link of a stopped peer's vote files costs one recovery, as one of `data-id` already did.
- **Test:** `test_votes_are_checked_again_after_an_interrupted_upgrade`, `test_newer_votes_are_restored_ones_if_no_start_has_rewritten_them`,
  `test_votes_are_checked_after_a_finished_upgrade`.
