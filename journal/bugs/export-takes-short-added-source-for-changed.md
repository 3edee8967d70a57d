# `export` took a short added source for a changed one

- **Found by** an independent tester (a model), by reading. The test reproduced it.
- **Symptom.** Without `provenance.json`, the export was refused, since the source holds no sequence of the run's first context length.
- **Cause.** The comparison opened every source with that length, although an amendment had shortened it.
- **Fix.** The comparison needs no sequence, and skips that check.
- **Cost.** None.
- **Test.** `test_added_source_may_be_shorter_than_the_first_context_length`.
