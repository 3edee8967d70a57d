# A known answer ended all audits of real sums

- **Found by** an independent tester (a model), in the unreleased fix for [waits behind a slow link](overdue-audit-waits-for-very-slow-link.md).
- **Symptom.** A host miscomputed shards with high token ids, which an amendment introduced. Its only auditor had a link of 2 Mbit/s.
  Over 800 wrong steps committed, while about 40 background audits confirmed the host.
- **Cause.** After one agreed sample, each turn repeated that task, which is by construction an input that the host gets right.
- **Fix.** The known answer is removed. Each background audit repeats a real task, and restarts the turn at that task's step, not at
  its own end. Steps wait 8 turns after that step. The same case now gives a mismatch after 147 steps, of a bound of 160.
- **Cost.** Every sample crosses the slow link, and steps wait again if that takes over about 4 turns.
- **Test.** `test_a_fault_that_spares_earlier_inputs_changes_at_most_the_steps_of_the_bound`. It and
  `test_steps_continue_during_each_background_audit` replace the two tests of the known answer.
