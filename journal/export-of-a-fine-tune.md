# The tokenizer of a fine-tuned model, and headers of token files

## Whose behaviour an export has

Every export was rewritten to match the corpus: generic class, `eos_token` set to the separator, no
start token after `prepare`. For a chat model this changed the format. A template that ends turns with
`{{ eos_token }}` rendered `<|end_of_text|>` instead of the turn token. Named templates, the padding
side, named extra tokens and the defaults of the class (GPT-2's `bos_token`) were lost too.

| Option | Result |
|---|---|
| Carry more settings over to the generic class | Needs a table of each class's defaults, and misses the next setting. Kept only for other tokenizers |
| **Copy the base's files** | Equal by construction. Only `model_max_length` changes. Stop tokens live in `generation_config.json`, so the separator needs no role |

Copying is wrong for a tokenizer of another kind of model, for custom code, and for `LlamaTokenizer`
named over a vocabulary without byte fallback. Those still get the generic class. `prepare` prints a
`data.tokenizer`, which may be a bare `tokenizer.json`; if it adds nothing to the base's, the base's is used.

## Offline

The cached files were taken for the repository's, and a peer cached only what it read. Now a run
downloads the tokenizer's files when it pins the commit. The first version relied on the client's
records of absent files. It passed against a mock, and failed for GPT-2 and SmolLM2 through a mirror,
whose 404 lacks the headers from which the client makes those records. So the list of files is stored
beside the snapshots. A cache that another program filled is trusted if it has such records, or a file
that no loader fetches, like `README.md`. Anything else is refused.

## Headers

Signatures of known formats missed lit-gpt's, and would miss the next. A header is now recognized by
what headers have: a magic string, a length that agrees with the file's size, or a table of offsets.
Reading lit-gpt's format instead was rejected: a run that has begun on such a file must be able to
rebuild its manifest with the same digest. So the check refuses, and only for new runs and new sources.
