# A failure from before an amendment counted against the amended step

- **Found by** an independent tester (a model), by reading. Shown in a test of the planner only.
- **Symptom.** The leader reassigned a lab's shards, and gave it no repeats, because of a gradient that was not finite under the step's earlier settings.
- **Cause.** The repair of a plan matched a `Failure` by its step number alone.
- **Fix.** It also compares the settings id with the plan's.
- **Cost.** None.
- **Test.** `test_a_failure_counts_only_for_the_settings_of_its_step`.
