# A first start looked up datatrove's tokenizer names on the Hub and in its working directory

- **Found by** an independent tester (a model), in the code. A regression of a3f13519.
- **Symptom.** With a changed `data.tokenizer` or base, the start contacted the Hub, or was refused because of an unrelated directory with that name.
- **Cause.** It resolved the names as `init` does.
- **Fix.** It loads only absolute paths and names in the Hugging Face cache, where `init` leaves them.
- **Cost.** An edited tokenizer is not compared with a relative path, or with a name that this host has not cached.
- **Test.** `test_first_start_resolves_a_datatrove_name_only_in_the_cache`.
