# Queueing delay hid a slow link

- **Found by** an independent tester (a model), in the unreleased fix for [distant hosts](local-echo-misjudges-remote-links.md).
- **Symptom.** A worker at 2 Mbit/s got no verdict, and steps took 6.5 s instead of 0.06 s.
- **Cause.** The ping before an echo was taken for the latency. On a saturated link both leave one queue together, so the rate was
  a division by almost zero. Also, the trial that ends a verdict loaded the link for one step only, which can end before its echo begins.
- **Fix.** A busy link's latency is its shortest round trip, and zero until one has been measured on the idle link under a verdict.
  A trial loads the link until its echo has a result. The case has 445 steps in 30 s again, instead of 6 to 49.
- **Failed attempt.** With the first change alone, the verdict ended every 8 s, at 3.4 s a time.
- **Cost.** A distant, busy host has no allowance for its round trip before its first verdict.
- **Tests.** `test_a_link_is_slow_if_its_ping_and_its_echo_leave_one_queue_together` and
  `test_a_verdict_outlasts_idle_echoes_if_steps_are_shorter_than_a_probe_timeout`.
