# A restored former lone member that no member can dial trains alone

**Found by** independent testers, which were models.

**Symptom.** A directory is backed up while its lab is the only member. Others join. The whole directory is restored after a
reboot or on another machine, and the peer has no address, or the others are down or cut off. It commits a second history.

**Why no fix seemed possible.** Its disk, `/dev/shm` and every packet that it receives equal those of a true lone member that
was switched off at the time of the backup. That one must train, and a program does the same in both cases.

**Attempts.** The copy of `members.toml` in `/dev/shm` and the members' notices cover every case in which any evidence
reaches the peer; see [restored-directory-forks-history.md](restored-directory-forks-history.md).

**Fix.** That proof assumes that the true lone member must start unasked. Only releases with data formats below 4 could grow a run.
So a start refuses a lone directory of such a format, before it raises the format, unless its vote digest shows that it has cast the last
vote at this path. It also refuses an earlier release's lone directory without `data/`. The message names a member's `members.toml`, or
`fork`, which continues with the same checksums as another run.

**Cost.** One `fork` for each lone run of commit 123f9b9 or an earlier one whose machine has rebooted since its last start.

**Tests.** tests/peer/test_earlier_lone_member.py, and `test_restored_founder_that_no_member_reaches_does_not_vote`, whose backup now has
format 3, as every real one has. Tests that resume stored lone directories write the vote digest that their machine would have.

**The first fix was incomplete.** An independent tester (a model) found two ways around it. A start that used the later members in `/dev/shm` raised the
format but left `members.toml` lone, so that the next reboot removed all evidence; it now writes that file first. A directory without an
identity skipped the check; it now needs a current vote digest too.

**Still open.** If a copy of the directory grew on another machine while the first machine kept running, the original's vote digest is still current, and it
trains alone until a member reaches it. No peer can see that. In history 1, the lone member stops and is upgraded in place. In history 2 its directory
is read in between, and the copy grows elsewhere. Reading changes no file, digest or packet of the original. History 1 is the ordinary upgrade, and must
resume the same run; history 2 must not.
`test_lone_directory_whose_copy_has_grown_on_another_machine_is_refused` is expected to fail.
