# One Slurm pilot requeued its whole array

- **Found by** an independent tester (a model).
- **Symptom:** the failure or time limit of an array's last job stopped all of its pilots.
- **Cause:** that job's `SLURM_JOB_ID` is the array's id, which `scontrol` applies to every job.
- **Fix:** the example names the job as `ARRAY_TASK`.
- **Cost:** none.
- **Test:** `test_failed_slurm_pilot_requeues_only_its_own_job`.
