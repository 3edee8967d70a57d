# An approval that its peer would never execute split the mesh

- **Found by** an independent tester (a model).
- **Symptom:** 3 of 4 labs approved an upgrade, and one restarted with another compatible build. The other two upgraded,
  so no version had a majority.
- **Cause:** a peer executes an approval only with the version that wrote it, but the others counted it with any.
- **Fix:** an open approval does not count while its lab's heartbeats show neither its old nor its new version. Every
  approver's peer logs whose approval that is.
- **Rejected:** to execute it, since that build may be newer than the approved one. To withdraw it, since a lab that
  goes back may approve with the old version before it restarts its peer.
- **Cost:** the upgrade waits until that lab approves again. `amend --pending`
  [names the approval](tally-lists-uncounted-upgrade-approval.md). A peer that is down [can still count](uncounted-approval-counts-after-link-loss.md).
- **Test:** `test_approval_of_a_peer_that_runs_another_build_does_not_count`.
