# A repeated `fork` approved an amendment that the lab had dropped

- **Found by** an independent tester (a model).
- **Symptom:** a lab lost its fork directory and forked again. The dropped amendment committed.
- **Cause:** the implicit approval had the present time as its `sequence`.
- **Fix:** its `sequence` is the parent's last reported step plus 1, which is below that of every `amend`.
- **Cost:** returning to the parent's list takes `amend`.
- **Test:** `test_repeated_fork_does_not_supersede_an_explicit_approval`.
