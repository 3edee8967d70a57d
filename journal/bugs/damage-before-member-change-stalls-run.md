# A corrupt step shortly before a change to or from a lone member stalled the run

- **Found by** a tester (a model).
- **Symptom:** one bit flipped in a record or gradient between the latest snapshot and `members add` or `members remove`.
  The peer then waited for good, for a step that no member held.
- **Cause:** the state derived from those files alone. A peer that knows of a later change of members must not vote
  among the earlier ones, so no leader planned those steps again. A lone member also discarded their records.
- **Fix:** a peer writes a snapshot at every change of members, and repeats it after a write error, so that the earlier
  files are not needed. If the damage
  precedes that snapshot, the peer keeps its log, and computes the steps up to the change with its own pool. It does not
  vote on them, and commits a record only if its log, the next record or `members.toml` names that record's hash.
- **First attempt:** only the snapshot, which left the time until it is complete.
- **Rejected:** letting the earlier members vote again. A restored backup looks the same, and would commit other steps.
  Also rejected: logging a recomputed record before any hash confirms it, since a faulty worker could then change history.
- **Still open:** two adjacent corrupt records in that time, since nothing names the first one's hash.
  A lone member now writes two logs and cannot grow, so this needs an earlier release's log, and a new member that never caught up.
  A fix is possible, and was not built: apply several unconfirmed steps to a second state, until a later record's parent hash confirms them.
  `test_adjacent_records_without_a_copy_before_an_earlier_releases_growth` is expected to fail.
- **Cost:** one snapshot for each change. The recomputation needs workers. A peer that is catching up across such a change
  and loses all neighbours also starts it.
- **Test:** `test_damage_before_a_change_to_or_from_a_lone_member_costs_no_step`,
  `test_damage_before_a_member_change_whose_snapshot_is_interrupted`,
  `test_damaged_step_up_to_a_member_change_is_computed_again`.
