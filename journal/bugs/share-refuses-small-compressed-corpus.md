# A `--part` job refused a compressed corpus that a single job accepted

- **Found by** an independent tester (a model). [The first fix](short-last-batch-refuses-one-unknown-character.md) was incomplete. Not compared with 4aa466f6.
- **Symptom.** One unknown character in a short share was an error if the inputs had over 1 MiB of text, but less on disk.
- **Cause.** The limit rose only after the job itself had read a whole batch.
- **Fix.** If the inputs have under 1 MiB on disk, each job reads their first batch to set the limit.
- **Cost.** Each such job reads about 1 MiB more text. With all fixes together, `prepare` of one of two shares of a small gzip file took
  [1.9 CPU-seconds instead of 1.7](../cost-of-correctness-fixes.md#prepare-by-kind-of-record).
- **Test.** `test_share_of_a_small_compressed_corpus_may_lose_as_much_as_a_single_job`.
