# An adapter in a Hugging Face repository was ignored

- **Found by** an independent tester (a model).
- **Symptom.** With a LoRA adapter beside the base weights, the run trained from the base alone, with status 0.
- **Cause.** Only a directory was searched for `adapter_config.json`.
- **Fix.** A repository's list of files is searched too.
- **Cost.** One request. An offline cache without that list cannot show an adapter.
- **Test.** `test_adapter_in_a_repository_is_refused`.
