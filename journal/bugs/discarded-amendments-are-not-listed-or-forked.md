# `amend --list` and `fork` omitted the amendments of discarded steps

- **Found by** an independent tester (a model).
- **Symptom:** a lone member had discarded steps after a corrupt gradient, and had not yet trained them again.
  `amend --list` omitted a list that one of them had committed, and a fork did not repeat its parent's steps.
- **Cause:** both read the list at the end of the shortened log.
- **Fix:** they use that of the last reported step, as do `amend --pending`, `batch`, `reference` and `plan`.
- **Cost:** none.
- **Test:** `test_list_of_a_discarded_step_is_printed_and_forked`.
