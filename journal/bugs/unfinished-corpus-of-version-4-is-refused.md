# An interrupted `prepare` of 4aa466f6 could not resume

- **Found by** an independent tester (a model). A **regression** of this round, from [another fix](held-out-split-joins-documents.md).
- **Symptom.** It was refused if the held-out split had divided any document.
- **Cause.** Only finished groups kept the earlier split.
- **Fix.** `version_4_group_count` records the groups that version 4 began, also as a job array, and they finish with its split. New shares are named `v5-`.
- **Cost.** Such a group has the joined documents of its release; a new `--output` has none.
- **Test.** `test_unfinished_text_gets_the_tokens_of_its_release`, `test_unfinished_array_gets_the_tokens_of_its_release`.
