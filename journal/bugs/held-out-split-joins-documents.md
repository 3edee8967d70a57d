# The held-out split joined two documents

- **Found by** an independent tester (a model).
- **Symptom.** Up to once a MiB, a document's head was followed at once by the next document, with one document id. The held-out files had the same fault.
- **Cause.** The split cut a document, and its separator went to one side only.
- **Fix.** The head gets a separator if its document ends in the held-out tail, and so does a tail that ends within a document. Cutting only between documents would hold out nothing of one long file. Text that version 4 began keeps the earlier split, so that a lost file is written again equally.
- **Cost.** Prepare format 5. Up to two more tokens a MiB. With all fixes together, `prepare` of plain text took
  [4.5 CPU-seconds instead of 4.7](../cost-of-correctness-fixes.md#prepare-by-kind-of-record).
- **Test.** `test_held_out_split_joins_no_documents`, `tests/data/test_version_4_corpora.py`. Three older tests that counted one separator for each document now assert the added ones exactly. Two disable them, to build an earlier release's directory.
