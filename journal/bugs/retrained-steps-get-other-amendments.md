# Steps that a lone member trained again got other amendments

- **Found by** an independent tester (a model), in the fix for dropped amendments.
- **Symptoms:** reported steps got other checksums after one flipped bit. In one form an approval that had lapsed
  committed. In the other, the record of the change to one member was lost, and a later amendment was gone.
- **Cause:** the peer saved only the last discarded list, for exactly one step, and any outstanding approval overrode it.
  Approvals were judged against the shortened log, and a recomputed change of members used up that one step.
- **Fix:** it saves the list of every discarded step, also if that is empty, and merges those of an earlier discard.
  Each step commits its own list again. Approvals count only after the last such step, and `amend` treats it as committed.
- **Cost:** a change of members waits for those steps too, since a new leader would not know their lists.
- **Test:** the first four in `tests/simulator/test_retrained_steps.py`, and `test_amend_refuses_to_change_a_discarded_step`.
