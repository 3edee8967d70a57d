# An export had a stop token that only a paused source had

- **Found by** an independent tester (a model).
- **Symptom.** A run from scratch trained on text without a `prepare.json`, and listed chats with the weight 0. The export also stopped at their
  `eos_token`, or only at that one. If those chats had been deleted, it was refused.
- **Cause.** Without a format of a trained source, those of the paused ones applied. Their files and errors counted too.
- **Fix.** A source that has had no weight is omitted where the sources are read. It supplies only the added tokens of its tokenizer.
- **Cost.** If every trained source is deleted and unrecorded, a paused one no longer supplies the separator, so `export` may ask for `--eos-token`.
- **Test.** `test_source_without_a_weight_supplies_no_token_beside_unprepared_text`.
