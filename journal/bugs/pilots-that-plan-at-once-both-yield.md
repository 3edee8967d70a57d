# Pilots that planned at the same instant both gave up their extra processes

- **Found by** an independent tester (a model), in a fix that was never released.
- **Symptom:** two pilots share a limit that holds the aggregators of one. After an amendment, neither had any in 2 of 14 trials, until it exited. That cost only speed.
- **Cause:** each read the claims before it set its own, so both could take the large plan. Each then saw the other's claim, and kept that minimum.
- **Fix:** a pilot holds an `flock` on each limit's file from the read to its claim. A cgroup's file is now its `memory.stat`, since an owner keeps the directory locked.
- **Rejected:** letting a pilot take memory back restarted all its workers whenever another came or left. A tie-break by offsets would let a pilot ignore a newcomer's workers (on paper).
- **Cost:** beside a pilot that is paused with the lock, the others wait 0.5 s and then plan without it, as before. From the diff, not timed: each plan locks and unlocks one file for each
  memory limit.
- **Tests:** `test_one_of_two_pilots_that_claim_at_once_keeps_the_roles_that_fit`, `test_a_pilot_that_is_paused_with_the_lock_blocks_no_other`.
