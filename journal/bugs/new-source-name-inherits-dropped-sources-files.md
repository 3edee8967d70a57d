# A new source with an earlier pattern trained on the earlier files only

- **Found by** an independent tester (a model).
- **Symptom:** files were added under a known pattern and given a new name. A running peer left them out, and a
  restarted one stalled.
- **Cause:** equal pattern text made the new name a rename, and nothing compared the files with the digest.
- **Fix:** `amend` opens every added stream that a new mixture or held-out set uses, if the lab has files for it, and
  refuses one that has changed. That also covers a known name that restates its pattern. Removing the implicit rename
  would have broken stored run configs that use it.
- **Cost:** a lab with a partial copy must use `amend --approve`.
- **Test:** `test_pattern_of_an_earlier_source_that_matches_new_files_is_refused`.
