# The manifest scan ran the caller's script

- **Found by:** An independent tester (a model).
- **Symptom:** From 2 GiB on, the documented API example ran several times and ended with BrokenProcessPool.
- **Cause:** Spawned processes import the caller's main module, and start with the working directory on
  their path.
- **Fix:** The scan uses four threads.
- **Cost:** By the figures in corpus-manifest.md, a cached corpus is hashed at about 2 GB/s instead of up to
  9.5.
- **Test:** `test_manifest_changes.py`:
  `test_parallel_scan_runs_neither_the_calling_script_nor_local_modules`.
