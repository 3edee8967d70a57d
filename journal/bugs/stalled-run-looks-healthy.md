# A stalled, paused or workerless run was shown as healthy or finished

- **Found by** an independent tester (a model).
- **Symptom.** The dashboard and `status` kept the earlier speed and time remaining in a stall, after a divergence and at the end.
  Labs without workers were "computing". `--until-step 60` gave "60 of 60". "unhealthy" had no reason. After a stall of 60 s, the
  time remaining was 30 times too long.
- **Cause.** The only headline was the verdict of `/health`, which is about the peer and not about the run. The time remaining
  used the goodput, which includes stalls.
- **Fix.** The status has a `state`, from which both views take their headline and decide whether to show a speed. The time
  remaining omits stalled steps. `/health` is unchanged.
- **Cost.** `tokens_per_second` is null during a stall. A step of over 10 s and three step times counts as stalled even if it is a
  long evaluation.
- **Test.** `tests/monitoring/test_dashboard.py` in a browser, and `test_stalls_do_not_count_in_the_time_remaining`.
