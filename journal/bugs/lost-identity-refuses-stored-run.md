# `reference` refused a stored run with a clamp once its identity files were lost

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom:** a run of numerics version 5 whose stage clamps a parameter lost `identity` and its copy. `reference` then exited with "a stage modifies the parameter".
- **Cause:** the search for the log's numerics version began with 6, whose refusal ended it.
- **Fix:** it continues with the earlier versions, and raises the first error only if none matches.
- **Limit:** each candidate calls the factory, so one with a module-level generator is still refused then, as before.
- **Cost:** without an identity, a model that every version refuses is checked six times.
- **Test:** `test_run_that_version_6_would_refuse_resumes_without_its_identity`.
