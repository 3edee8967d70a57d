# Each new aggregator restarted its host's transfer of weights

- **Found by** seed 7362 of `burstmesh simulate --pool --seeds 10000` at commit 321a595.
- **Symptom.** Three workers with lifetimes of 10 steps, behind a slow link, delivered nothing for 769 s, where a step takes 64 s.
- **Cause.** Until some process of a host had held all weights, a new aggregator process took the role at once. It fetched every
  chunk from the peer, although a worker beside it held 14 of 30. So a transfer had to fit into one aggregator's lifetime.
- **Fix.** The role goes to the process with the most chunks. A new aggregator process first gets those from it, within the host.
- **Failed attempts.** Returning the role only after the transfer, or at equal chunk counts, kept it from the aggregator process for
  the whole first step: its reports lag behind the worker's.
- **Cost.** None measured. The chunks in transit are still requested again at each change.
- **The simulator lengthens such stalls,** and is unchanged: payloads in transit keep their slow rate after the fault and their receiver have ended.
- **Tests.** `tests/pool/test_aggregator_handover.py`, and the seed in `tests/pool/test_stalled_seeds.py`.
