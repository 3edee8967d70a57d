# One unresolvable name kept healthy peers apart

- **Found by** an independent tester (a model).
- **Symptom:** while one lab's name server was down, the others could not reconnect to each other.
- **Cause:** every stream of every dial queued a lookup on libuv's few threads, and abandoned ones stayed queued.
- **Fix:** each name has at most one lookup in progress, on a thread of its own.
- **Cost:** one thread for each name that is being resolved.
- **Test:** `test_hanging_lookups_delay_no_other_name`.
