# A custom model's initial weights depended on the process and on earlier starts

- **Found by** an independent tester (a model). 4aa466f6 has these bugs too.
- **Symptoms,** all with status 0:
  - A factory that scales a module-level table in place started from a table that was scaled twice.
  - With a module-level generator, a restart before step 1 gave other checksums than `reference`.
  - Embedding rows that were drawn in a set's order differed between a peer and `reference`, if hash seeds 0 and 1 gave one order.
- **Cause.** The comparison between processes called the factory for its logits, so the run got the second result, or the first if
  [the comparison was skipped](edited-model-skips-the-comparison.md). The weights that the run used were never compared.
- **Fix.** From numerics version 6, the first call with storage gives the weights. The two new processes take their hash, logits and four projections of each segment from one call.
  The run's own projections must be within 1e-4 of theirs. Otherwise it calls the factory again, and accepts only other weights with their logits. The exact comparison of each stage's function remains.
  Earlier numerics versions keep the second result, at every start before step 1.
- **Also fixed.** Such a run of 4aa466f6 could not resume before its first snapshot, since it has no `data/initial-weights`.
  A start now tries the second result too, and stores it. Until that start, `export` of such a directory fails.
- **Failed attempt.** Requiring equal hashes refused a factory that normalizes a module-level table in place, which had trained with the checksums of `reference`.
  Each call changes its rounding errors, and a peer makes more calls than a new process.
  Requiring close projections of every factory refused one row from a module-level NumPy generator, which calls without storage advance too.
- **Open.** A difference within the tolerance is accepted, such as that of a sum in a set's order. Members then refuse each other, but a lone one can differ from `reference`.
  The same holds for a few rows that every call changes, as in a second run of one Python program, if the compared logits use none of them.
- **Cost.** Not timed. With an embedding of 160,000 x 1,024, the check and its new processes peaked at 4,609 MiB of anonymous memory, and at 4,611 MiB before (one run each, outside a peer).
  A peer with such a model and its child processes peaked at 4,000 MiB, for an estimate of 4,300 MiB (one run).
  The peer's call for the logits is gone, and it projects the weights once. In each new process, a call for the layout replaces the second call with storage,
  and the flat weights take 4 bytes a parameter until the logits are computed.
- **Tests.** tests/model/test_factory_state.py. `test_rounding_error_of_one_process_does_not_change_the_weights` and `test_rare_row_does_not_depend_on_the_number_of_calls` are expected to fail.
