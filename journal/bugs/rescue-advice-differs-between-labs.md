# The rescue advice differed between labs

- **Found by** an independent tester (a model).
- **Symptom:** a lab that had skipped a snapshot was told to fork at an earlier step than the others, and the forks
  refused each other.
- **Cause:** each peer chose among the steps that it keeps itself.
- **Fix:** while a run may have diverged, heartbeats carry the kept steps. Every peer chooses among those of all labs,
  and adds `--fetch` if it lacks the step. The step cannot be derived from the log, since labs choose their own snapshot
  intervals.
- **Cost:** a peer that halts without reaching the others can still name another step, so the advice says that all must
  use one.
- **Test:** `test_rescue_advice_names_one_step_in_every_lab`.
