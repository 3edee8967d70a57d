# After a step with a long wait, a stall looked like training

- **Found by** an independent tester (a model).
- **Symptom:** after one very long step, `status` and the dashboard showed a real stall as `training` and `healthy` for three times that long.
- **Cause:** the stall timeout is three step times. It ignores one long step among others, but not a process's only step, nor two in a row. A first step that had waited an hour
  for the other labs or for workers therefore gave three hours.
- **Fix:** these step times omit the waits without a majority or workers, a first step's wait for an operator, and pauses of the peer beyond 10 s.
- **Not changed:** a first step that is long for no known cause is taken for the run's pace, until the second commits. `/health` is about the peer, and has never depended on the run's state.
- **Cost:** a step can count as stalled if workers were absent for over two thirds of the recent ones.
- **Tests:** `test_wait_in_the_first_step_does_not_hide_a_stall_in_the_second`, `test_two_outages_do_not_hide_a_stall`.
