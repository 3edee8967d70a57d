# A file that changed while it was read gave a mixture of two versions

- **Found by:** An independent tester (a model). The resumed scan was a known limit.
- **Symptom:** `prepare` spliced two versions of a remote input, and a job array two versions of a local
  one, with status 0. A resumed manifest scan kept the hashes of a replaced file on a server without
  validators.
- **Cause:** Nothing compared a file with its listed size and revision. The scan cache accepted an empty
  revision as a key.
- **Fix:** `File.open` compares both when the reading ends, before a share's index or a finished state is
  written, and each HTTP response's total size at once. `build_manifest` lists again before it publishes. A
  file without a revision is always scanned.
- **Failed attempt:** An independent tester (a model) found two regressions of the first fix. Mirrors with equal
  bytes and different ETags failed every command; now a remote file whose revision alone differs is read again
  and compared. The Hub's comparison is a POST, which a read-only mirror refuses; now its listing is used then.
- **Cost:** One metadata request for each input, and a second listing for each scan. A new ctime, as from
  `chmod`, also fails the command, which then resumes. For `--part`, mirrors must agree on the ETag. For a token
  file that keeps its size and revision, the step that reads the block reports the change.
- **Test:** `test_damaged_inputs.py`: `test_input_that_is_replaced_after_its_listing_is_refused`;
  `test_manifest_changes.py`: `test_file_that_changes_during_the_scan_gives_no_manifest`,
  `test_scan_does_not_resume_for_a_file_without_a_revision`; `test_mirrors.py`;
  `test_http_faults.py`: `test_hub_mirror_without_post_is_read_and_compared`.
- **Second fix:** An input that kept its size and revision still gave a mixture. Unless the revision is an object store's, every range is now read again and
  compared. The jobs of an array store the hashes of their ranges, and the last one compares them all. That doubles the download of such inputs; the time
  is not measured. `test_remote_input_that_is_replaced_with_equal_size_and_time_is_refused`, `test_remote_input_that_is_replaced_between_two_jobs_is_refused`.
