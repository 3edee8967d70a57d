# A pilot misjudged whether its workers work

- **Found by** independent testers (models).
- **Symptom:** a pilot kept a frozen worker for ever. It never exited if only its aggregator lived, or if every attempt
  raised. With a short `--failure-timeout`, one crash ended it beside working workers. After memory kills it exited with
  the undocumented status 71.
- **Cause:** it saw only exits, and took status 0, or any process older than 90 s, for health.
- **Fix:** a pilot's worker prints its state every 2 s, and `SlotHealth` derives from it whether the worker works. The
  pilot ends a worker that is silent or never becomes ready, and exits, always with status 70, only if every slot has
  failed and none works.
- **Cost:** one line through the supervisor every 2 s for each worker. A frozen worker is replaced after about 70 s.
- **Test:** tests/launch/test_pilot_health.py, and `test_shared_mapping_above_the_cap_fails_and_ends_the_pilot` for real
  processes.
