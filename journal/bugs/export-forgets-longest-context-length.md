# An export's position limit was that of the last stage

- **Found by** an independent tester (a model).
- **Symptom.** After context lengths of 64, 512 and 128, the export's tokenizer truncated at 128.
- **Cause.** The export saw only the settings of its own step.
- **Fix.** The limit is at least the longest length of the steps up to the exported one.
- **Cost.** None.
- **Test.** `test_position_limit_is_the_longest_trained_context_length`.
