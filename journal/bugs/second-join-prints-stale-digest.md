# `join` printed a digest that a pending change makes invalid

- **Found by** an independent tester (a model).
- **Symptom:** the printed `amend --approve` failed once the other change had committed. It could also have matched a later removal.
- **Cause:** the digest was that of the present members and the guest.
- **Fix:** in that case the text refers to the digest that the inviter's `members add` prints.
- **Cost:** none.
- **Test:** `test_used_expired_replaced_and_altered_tokens_are_refused`.
