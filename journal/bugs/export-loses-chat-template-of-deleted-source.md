# An export had the base's chat template once the chats were deleted

- **Found by** an independent tester (a model).
- **Symptom.** After a dropped chat source was deleted, `export` wrote the base's template and stop tokens, with status 0.
- **Cause.** The format was read from whichever `prepare.json` existed at the time of the export. The run did not record it.
- **Fix.** `provenance.json` records each prepared source's templates, separators, stop ids and sampled special tokens when the run
  first opens it, after comparing its first and last block with the manifest. An added source is keyed by its digest, since a fork
  can give its name other tokens. The record precedes the files. If a source's manifest shows chats, and it is neither recorded nor
  readable, `export` requires `--tokenizer`. That happens in a lab that never opened it, or if it was deleted before the upgrade.
- **Cost.** That refusal. At the first start, each prepared source's `prepare.json`, tokenizer and two blocks are read, and up to two million tokens if it has special tokens. That took
  [24 ms](../cost-of-correctness-fixes.md#a-first-start-and-an-export-with-chats) for one source with a vocabulary of 2,048. Earlier releases ignore the new field.
- **Test.** `test_export_is_the_same_after_its_chats_are_replaced_or_deleted`.
