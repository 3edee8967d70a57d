# A slow cancellation cost older launches their positions in a queue

- **Found by** an independent tester (a model).
- **Symptom:** if a launch command needed over 5 s to exit, the peer cancelled the next newest launch too.
- **Cause:** a cancelled launch has no replacement until it exits, so an older one passed for the newest.
- **Fix:** no other launch counts as the newest until the cancelled one has exited. SIGKILL bounds that wait.
- **Test:** `test_slow_cancellation_costs_only_the_newest_launch_its_position`.
