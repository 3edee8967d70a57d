# The original of a moved peer admitted a credential that its copy had revoked

- **Found by** an independent tester (a model).
- **Symptom:** started at its first path while the others were down, the peer let a revoked pilot download the weights.
- **Cause:** that path's file in `/dev/shm` still said that the members' copy was merged.
- **Fix:** the file counts only if the peer needs no recovery. A start at another path removes the vote digest.
- **Cost:** pilots also wait after a restore without a reboot. With all fixes together and both other members up, a moved peer's pilot completed a step
  [14.3 s after their start instead of 13.5](../cost-of-correctness-fixes.md#commands-and-starts).
- **Test:** `test_original_of_a_moved_peer_admits_workers_only_with_the_members_copy`.
