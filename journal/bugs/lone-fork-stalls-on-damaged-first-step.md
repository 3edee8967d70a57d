# A lone fork did not train its first step again

- **Found by** an independent tester (a model).
- **Symptom:** after a withdrawal and a corrupt gradient of the fork's first step, the peer waited for an approval.
- **Cause:** that step needs an approved list, and the saved list of the discarded step did not count as one.
- **Fix:** one function selects the list for both purposes. It costs nothing.
- **Test:** `test_first_step_of_a_fork_is_trained_again_without_an_approval`.
