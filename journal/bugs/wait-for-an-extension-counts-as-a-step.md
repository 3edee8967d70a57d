# The wait for a finished run's extension counted as a step

- **Found by** an independent tester (a model).
- **Symptom:** a run was extended 30 s after its end. `tokens_per_second` was then 597 instead of 10,684, and the total in `report` stayed wrong for good.
- **Cause:** a step's duration is the time since the previous commit, and only replayed steps were left out.
- **Fix:** a step before which the peer had finished or halted is not timed, and its wait counts toward a stall only from the extension on.
- **Cost:** that step is a gap in the speed curve. Stored lines of metrics.jsonl are unchanged.
- **Test:** `test_wait_for_an_extension_is_no_step_time`.
