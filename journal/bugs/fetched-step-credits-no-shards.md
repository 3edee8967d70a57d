# A fetched step credited every lab with 0 shards

- **Found by** an independent tester (a model), as a lead. A real mesh reproduced it.
- **Symptom:** a peer had fetched 9 of 16 steps. `log --json` gave each lab 0 shards in those, and `report` called its totals those of "16 steps that this peer saw".
- **Cause:** the peer has no plan of a fetched step, but recorded the labs whose heartbeats it had.
- **Fix:** both commands treat a step without a credited shard as unmeasured, also in existing metrics files. Its `labs` is empty.
- **Cost:** `report` omits the worker time during a catch-up, as it does the shards.
- **Test:** `test_the_work_of_each_lab_survives_a_restart`.
