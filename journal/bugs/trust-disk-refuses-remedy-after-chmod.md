# `--trust-disk` refused a directory after the documented remedy for a chmod

- **Found by** an independent tester (a model).
- **Symptom:** the operator deleted `vote-location` before the start, as the manual said, and was told to delete it again.
- **Cause:** `data/start-location` still had the old ctime of `founders.toml`, which the manual did not mention.
- **Fix:** the manual names both files. The code is unchanged, and the advice in the error was already right.
- **Rejected:** ignoring the ctime in `start-location`. That state is identical to a copy that omits `vote-location` on a
  new volume with equal inode numbers, which could commit a second history.
- **Test:** `test_changed_mode_is_accepted_once_both_locations_are_deleted` checks the remedy.
