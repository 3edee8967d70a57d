# Another pilot's arrivals and departures restarted all of a pilot's workers

- **Found by** an independent tester (a model), in [the pilots' claims](each-process-takes-whole-memory-limit.md).
- **Symptom:** beside a pilot that ran for 6 s in every 12 s, a pilot of 4 workers started 53 in two minutes, with a growing backoff.
- **Cause:** it took its weight caches back whenever memory became free, and the workers' plans depend on them.
- **Fix:** a pilot plans with the least memory that it has had, so it only gives processes up.
- **Cost:** a pilot that has yielded stays slower until it exits, like one that started with that little memory. Not measured.
- **Tests:** `test_a_pilot_keeps_its_roles_when_another_pilot_leaves`. `test_a_pilot_yields_its_extra_processes_to_another_pilots_claim` no longer expects their return.
