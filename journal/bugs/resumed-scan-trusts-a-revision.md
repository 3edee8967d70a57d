# A resumed scan kept the hashes of a replaced remote file

- **Found by:** An independent tester (a model).
- **Symptom:** The manifest had the old file's hashes, and the step that read the file failed.
- **Cause:** The scan cache's key was the size and the revision. A Hub blob id and a local ctime change with the
  content, but many HTTP servers derive `ETag` and `Last-Modified` from a time that `rsync -t` and `cp -p` preserve.
- **Fix:** The key of any other remote file includes a hash of its first 8 KiB, also for the scans that `amend` reuses.
  That detects another file in its place.
- **Still open:** An edit behind those bytes. No fix can keep the scan: if a resumed scan skips any byte, a server
  that has changed only that byte sends it the same responses as one that has changed nothing. An `ETag` is opaque,
  so a client cannot know whether it identifies content. Never resuming only shortens the window: an uninterrupted scan
  over HTTP gave the same stale manifest when the edit followed its read of that byte, and every scan has a last read. No step uses such a token: it reports the file, and [docs/data.md](../../docs/data.md#the-manifest) says how to go on.
- **Failed attempt:** Ignoring the cache for HTTP passes the test below, but fails `test_manifest_scan_resumes`: a scan could then finish only
  without any outage. An edit just after a finished scan has the same effect as this one.
- **Cost:** One request of 8 KiB for each file. A remote scan that is unfinished at the upgrade starts again.
- **Tests:** `test_manifest_changes.py`: the two tests of a replacement with the same revision,
  `test_stale_manifest_admits_no_edited_token_and_can_be_rebuilt`, and
  `test_resumed_scan_notices_an_edit_with_the_same_revision`, which is expected to fail.
