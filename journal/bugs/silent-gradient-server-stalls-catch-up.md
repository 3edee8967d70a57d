# A lagging peer waited for the only server of a gradient

- **Found by** a sweep of the simulator: `burstmesh simulate --fault upgrade --first-seed 23 --seeds 1`.
- **Symptom:** one member still had a step's gradient, and its payloads did not arrive, although its heartbeats did. The lagging
  peer asked it again every 10 s without end, while three other members offered a snapshot.
- **Cause:** the replay was preferred to a near snapshot whenever a heartbeat announced the gradient.
- **Fix:** a server whose request for that step has expired does not count in that choice, until it sends an item.
- **Cost:** a snapshot is fetched if every server of the gradient is silent for 10 s and another member has one.
- **Test:** `test_lagging_peer_fetches_another_members_snapshot`.
