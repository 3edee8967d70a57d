# `fork` wrote its snapshot after its memory budget had ended

- **Found by** a model, in a run at 1.3B parameters.
- **Symptom:** it peaked at its whole limit of 16.0 GB.
- **Cause:** the budget, and so the thread that unmaps spilled pages, covered only the restore.
- **Fix:** it covers the writes too. The run at 1.3B was not repeated.
- **Cost:** none expected; not measured.
- **Test:** `test_fork_refuses_a_lost_state`.
