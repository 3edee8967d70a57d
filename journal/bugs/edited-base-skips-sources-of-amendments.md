# A base edited after `init` was not compared with the source of an amendment

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** The peer trained on a founding amendment's source, which had another tokenizer than the edited base. `init` refuses that config.
- **Cause.** The first start compared only the streams that the run has before any amendment.
- **Fix.** It also compares the streams that the amendments of run.toml add, if this lab has their files. As in `init`, it does not search them for added words.
- **Test.** `test_edited_base_is_compared_with_the_source_of_an_amendment`.
