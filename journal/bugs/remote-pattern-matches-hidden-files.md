# A pattern matched hidden files only at a URL

- **Found by:** An independent tester (a model).
- **Symptom:** `crawl/**/*.jsonl` read the copies in `.ipynb_checkpoints/` from a server, and not from the
  local directory.
- **Cause:** fsspec's wildcards match a leading dot.
- **Fix:** Remote patterns follow the local rule. A stored manifest that has hidden files keeps them,
  through the legacy listing.
- **Cost:** A repeated `prepare` refuses a corpus that has such inputs, unless a pattern names them.
- **Test:** `test_http_index.py`; `test_remote_backends.py`:
  `test_hidden_files_match_only_in_the_legacy_listing`.
