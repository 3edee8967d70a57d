# A restored former lone member that no member can dial trains alone (open)

**Found by** independent testers, which were models.

**Symptom.** A directory is backed up while its lab is the only member. Others join. The whole directory is restored after a
reboot or on another machine, and the peer has no address, or the others are down or cut off. It commits a second history.

**Why no fix is possible.** Its disk, `/dev/shm` and every packet that it receives equal those of a true lone member that
was switched off at the time of the backup. That one must train, and a program does the same in both cases.

**Attempts.** The copy of `members.toml` in `/dev/shm` and the members' notices cover every case in which any evidence
reaches the peer; see [restored-directory-forks-history.md](restored-directory-forks-history.md).

**To avoid it,** copy a member's current `members.toml` into the restored directory before its first start.

**Test.** `test_restored_founder_that_no_member_reaches_does_not_vote`, a strict expected failure.
