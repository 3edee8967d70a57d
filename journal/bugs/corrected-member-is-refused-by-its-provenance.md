# A lab that corrected its environment could not start again

- **Found by** an independent tester (a model).
- **Symptom:** its link was refused for another function. With the variable set, its own `provenance.json` refused the start.
- **Cause:** the fix that stores a sample bound it at the first start, before any member or step had confirmed it.
- **Fix:** each start replaces the sample until the log has a step.
- **Cost:** none.
- **Test:** `test_function_can_be_corrected_until_a_step_is_committed`.
