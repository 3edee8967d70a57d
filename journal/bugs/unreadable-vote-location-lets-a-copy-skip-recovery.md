# A copy with an unreadable or unwritten `vote-location` could skip recovery

- **Found by** a model that failed the reads and writes of each file beside `data/`.
- **Symptom:** `--trust-disk` accepted a copy of a peer directory if its `vote-location` or `start-location` gave EIO, if
  `vote-location` was empty, or if the first start of an earlier release's copy could not write that file. The original
  could then vote unaware of the copy.
- **Cause:** every read error counted as a missing file, and the inferred location was written only once.
- **Fix:** only a missing file counts as missing; any other names another location. If the inferred location cannot be
  written, `start-location` records it.
- **Cost:** `--trust-disk` on an original with an unreadable `vote-location` needs that file deleted first, as its error says.
- **Tests:** `tests/peer/test_directory_file_faults.py`.
