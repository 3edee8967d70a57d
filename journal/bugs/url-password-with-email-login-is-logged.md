# Credentials in URLs were printed or kept

- **Found by:** An independent tester (a model). The stored query strings were a known limit.
- **Symptom:** `ftp://NAME@DOMAIN:PASSWORD@HOST` was dialled and printed. A manifest.bin of version 0.1.0
  kept each URL's query string.
- **Cause:** The pattern excluded `@` from user names. The manifest stored the URL's last component as the
  file's name.
- **Fix:** The pattern allows it. Opening a corpus rewrites such a manifest without the query strings; names
  are not in the digest.
- **Cost:** Backups and read-only manifests keep the old names.
- **Test:** `tests/config/test_locations.py`; `test_manifest_changes.py`:
  `test_query_strings_in_an_old_manifest_are_removed`.
