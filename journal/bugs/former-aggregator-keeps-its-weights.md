# A former aggregator kept its copy of the weights

- **Found by** a model, which restored a test that had been shielded from replacements.
- **Symptom.** Each replacement of a host's aggregator added one copy of the weights to the host's memory, until that process exited.
  Each copy was within its process's cap, and no result was wrong.
- **Cause.** The process unmapped the chunks of its own segment, but an anonymous file keeps its pages.
- **Fix.** A process frees its segment once it holds all chunks of a later generation elsewhere. Readers of the old generation
  then find zeros, just as they would find later weights if it had stayed the aggregator.
- **Cost.** A process that becomes the aggregator again allocates its pages again. One that still has its bases in the freed
  segment, and gets deltas, fetches whole chunks. A sandbox without `MADV_REMOVE` keeps the copy.
- **Tests.** `test_a_former_aggregator_frees_its_copy_of_the_weights` and `test_the_workers_of_one_host_map_one_copy_of_the_weights`.
