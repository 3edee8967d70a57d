# `--trust-disk` refused a directory after the documented remedy for a chmod

- **Found by** an independent tester (a model).
- **Symptom:** the operator deleted `vote-location` before the start, as the manual said, and was told to delete it again.
- **Cause:** `data/start-location` still had the old ctime of `founders.toml`.
- **Fix:** `start-location` holds the birth time of `data/`, which no chmod or chown changes, and no copy keeps.
- **Rejected:** comparing only inode numbers. A copy that omits `vote-location` on a new volume can have equal ones, and
  could commit a second history. Naming both files in the manual left the first remedy broken.
- **Cost:** none. A file system without birth times still uses the ctime, so there both files must be deleted.
- **Tests:** `test_changed_mode_is_accepted_once_the_location_is_deleted`, and
  `test_copy_with_equal_inode_numbers_that_omits_its_vote_location_is_recognized`.
