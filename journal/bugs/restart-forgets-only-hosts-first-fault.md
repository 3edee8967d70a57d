# A restart of the peer forgot an only host's first fault

- **Found by** a model's reading, and shown in the simulator.
- **Symptom.** A pool's only host miscomputed once before the peer's restart and once after it. Each fault ended only a worker, although the second should exclude the host.
- **Cause.** `WorkerManager` kept the first conviction in memory. `hosts.json` had only the suspicion, which other evidence causes too, and which one confirmed task ends.
  For the same reason, `readmit` on a running peer did not end the conviction.
- **Fix.** `hosts.json` records the conviction. The write of the suspicion saves it, and the copies in `/dev/shm` and at the other labs merge it like an exclusion.
  `readmit` accepts a host that has only a conviction, and ends the convictions of that host's failure domain.
- **Cost.** No further write. A host with one transient fault a month is now excluded at the second even if the peer has restarted in between, as it already was without a restart.
  Its pool then has no worker until `readmit`. Earlier releases' files open unchanged. Commit 4aa466f6 reads a conviction as a suspicion.
- **Failed attempt.** A new top-level field [made 4aa466f6 drop the exclusions](going-back-drops-exclusions.md).
- **Limit.** A conviction belongs to a failure domain, so the reboot of a host without `BURSTMESH_HOST` ends it, as before.
- **Test.** `tests/pool/test_convictions.py`. Nine of its 13 cases fail without the fix.
