# A moved peer sent its workers to its old address

**Found by** an independent tester, which was a model.

**Symptom.** After `members replace --address` had committed, the command launcher still passed the old address, so the lab
had no workers until another restart.

**Cause.** The peer read its own member entry once, at its start.

**Fix.** Each launch takes the address from the pinned members.

**Cost.** None.

**Test.** `tests/peer/test_moved_address.py`.
