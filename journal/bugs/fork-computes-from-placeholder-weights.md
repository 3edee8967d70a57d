# A fork computed step 1 from the zeros that stand for a deleted base model

- **Found by** an independent tester (a model), in a fix that was never released.
- **Symptom.** With the fork's only snapshot corrupt in every lab, it stalled without naming the model. No wrong step was seen to commit.
- **Cause.** A fetching fork starts with zeros if its base model is gone, on the assumption that no step uses state 0.
- **Fix.** That state is marked, and its peer takes no shards until it has fetched a later one. Its log names the model and the remedy. The tester's
  reproduction still reports the stall, since it accepts only an exit, which would end a peer that is about to fetch.
- **Cost.** None.
- **Test.** `test_fork_computes_no_step_from_the_placeholder_of_its_base_model`.
