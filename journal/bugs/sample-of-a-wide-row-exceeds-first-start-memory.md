# The sample of the initial weights took 100 bytes for each column of a wide row

- **Found by** an independent tester (a model), as a lead in an unreleased fix.
- **Symptom:** a parameter of shape `(1, 16384, 512)` raised a first start's peak from 571 to 1,100 MiB, in one run each. That was still within its budget.
- **Cause:** `sample_weights` drew four float64 projections for a whole row at once.
- **Fix:** it takes 65,536 columns at a time.
- **Cost:** none; the arithmetic is the same.
- **Test:** `test_sample_of_a_wide_row_needs_less_memory_than_that_row`.
