# An adapter in a Hugging Face repository was ignored

- **Found by** an independent tester (a model).
- **Symptom.** With a LoRA adapter beside the base weights, the run trained from the base alone, with status 0.
- **Cause.** Only a directory was searched for `adapter_config.json`.
- **Fix.** A repository's list of files is searched too.
- **Second fix.** An offline cache without that list hid the adapter. A new run is now refused unless the list, a download of the whole
  repository, or the cache's record of an absent file rules it out. Labs that join or resume need no list.
  [A cache that transformers has filled](offline-run-refuses-cache-of-transformers.md) is accepted too.
- **Cost.** Two requests, and that refusal.
- **Tests.** `test_adapter_in_a_repository_is_refused`, `test_offline_run_must_know_that_its_base_has_no_adapter`.
