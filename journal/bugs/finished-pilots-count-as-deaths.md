# The workers of a pilot that left a finished run counted as deaths

- **Found by** an independent tester (a model).
- **Symptom.** One `death` for each worker, in a run without a fault.
- **Cause.** Only workers that the peer had launched and released were exempt.
- **Fix.** No loss counts once the pilots have been told that the run has finished.
- **Cost.** None.
- **Test.** `test_workers_that_leave_a_finished_run_are_no_deaths`.
