# A restored peer that ran the mesh's version was sent back

- **Found by** an independent tester (a model).
- **Symptom:** the labs upgraded to version 2, went back to 1, and upgraded to 3. A backup from version 2, started with 3,
  exited with "start version 1", which the members refuse. A withdrawal also replaced the lab's decision for 3.
- **Cause:** the peer exited from every version but the one before the withdrawn upgrade, and saved the repeated
  withdrawal as a new decision.
- **Fix:** it exits only from a withdrawn version, and names that of the lab's latest decision. The repeated withdrawal
  is ordered before that decision, unless that is an open approval, which the restored peer cannot execute.
- **Cost:** none.
- **Test:** `test_restored_peer_exits_only_from_a_withdrawn_version`.
