# A restored lone member never admitted the pilots that it needed to recover

- **Found by** an independent tester (a model), in [an unreleased fix](restored-revocations-admit-credentials.md). Commit 4aa466f6 was not affected.
- **Symptom:** a lone member with only pilots restored `data/` from just before `members replace --address`. It reported "needs step 6, which changed the members", and its pilot "connecting timed out", without a limit.
- **Cause:** the peer deferred pilots until it had recovered or reached recovered members. It recovers only after its pool has computed that step again.
- **Fix:** a peer that pins only itself, with the record hash of the latest change that it knows of, waits for no copy of its revocations. It still merges the file, its ledger and the copy in `/dev/shm` first.
- **Rejected, on paper:** doing so for every peer that pins only itself. A directory that a notice has marked as an old copy does too, and the other members may hold its revocations.
- **Cost:** none. The peer refuses the same credentials as after its recovery.
- **Limit,** from reading the code: a peer that pins other members still defers pilots. With only pilots, it cannot recompute a damaged step before an earlier release's growth from one member.
- **Test:** `test_lone_member_admits_workers_before_it_recomputes_its_own_change`.
