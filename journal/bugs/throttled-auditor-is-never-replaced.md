# A required audit waited for its throttled worker (partly open)

- **Found by** `burstmesh simulate --pool --seeds 10000`, in seed 4711.
- **Symptom.** Of a machine's two workers, one computed an outlier, and the other was throttled to a tenth. Its audit took 170 s, where a step takes 9 s.
- **Cause.** An audit's worker is not replaced, since it may be the only independent one. Nothing else provided a spare.
- **Fix.** The pool replaces the idle worker that the audit must avoid. The new one is independent, so the audit moves there. If the launch fails, the
  throttled worker finishes it.
- **The first attempt was incomplete.** During the launch, the throttled worker's CPU share became the typical one, so the new worker seemed as slow.
  A step's only remaining worker no longer lowers it.
- **Cost.** One launch.
- **What remains (open).** An audit that needs another host waits for that host's only worker. Ending that worker was rejected on paper. If no
  replacement arrives within 2 minutes, the pool counts as one host, and the original's host confirms itself. Waiting without limit instead
  would turn a slow step into a stall. A pilot cannot be asked for a further worker.
- **Tests.** `tests/pool/test_throttled_auditors.py`, whose case of two hosts is expected to fail, and `test_throttled_only_auditor_does_not_stall_the_step`.
