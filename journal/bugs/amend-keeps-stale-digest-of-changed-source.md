# `amend` kept the digest of files that had changed

- **Found by** an independent tester (a model).
- **Symptom:** a second `amend` approved the first scan, and the mesh stalled for good at `from_step`.
- **Cause:** a digest was reused by name and pattern text.
- **Fix:** a scan is reused only while every file has the same location, size and revision, which `scan-*.digest`
  records. A committed source keeps its digest unless its `files` are edited, and a warning names a copy that differs.
- **Cost:** a lab that only fetched a manifest hashes its copy once, if it runs plain `amend` before the source is in
  effect.
- **Test:** `test_source_is_scanned_again_only_if_its_files_change_before_it_commits`.
- **The first attempt failed:** it also hashed a committed source again until it was in effect. A tester showed that an
  unrelated amendment then committed the digest of one lab's partial copy.
