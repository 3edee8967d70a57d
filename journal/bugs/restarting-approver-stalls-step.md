# A restarting approver stalled a healthy majority

- **Found by** an independent tester (a model).
- **Symptom:** no step committed while one of a bare majority of approvers kept restarting, if the amendment began with the
  open step.
- **Cause:** the leader followed that peer's reachability, and each change discarded the step's sums.
- **Fix:** after its second drop in a step, a leader adopts the list only once it has had a reachable majority for 5 s, and
  twice as long after each further drop. Never adopting it again was rejected: the step may be impossible without it, as with
  a missing source, and one restart would void the amendment.
- **Cost:** the step can commit without the amendment, which then lapses.
- **Test:** `test_leader_stops_following_a_restarting_approver_until_it_stays_up`.
