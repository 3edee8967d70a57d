# A source named `evaluation-2` trained on held-out files

- **Found by** an independent tester (a model), by reading. A read of that step's shards reproduced it.
- **Symptom.** An amendment from step 2 added that source and new held-out files. The source's sequences came from the held-out files.
- **Cause.** Added streams are located by name, and held-out ones are named `evaluation-STEP`.
- **Fix.** A new list of amendments is refused if it gives an added source such a name. A committed list stays valid.
- **Cost.** That refusal, also for a fork that keeps such an amendment.
- **Test.** `test_added_source_may_not_have_the_name_of_held_out_files`.
