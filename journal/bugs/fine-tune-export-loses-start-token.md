# A fine-tuned model's export lost its base's start token

- **Found by** an independent tester (a model).
- **Symptom.** The exported tokenizer gave `[H, i]` where the base gives `[<s>, H, i]`, and lost its additional special tokens.
- **Cause.** Three kinds of base tokenizer were treated as another tokenizer, which adds only what the corpus has: Llama's class over
  byte-level BPE, one with `auto_map`, and a copy without `config.json` that has the base's chat template.
- **Fix.** A tokenizer with the base's ids and templates keeps its start token, and its own settings unless it names remote code.
  The exception for Llama's class is deleted, since every export names the generic class. Token settings that are objects get the
  `__type` that transformers needs to load them.
- **Rejected.** Exporting the base's files instead of such a copy: that would lose a `pad_token` that the user has set in it.
- **Cost.** One more comparison of two tokenizers; not measured.
- **Test.** `test_fine_tuned_tokenizer_adds_the_start_token_of_its_base`. `test_fine_tuned_model_keeps_its_chat_settings` expected the
  loss; it now expects the base's ids.
