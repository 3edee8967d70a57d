# Merged batches multiplied the memory of `prepare`

- **Found by** an independent tester (a model). A **regression** of this round, from [another fix](short-last-batch-refuses-one-unknown-character.md).
- **Symptom.** 48 documents of just under a MiB took 3,748 MiB instead of 627 MiB.
- **Cause.** A short batch was merged with its neighbors, and such documents give a long series of short ones.
- **Fix.** Nothing is merged. Once a whole batch has been read, a shorter one gets the limit of a whole one.
- **Cost.** None: 593 MiB, against 629 MiB for 4aa466f6.
- **Test.** `test_documents_just_under_a_batch_are_not_encoded_at_once`.
