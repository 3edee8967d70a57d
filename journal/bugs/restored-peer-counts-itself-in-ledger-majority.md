# A restored peer counted itself in the majority that holds its decisions

- **Found by** an independent tester (a model).
- **Symptom:** two of three members held a revocation. One was restored, and reached only the third. It admitted the revoked credential, and
  its next `--revoke` replaced the absent member's copy, so that credential computed committed steps.
- **Cause:** `ApprovalLedger.is_current` counted the peer's own disk, which may be a backup. The copy of the evidence against hosts and the
  check for a withdrawn upgrade rely on the same property.
- **Fix:** until the peer has recovered its votes, only recovered other members count. Recovery needs a set that intersects every majority, and
  does not wait for the ledger, so a first start and a reboot of all peers cannot deadlock. A leader has always recovered.
  The confirmation of a withdrawal still waits only for the reachable members, and names the others. The stored format still rises
  with any majority; a first version delayed that too, which an existing test refused.
- **Cost:** after a reboot, pilots wait until the peer can vote, or reaches a majority of recovered others: with three members, for both others. With all fixes together and both other
  members up, a moved peer's pilot completed a step [14.3 s after their start instead of 13.5](../cost-of-correctness-fixes.md#commands-and-starts).
- **Test:** `tests/mesh/test_ledger_majority.py`.
- **Incomplete at first.** A model noticed that a recovered peer still counted restored members. In the simulator, a peer that had missed a
  withdrawal called its ledger current beside the restored lab. No wrong step followed in ten timings, since a leader resigns without a
  recovered majority, and the other users of `is_current` concern the peer's own lab. Now its recovered members must intersect every
  majority. Test: `test_recovered_peer_does_not_count_a_restored_member_in_its_ledgers_majority`.
