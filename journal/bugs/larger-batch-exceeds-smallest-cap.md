# An amended batch made the worker cap too small for the next start

- **Found by** an independent tester (a model).
- **Symptom.** At the smallest cap, `amend` accepted a larger batch, and the next start exited with status 2: 134 MiB, where 137 were needed.
- **Cause.** The widest possible sum grows with the shards of a step, but `amend` planned only for changes of the model.
- **Fix.** `amend` and `local` make the start's plan if a new amendment raises the shard count, and refuse it with the needed cap.
- **Failed attempts.** Planning every run for the largest possible batch moved the cap at which a 16M model keeps its weights from 241 to 263 MiB. Doing so only for the smallest cap raises that by 6 to 12 MiB at 355M, and so refuses stored runs at the very cap that their peer had advised.
- **An outvoted lab** at such a cap was still refused once its `run.toml` had the amendment. If the batch is committed and its plan does not fit, the start now uses the plan for the initial batch, as a running peer does.
- **Cost.** One more refusal.
- **Tests.** `test_a_larger_batch_is_refused_if_the_next_start_could_not_plan_it`, and `test_outvoted_lab_at_the_smallest_cap_starts_after_a_larger_batch`, which replaces an expected failure of the planner.
