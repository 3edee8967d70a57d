# A repeated upgrade approval upgraded one lab alone

- **Found by** an independent tester (a model).
- **Symptom:** after all labs had gone back, one lab approved the same upgrade again. Its peer left the mesh with 1 of 3 approvals.
- **Cause:** a member's report that it had applied the upgrade counted for the life of the process. Reports travel only in
  refused handshakes, so a member that went back never corrected its own.
- **Fix:** a report names its member's latest decision, and ends once the ledger holds a later one. A member omits what it
  has withdrawn. An upgrade needs a [present majority](repeated-approval-splits-mesh.md).
- **Cost:** the handshake's note has another layout. No release has the earlier one.
- **Test:** `tests/simulator/test_repeated_upgrade.py`.
