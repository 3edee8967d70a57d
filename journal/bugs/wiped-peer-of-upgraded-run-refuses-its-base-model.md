# A wiped or joining peer of an upgraded run refused its base model

- **Found by** an independent tester (a model).
- **Symptom.** Status 2 at every start, "the tensor ... is not part of this architecture", for a fine-tune
  that an earlier release had begun from a checkpoint with an extra tensor.
- **Cause.** The checks of a new run's `init_from` were skipped only beside a stored identity.
- **Fix.** A numerics version below 4 shows that the run has begun, so those checks only warn. The members
  still compare the hash of the initial weights.
- **Cost.** A new run that states an earlier `numerics_version` also gets only the warning.
- **Test.** `test_run_of_an_earlier_release_accepts_the_base_that_it_began_with`.
