# A restore lost the only record of a removal

- **Found by** the mesh simulator. It has not been run on real processes.
- **Symptom.** Of three members, one committed a removal, and the removed lab stopped its peer. Before the third learned of the commit, the first
  was restored with its old `members.toml`, and without the copy in `/dev/shm`. Its recovery waited for the removed peer, and the third had no majority. No step was lost.
- **Cause.** No remaining disk showed that the removal was chosen. The third peer held only its vote.
- **Fix.** A change of members has a third phase. A voter that sees its quorum stores the record's hash, and sends `Chosen`. A recipient does
  the same, even while it recovers. Nobody logs the record before a majority of the new members has sent it. So any tolerated loss of disks leaves one that can finish the change.
- **Rejected.** The third peer could commit the record that it voted for. But its state is the same if the other two
  chose another record in a later ballot, so that can break P1. A peer could write `members.toml` only once a second one has logged the change.
  But a peer that loses `data/` in that interval needs the record's hash from that file.
- **Cost.** One more fsync and message delay, in steps that change the members only. If the disk is lost before the third phase ends, the removal was never
  reported, and the old members' tolerance applies.
- **Tests.** `tests/simulator/test_lost_member_change.py`. The simulator no longer exempts this restore.
