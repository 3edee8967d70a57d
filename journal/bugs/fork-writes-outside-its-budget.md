# `fork` wrote its snapshot after its memory budget had ended

- **Found by** a model, in a run at 1.3B parameters.
- **Symptom:** it peaked at its whole limit of 16.0 GB.
- **Cause:** the budget, and so the thread that unmaps spilled pages, covered only the restore.
- **Fix:** it covers the writes too. The run at 1.3B was not repeated.
- **Cost:** none in [three pairs of runs](../cost-of-correctness-fixes.md#spill-files-export-and-fork) at 355M parameters with a budget of 2,048 MiB: 13.1 to 14.5 CPU-seconds instead of 12.5
  to 14.5. The largest resident set fell from 4,158 to 2,137 MiB.
- **Test:** `test_fork_refuses_a_lost_state`.
