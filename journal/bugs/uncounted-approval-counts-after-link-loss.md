# An approval that did not count was counted once its link closed (partly open)

- **Found by** an independent tester (a model).
- **Symptom:** an approver ran another build, so the step passed without an upgrade. When that peer restarted or one link to
  it was down, a minority upgraded.
- **Cause:** its version was known only from the heartbeats of an open link, and an unknown version counted.
- **Fix:** a peer with an open approval announces whether it can execute it, on each new link and every 60 s. The others
  keep the latest announcement until that peer's next one, or until a handshake shows the new version.
- **Cost:** one more mesh message. If that peer is repaired, its approval counts only once it has linked again.
- **Open:** the announcement is only in memory, and passes only over a direct link. A peer that restarts while that
  approver is unreachable counts the approval, as do all if the build changed while it was down.
- **Rejected, not tried:** to count only reachable approvers, since an upgrade must take effect while one is down. To
  store the announcement in the lab's decision, whose file the previous release must still read.
- **Test:** `test_unready_approver_does_not_count_after_its_link_closes`, which is expected to fail with a restart.
