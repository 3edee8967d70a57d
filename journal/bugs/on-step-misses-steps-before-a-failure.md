# `on_step` missed the last steps of a run that failed

- **Found by** an independent tester (a model).
- **Symptom:** a slow callback received steps 1 to 5 of the 10 that committed before the run diverged.
- **Cause:** an error of `wait_for_step` skipped the last read of the log in `run_local_mesh`.
- **Fix:** after such an error the peers stop, `on_step` receives the remaining steps, and the error is raised. An interrupt or an
  error of the callback still ends the call at once.
- **Cost:** none.
- **Test:** `test_on_step_receives_the_steps_before_a_failure`.
