# The medians of a withdrawn amendment counted as current

- **Found by** an independent tester (a model), by reading. Reproduced in a unit test only.
- **Symptom.** Medians of another batch size or model replaced the audit of a step's largest terms.
- **Cause.** Their settings were looked up in the present run, which no longer had the amendment.
- **Fix.** The medians are stored with their batch and model.
- **Cost.** None measured.
- **Test.** `test_medians_of_a_withdrawn_amendment_are_no_reference`.
