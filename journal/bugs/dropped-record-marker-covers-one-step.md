# `fork` omits the amendment of the second record of a dropped corrupt tail (open)

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A corrupt tail had steps 4 and 5, for which the lab had not voted. After a start had fetched only step 4 from a lagging member, `fork` approved a list without the amendment of step 5, and gave no warning.
- **Cause.** `dropped-record-K` names only the tail's first step, and has no effect once that step is logged again.
- **Not fixed; no attempt was run.** A corrupt tail does not show its number of records. A bound from its size would also cover steps that never existed, so `fork` would report a repaired log as corrupt,
  which `test_fork_ignores_a_dropped_record_that_is_logged_again` forbids. Keeping the marker until the peer is current with a majority needs a new event from consensus to storage.
- **Test.** `test_fork_approves_no_list_while_the_second_dropped_record_is_missing`, an expected failure.
