# A restored majority committed over a step in a reachable member's log

- **Found by** an independent tester (a model).
- **Symptom:** all three backups had state 20, and one live backup had also logged step 21, with an amendment. The two others committed
  another step 21, and the third exited. If the third led, and could not reproduce the step, the mesh waited for good.
- **Cause:** a heartbeat's `committed_step` is that of the state, so no member learned of a step that another had only logged.
- **Fix:** a heartbeat names the log's last step if the state is behind it. If no reachable member holds the next state, each member copies
  those records into its own log, provided that they continue it. Until then the leader proposes no new record. The logs are then equal, so
  the mesh [computes the steps again or exits](live-backup-of-whole-mesh-stalls.md). A log of another history does not continue the
  members' log, and delays them only for its reply. A member that has lost the records of the next two steps does not lead, since it can
  neither propose nor confirm the step.
- **Rejected:** keeping the fetched records in memory. After the mesh has exited, two members could restart without the holder and decide the step again.
- **Cost:** one integer in each heartbeat. One leftover log now undoes a deliberate return of the others to their backups; that takes a `fork`.
  With the torch engine on another CPU type, the whole mesh exits and names `fork`, where only the holder used to exit.
- **Limits:** a holder that is unreachable, or has lost that record too, is still overruled. Recovery hears every member of a mesh of up to eight.
- **Tests:** tests/simulator/test_unreproducible_steps.py. On real processes, the tester's case repeats the amendment, and its variant
  with the torch engine exits on all three members.
