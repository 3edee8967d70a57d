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
