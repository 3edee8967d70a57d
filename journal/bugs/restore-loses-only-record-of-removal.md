# A restore loses the only record of a removal (open)

- **Found by** the mesh simulator. It has not been run on real processes.
- **Symptom.** Of three members, one commits a removal, and the removed lab stops its peer. Before the third learns of the commit, the first
  is restored with its old `members.toml`, and without the copy in `/dev/shm`. Its recovery waits for the removed peer, and the third has no majority. No step is lost.
- **Cause.** No remaining disk shows that the removal committed. The third peer holds only its vote.
- **Fixes considered, not built.** The third peer could commit the record that it voted for. But its state is the same if the other two
  chose another record in a later ballot, so that can break P1. A peer could write `members.toml` only once a second one has logged the change.
  But a peer that loses `data/` in that interval needs the record's hash from that file.
- **Workaround.** Start the removed peer again.
- **Test.** `test_remaining_members_resume_after_the_only_record_of_a_removal_is_lost`, which is expected to fail, and `test_restart_of_the_removed_peer_recovers_the_lost_removal`.
