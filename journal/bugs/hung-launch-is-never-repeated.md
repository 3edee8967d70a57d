# A launch that hung held its slot for ever

- **Found by** independent testers (models).
- **Symptom:** "none is ready, 4 launching" outlasted its outage, if fewer than five launches had become ready, or if
  the workers had connected and then hung.
- **Cause:** only a heuristic for speed repeated launches. It needed five samples, and skipped connected workers.
- **Fix:** a timer bounds every launch. It repeats the newest with a growing timeout, and the older ones once a later
  launch is ready.
- **Rejected:** resetting the timeout to a minute after each success. The last request in a queue of an hour was then
  cancelled six more times.
- **Cost:** in a queue of more than a minute, the newest request loses its position. The first launch of a pool with one
  worker can take three times the queue's wait.
- **Test:** tests/pool/test_launches.py.

## A ready launch reset the timeout of the others

- **Found by** a tester (a model), by reading that fix.
- **Symptom:** a launch that needs 100 s was cancelled after 60 s for ever, while other workers came and went.
- **Cause:** all launches shared one growing timeout, and each ready one reset it.
- **Fix:** a launch that repeats a hung one inherits twice its timeout. Only its own readiness ends that series.
- **Cost:** after a long outage, the probe is repeated after up to 10 minutes instead of one, even if others are ready.
- **Test:** `test_ready_launches_do_not_reset_the_timeout_of_a_slow_one`.
