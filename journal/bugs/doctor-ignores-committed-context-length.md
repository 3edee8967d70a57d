# `doctor` accepted a cap that could not hold the committed context length

- **Found by** an independent tester (a model).
- **Symptom.** It printed `ok` for a lab that could only vote.
- **Cause.** It shared the start's check, which skips committed amendments so that such a lab still votes.
- **Fix.** `doctor` also plans for each committed model from the next step on.
- **Cost.** None.
- **Test.** `test_doctor_plans_for_a_committed_context_length`.
