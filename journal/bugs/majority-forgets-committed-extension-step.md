# "Finished" was taken from uncommitted state

**Found by** independent testers, which were models.

**Symptoms.**

1. The only peer that had logged an extension's first step died. The remaining majority had the vote for it on disk, but
   reported the run as finished, and `export` wrote the earlier step.
2. A committed extension was revoked while the mesh stood before its first step. All peers reported the run as finished.
   When one approver stopped, the others trained the revoked steps.
3. A restarted peer that reached nobody released its pilots, although the run had been extended. So did connected
   peers when one approver of an extension restarted before its first step.

**Cause.** A peer's last step came from the approvals of reachable labs. It ignored votes, and finished peers hold no
election that would find one. A list that leaves no next step has no record to commit in. And a peer needed no contact to
act on its last step.

**Fix.**

1. Heartbeats name the step that a peer has voted for. Any such vote keeps the members voting, and only its holder
   campaigns, so the leader always inherits a record. A leader counts its own vote even if its own promise is late.
   A withdrawal waits for the step of such a vote before it reports success.
2. Approvals of a list that ends the run at the committed step count also while their peers are unreachable. That can only
   keep steps from being trained, and any one of a bare majority can withdraw.
3. `status` and the pilots are told that the run has finished only after a majority of recovered members has shown no later
   step or vote, and holds the same approvals on disk. That lasts until the peer restarts or the approvals change.
   An extension that a majority approves, reachable or not, prevents it.

**Rejected.** Refusing the revocation in `amend` misses one that is approved a step earlier and arrives late.

**Cost.** A peer that restarts after the others have been switched off for good no longer releases pilots. Two more fields in
heartbeats.

**Tests.** `tests/simulator/test_last_step.py`. The simulator injects faults during extensions, and checks every
confirmation.
