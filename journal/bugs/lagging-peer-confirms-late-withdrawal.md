# A peer that was catching up confirmed the withdrawal of a proposed change

- **Found by** an independent tester (a model).
- **Symptom.** `amend --withdraw` exited with 0, and the peer then voted for that amendment, which committed. It showed in 4 of 17 attempts.
- **Cause.** A confirmation waits for every step that a member has voted for, unless the peer knows that record. Any record counted, also the fetched
  one of an old step.
- **Fix.** Only a record of the voted step, or of a later one, ends that wait.
- **Cost.** Such a withdrawal waits for that step, and fails after its timeout if no majority decides it.
- **Test.** `test_record_of_an_old_step_does_not_hide_a_later_proposal`.
  In the tester's reproduction, nine attempts of nine then gave "too late"; its set-up timed out in the tenth.
