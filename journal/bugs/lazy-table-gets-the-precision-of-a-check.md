# A constant that a stage cached at its first use got the precision of a check

- **Found by** an independent tester (a model). 4aa466f6 has it too.
- **Symptom.** Under `"mixed"`, experts that cache the result of a matrix product gave other checksums on a peer than in `reference`, with status 0.
- **Cause.** The first call of a stage has zero inputs, and misses such a branch. The next call could be in fp32: a worker's function sample,
  or the memory measurement of `reference`, which iterated over a set of precisions.
- **Fix.** Both first call the stage under autocast, with the inputs of their call in fp32. Workers of earlier numerics versions do not, so that their results are unchanged.
- **Open.** A branch that only the call in fp32 takes, as at a near tie between experts, still leaves a table in fp32.
- **Cost.** One more forward pass for each function sample under `"mixed"`, so at each worker's start; not timed.
- **Tests.** tests/model/test_custom_caches.py. `test_branch_that_only_a_call_in_fp32_takes_leaves_no_table` is expected to fail.
