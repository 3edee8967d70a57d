# A directory in the working directory replaced a Hugging Face name

- **Found by** an independent tester (a model).
- **Symptom.** One run config trained another model when the command's working directory had one at the path of its `init_from`.
  `data.tokenizer` had the same fault.
- **Cause.** The loader resolved paths against the config's directory, but each reader tested the name again against the working directory.
- **Fix.** `resolve_source` decides once, and readers take only an absolute path for a local one. `prepare` resolves its options when it
  reads them, and stores them as they were given, so that unfinished corpora resume.
- **Cost.** A new run's config whose path was relative to the working directory only must be corrected.
  [Stored runs need no change](stored-relative-source-is-taken-for-hub-name.md).
- **Tests.** `test_working_directory_does_not_replace_a_hub_name`, `test_sources_of_prepare_are_relative_to_the_working_directory`.
