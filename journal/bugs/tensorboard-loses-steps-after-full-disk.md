# TensorBoard lost all steps after a full disk

- **Found by** an independent tester (a model).
- **Symptom:** nothing after the failed write was shown.
- **Cause:** later records were appended to a partial one.
- **Fix:** the file is cut to its complete records before each append.
- **Cost:** none.
- **Test:** `test_event_file_has_no_partial_record_after_a_full_disk`.
