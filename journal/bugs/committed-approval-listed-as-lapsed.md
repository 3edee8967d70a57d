# `amend --list` called a committed approval lapsed

- **Found by** an independent tester (a model).
- **Symptom.** A lab that had never run `amend` was told that its approval had lapsed, once the run had a second amendment.
- **Cause.** `init` approves the first list, and the note appeared for any approval of another list than the present one.
- **Fix.** An approval whose list has committed since gets no note.
- **Cost.** None.
- **Test.** `test_committed_approval_is_not_listed_as_lapsed`.
