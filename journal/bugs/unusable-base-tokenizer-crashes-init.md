# An unusable tokenizer of the base crashed `init` on bare token arrays

- **Found by** an independent tester (a model), on real processes. A regression of a3f13519.
- **Symptom.** `init` ended with a TypeError for a nested `vocab.json`, and with a Rust panic for a null `precompiled_charsmap`. Before that commit, the panic occurred in `peer`.
- **Cause.** The hash of the base's tokenizer skips only an InputError, and neither failure was converted to one.
- **Fix.** `read_vocabulary` and `parse_tokenizer` convert them. The library still prints its panic message to standard error.
- **Test.** `test_unusable_tokenizer_of_the_base_stops_no_run_on_bare_arrays`.
