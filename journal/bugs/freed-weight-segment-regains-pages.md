# A former aggregator's freed segment regained pages

- **Found by** CI: `test_the_workers_of_one_host_map_one_copy_of_the_weights[5-True]` timed out once under load. It failed
  in 1 of 15 separate runs. Steps went on with right sums, while the former aggregator's segment kept one page.
- **Symptom.** The host kept those pages until that process exited or became the aggregator again. Usually that was the 4 KiB
  of the table. A slow reader of the closed generation could restore up to a whole copy of the weights. No result was wrong.
- **Cause.** A read of a hole in shared memory allocates its page, and the owner freed its segment only once. The owner reads
  the table for bases in every generation, and other processes read the table or the chunks until they leave the old one.
  The test passed only if its check came before the first such read.
- **Fix.** The owner frees a segment that it has ever claimed in each generation whose chunks it holds elsewhere.
- **Cost.** About one `madvise` a step in a former aggregator. With the read of the table that precedes it, that takes [0.17 ms](../cost-of-correctness-fixes.md#single-operations) at 355M
  parameters.
- **Tests.** `test_pages_that_a_read_allocates_in_a_freed_segment_are_freed_again`. The test of processes now repeats its last check after
  a further step, so it no longer depends on that race.
