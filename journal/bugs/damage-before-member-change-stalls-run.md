# A corrupt step shortly before a change to or from a lone member stalled the run

- **Found by** a tester (a model).
- **Symptom:** one bit flipped in a record or gradient between the latest snapshot and `members add` or `members remove`.
  The peer then waited for good, for a step that no member held.
- **Cause:** the state derived from those files alone. A peer that knows of a later change of members must not vote
  among the earlier ones, so it cannot train those steps again.
- **Fix:** a peer writes a snapshot at every change of members, or at its next start if that snapshot is missing. The
  earlier files are then not needed, and the snapshot has a copy of the change's record.
- **Rejected:** letting the earlier members vote again. A restored backup looks the same, and would commit other steps.
- **Still open:** damage before that snapshot is complete, also in a directory that an earlier release left in that state.
  `test_damage_before_a_member_change_whose_snapshot_is_interrupted` is expected to fail.
- **Cost:** one snapshot for each change, whose step need not be a multiple of the interval.
- **Test:** `test_damage_before_a_change_to_or_from_a_lone_member_costs_no_step`,
  `test_interrupted_snapshot_of_a_member_change_is_written_at_the_next_start`.
