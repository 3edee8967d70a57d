# The medians of a withdrawn amendment counted as current

- **Found by** an independent tester (a model), by reading. Reproduced in a unit test only.
- **Symptom.** Medians of another batch size or model replaced the audit of a step's largest terms.
- **Cause.** Their settings were looked up in the present run, which no longer had the amendment.
- **Fix.** The medians are stored with their batch and model.
- **Cost.** One lookup of the step's settings for each stored or compared set of medians: [0.3 µs](../cost-of-correctness-fixes.md#single-operations). The step after such a withdrawal
  [is audited like a first one](outliers-pass-without-recent-medians.md).
- **Test.** `test_medians_of_a_withdrawn_amendment_are_no_reference`.
