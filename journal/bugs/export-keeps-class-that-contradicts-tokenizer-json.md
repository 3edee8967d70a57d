# An export's tokenizer gave other ids, or stopped elsewhere

**Found by** independent testers (models). Each export exited with status 0.

| Symptom | Cause | Fix |
|---|---|---|
| A fine-tune with digit splitting under `GPT2Tokenizer`, or Llama 2's normalizer, gave other ids in transformers 5 | The base's class was kept unless it was one known contradiction | Every export with a `tokenizer.json` names the generic class, which runs that file unchanged |
| A base that named its class only in `config.json` loaded as `GPT2Tokenizer` | The new `config.json` lacked the key | The same rule; a tokenizer without that file keeps the class from either place |
| With a `data.tokenizer`, the base's stop tokens and sampling settings were lost | They were read from the tokenizer's directory | They are read from `init_from`, and recorded at the first start |
| The stop token never occurred in a corpus with an ordinary separator | The candidates were used when none was found | There is no stop token, and a note names `--eos-token` |
| The export lacked the added tokens of a later source | It took the first source's tokenizer | The added tokens of every prepared source are added; a renamed special token gets a note |
| A base with only `vocab.json` was exported with a corpus of another tokenizer | That branch compared nothing | Its vocabulary is compared |
| A `data.tokenizer` with another normalizer was replaced by the base's | Only the vocabularies were compared | The comparison is that of a new run's check |
| During an outage of the Hub, the export lacked the base's chat template | An unreachable base was taken for a deleted one | Only a missing directory is; any other error is refused |
| A base that transformers 5 had saved gave an export that version 4 could not load | Its class name and its list `extra_special_tokens` were copied | Both are written as version 4 spells them |

- **Failed attempt.** The generic class ignores `add_bos_token` and `add_eos_token`, which Llama's class applies in
  transformers 4. An independent tester (a model) got a `<s>` that neither the base nor the corpus had. A stated
  setting that contradicts `tokenizer.json` is now written into it. Transformers 5 ignores the base's setting,
  so there such an export differs from its base.
- **Failed attempt, undone.** A second file with the original post-processor, which `fast_tokenizer_files` selected from version 5 on.
  An independent tester (a model) found that `save_pretrained` keeps that key without the file, so no later checkpoint had a loadable tokenizer.
  A refusal would stop ordinary exports, since published models have this contradiction.
- **Failed attempt.** Keeping the original post-processor and the key, under a class that applies the key in version 4. With transformers 4.57.1, Llama's,
  CodeLlama's, Gemma's, GPT-NeoX's and Cohere's did. With 5.27.1, each of the five gave other ids than a `tokenizer.json` with Llama 2's normalizer, which is worse.
  The generic class kept the ids in both versions, but ignored the key in both. So it can equal such a base under only one version.
- **Rejected.** Asking transformers whether the class agrees with the file: it need not be installed, and
  its versions disagree.
- **Cost.** An export no longer has the base's Python class. Defaults that a base leaves to its class are
  written out for the classes of GPT-2, Llama and Qwen2; another class's unstated defaults are lost. No id depends on them.
- **Tests.** `tests/model/test_export_sources.py`, and `test_special_tokens_are_those_of_the_corpus`, whose
  case without a separator had expected the wrong stop tokens.
  `test_template_has_the_settings_of_the_llama_class` also saves the tokenizer and loads it again.
- **Still open.** `test_export_of_a_base_with_a_contradictory_add_bos_token_has_its_first_token` is expected to fail.
