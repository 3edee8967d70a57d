# `export` deleted a user's files

- **Found by** an independent tester (a model).
- **Symptom.** `export --output .` overwrote the user's `config.json`, and deleted `vocab.json`,
  `merges.txt` and `tokenizer.model`, with status 0.
- **Cause.** Every file with a name that any export can have was taken for part of an earlier export.
- **Fix.** An export writes `burstmesh-export.json`, with the names of its files and the digest of its
  weights. A later one replaces only those, and refuses before any effect if another file has one of its
  names. The manifest leaves last and arrives first, so it also covers what a killed export leaves.
  Recognizing an earlier release's export by its `config.json` [failed](export-overwrites-foreign-float32-model.md).
- **Rejected.** A list in the metadata of the weights: equal weights would no longer give equal files.
- **Cost.** One more file, and one pass over the old and the new weights. An earlier release's export of
  a custom model equals a user's own checkpoint, so it must be removed once by hand.
- **Tests.** `tests/model/test_export_files.py`. Two older tests expected the deletion of files that no
  export had written; they now start from an export.
