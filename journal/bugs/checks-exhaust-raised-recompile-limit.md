# The checks exhaust a recompile limit that suffices for the model

- **Found by** an independent tester (a model).
- **Symptom:** 24 `fullgraph=True` blocks that read their layer index, with a limit of 32, are refused. A limit of 256 works.
- **Cause:** the limit was raised to 64, but each mode of a check multiplies the number of compiled variants.
- **Fix:** the limit is 8 times the model's, which is still 64 by default.
- **Cost:** more variants can take memory that the plan does not count.
- **Test:** `test_checks_do_not_exhaust_the_recompile_limit`.
