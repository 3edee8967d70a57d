# Pilots that plan at the same instant both give up their extra processes

- **Found by** an independent tester (a model), in a fix that was never released.
- **Symptom:** two pilots share a limit that holds the aggregators of one. After an amendment, neither had any in 2 of 14 trials, until it exited. That costs only speed.
- **Cause:** each reads the claims before it sets its own, so both can take the large plan. Each then sees the other's claim, and keeps that minimum.
- **Open.** No fix was tried. Letting a pilot take memory back restarted all its workers whenever another came or left. Untried: break the tie by the claims' offsets.
- **Test:** `test_one_of_two_pilots_that_claim_at_once_keeps_the_roles_that_fit` is expected to fail.
