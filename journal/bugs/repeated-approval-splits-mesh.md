# A repeated approval upgraded a lab with 2 of 4 approvals

- **Found by** an independent tester (a model).
- **Symptom:** 3 of 4 labs upgraded and two went back. One of those approved again, and left the only majority.
- **Cause:** a member that had applied the upgrade proved a majority, unless enough applied withdrawals disproved it.
  That missed a lab that never approved, and one whose new approval had replaced its withdrawal. Two earlier fixes had each
  added an exception to that proof.
- **Fix:** one rule replaces the proof and its exceptions: a majority of the members must support the upgrade now. A member
  supports it if its latest decision approves it, or, once someone has applied it, if it runs the new version or has upgraded
  further. A handshake's note carries every lab's decision and the sender's members, so one upgraded member is enough to count.
- **Cost:** up to 32 KiB in a member's handshake, once any lab has approved an upgrade. If a withdrawal ends the majority
  while the first peer upgrades, the other approvers no longer follow that peer.
- **Test:** `test_repeated_approval_counts_a_lab_that_never_approved_as_opposed`.
