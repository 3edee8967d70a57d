# The checks exhaust a recompile limit that suffices for the model (open)

- **Found by** an independent tester (a model).
- **Symptom:** 24 `fullgraph=True` blocks that read their layer index, with a limit of 32, are refused. A limit of 256 works.
- **Cause:** the limit is raised to 64, but each mode of a check multiplies the number of compiled variants.
- **Still open:** No fix was attempted, for lack of time. More variants take memory that the plan does not count.
- **Test:** `test_checks_do_not_exhaust_the_recompile_limit` is expected to fail.
