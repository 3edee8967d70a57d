# An added source was checked at the run's first context length

- **Found by** an independent tester (a model).
- **Symptom.** No warning of divided conversations after a shorter context, a wrong count of sequences in `manifest`, and the
  refusal of a source that was long enough.
- **Cause.** `TokenStream` knew only `model.context_length` of step 1.
- **Fix.** These checks and the count take the length of the step from which the source is added.
- **Cost.** None.
- **Test.** `tests/data/test_chat_context_length.py`.
