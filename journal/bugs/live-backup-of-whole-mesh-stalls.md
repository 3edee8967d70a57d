# A mesh that was restored from a live backup stalled at an abbreviated record

- **Found by** independent testers (models).
- **Symptom:** "catching up: at step 32 of 160" for good on a connected mesh.
- **Cause:** no member had the complete record, and no leader proposes a logged step.
- **Fix:** a recomputed record counts as the committed one if it has the abbreviated record's hash. `status` says that
  no member holds the step.
- **Cost:** none. With the torch engine on another CPU type the hash differs.
- **Test:** `test_restored_mesh_computes_steps_again_whose_records_are_abbreviated`.
- **Later:** a peer whose recomputation differs exits and names `fork`, once all members have been reachable and at its step for 60 s.
  After 30 s an unreachable one no longer resets that time, or the first exit would leave the others waiting. While a member is down
  they wait, since it may hold the step. Tests: tests/simulator/test_unreproducible_steps.py. Two real CPU types were not tried.
- **Regression of that exit,** found by an independent tester (a model): if only the leader's backup had logged the step, it alone exited, and the
  others decided that step again. Each peer now reports the step in its heartbeat, and exits only if all report it.
  Members with shorter logs [copy the records first](restored-majority-overrules-logged-step.md).
