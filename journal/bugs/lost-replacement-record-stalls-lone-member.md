# A lost record with a replaced address or list stalls a lone member

- **Found by** an independent tester (a model), on directories of the previous release, which has no snapshot at a change.
- **Symptom:** the peer waits for good if a record before the change to one member is corrupt, and it replaced the address of
  a member that has left since, or committed a list of amendments that the next step replaced.
- **Cause:** the step is computed again, and must give the hash that its successor names. No intact file has that address or list.
- **Not fixed:** no candidate can supply a lost value. Accepting another hash would let a peer that may not vote commit an
  unchecked record. The snapshot at each change of members makes those records unnecessary.
- **Test:** `test_lost_record_whose_list_the_next_step_replaces_is_computed_again` is expected to fail.
