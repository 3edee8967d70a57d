# `verify` passed without a snapshot, and `export` refused a peer that was catching up

- **Found by** independent testers (models).
- **Symptom:** "intact" after either snapshot was deleted; status 2 from `export` during a download.
- **Cause:** nothing told a lost snapshot from a skipped one. `export` took the last logged step, not the last held one.
- **Fix:** an empty `verified-K` exists for as long as `snapshot-K` should. `export` writes the held step.
- **Cost:** one more fsync for each snapshot. An earlier release's directory gets its markers at the next start.
  `test_two_snapshots_and_later_gradients_are_kept` lists the new names.
- **Test:** `test_verify_reports_a_missing_snapshot`, `test_export_during_a_download_gives_the_held_step`.
- **Incomplete at first:** while the latest snapshot had no marker, a lost older one counted as pruned by an earlier release. Pruning also removes
  the next step's gradient, so the loss is now reported if that exists. Test: `test_verify_reports_a_lost_snapshot_while_the_latest_has_no_marker`.
