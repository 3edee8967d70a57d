# `export` refused the run's own tokenizer for a normalized added token

- **Found by** an independent tester (a model). It was a regression of the check of a chat template's tokens.
- **Symptom:** with Llama 2's normalizer and `add_tokens(["<think>"])`, `export` exited with "its id 100 is '▁<think>', but the chat
  template ... needs '<think>'", whichever tokenizer `--tokenizer` named.
- **Cause:** in tokenizers 0.23, `id_to_token` returns the normalized content, which `token_to_id` does not accept. The same
  mistake printed a false note, lost a stop token, and put names without an id into the exported post-processor.
- **Fix:** those callers use `get_token_content`. `export` also reads `stop_ids`, for corpora whose `stop_tokens` are normalized.
- **Regression:** a second tester (a model) found that a run that an earlier release began was then exported without that stop token,
  since `answer_stop_ids` in its provenance.json lacks it. `export` now adds the `stop_ids` and `final_ids` of the same record.
- **Cost:** none.
- **Test:** `tests/model/test_export_normalized_tokens.py`.
