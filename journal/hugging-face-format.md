# Import and export in Hugging Face's format

## The problem

Inputs modelled on public bug reports gave wrong models with exit status 0. A corpus from
`xlm-roberta-base` came back with other ids, an export of our own tokenizer had no stop token, and a
checkpoint that said "tied" lost its stored head. All measurements are with transformers 4.57.6 and
5.27.1.

## The tokenizer

**Superseded** for fine-tuned models by [export-of-a-fine-tune.md](export-of-a-fine-tune.md).

| Option | Result |
|---|---|
| Copy the source's files (before) | Without a `tokenizer_class`, the model type picks one. Version 5's classes rebuild the tokenizer from its vocabulary |
| Copy them and add the source's class | Rejected from its source: XLM-R's class ends each prompt with `</s>`, which is our separator |
| Write `tokenizer.json`, and name the generic class | Chosen. Equal ids for four tokenizers in both versions |

The generic class still needs four precautions, found by reading both versions: no
`token_type_ids`, for which GPT-2 adds an embedding; `add_prefix_space` repeated in the settings; a
post-processor that adds only what the corpus has; and no `eos_token` for a separator that is an
ordinary token, since naming it changes how text is split.

Version 5 ignores the named class when `model_type` is `qwen2`. A test shows Qwen's rules changing
the ids of a tokenizer from `prepare`. So such a model is written as a Llama with zero output
biases, unless its tokenizer has Qwen's normalizer and pattern.

`split_special_tokens` would match `prepare` on text that spells a special token. It is off,
because chat templates need those spellings.

A wrong guess: `pipeline` printed "leftquay" for "left" + " quay" with XLM-R's tokenizer, which
looked like our fault. The ids were right. Version 5.27 decodes the new tokens alone, and a Metaspace
decoder drops their leading space.

## The stop token

The tokenizer's own `eos_token` is not the separator: SmolLM2-Instruct names `<|im_end|>`, while
`prepare` writes `<|endoftext|>`. A key in the run config would miss every config written by hand,
and all stored runs. So `export` asks the corpus: `prepare.json` if it is there, else 2 x 2^20
sampled tokens. With no corpus and several special tokens it refuses, and names `--eos-token`.
A copy of a corpus without `prepare.json`, whose separator is an ordinary token, is not recognized.

## Whole or not at all

Exchanging two directories is atomic, but fails for a mount point and on NFS, and would move the
user's other files. The export is staged inside the output directory instead. The old weights leave
first and the new ones arrive last, so no intermediate state loads, and an error undoes the renames.
The test fails each rename in turn.

## Import

Loading through transformers would be general, but peers run without PyTorch. The fields that its
models, masks and caches read are listed instead, and each is translated or refused. 34 variants
are compared with its logits. Every stored tensor must be used, which also catches fields that the
list lacks if they come with weights.

For "tied" with a different stored head, the two versions disagree, so the user must choose. The
refusals apply to new runs only: a stored run is checked by the hash of its initial weights.

A Hub name is pinned as `name@commit` in the same string. A separate key would have needed its own
override in `peer.toml`.

## Llama 3, Qwen2 and Qwen3

They are keys of the `llama` family, and stay out of the fingerprint at their defaults.
`attention_bias` covers all four projections as in transformers, so that a model trained from
scratch exports exactly its own parameters. Qwen2 turns the fourth off.

`qk_norm` calls the existing norm kernel once for each head, so it needs no new C. One block of
Qwen3-0.6B's shape, 1,024 tokens, mixed, forward and backward, on one core of a busy host, eight
alternating runs:

| | Best | Worst | Saved activations |
|---|---|---|---|
| Without `qk_norm` | 360 ms | 460 ms | 28 MiB |
| With it | 363 ms | 490 ms | 34 MiB |

A fused kernel could gain only a few percent, so none was written.

Adding the variants to the random shapes of `test_stages_match_the_torch_engine` drew other
examples, and two with a context of 2 exceeded its 5% for mixed precision. One is a plain GPT-2,
where commit 5307996 has an error of 6.6% and PyTorch's own bf16 5.3%; in full precision it is 4e-6.
That test is unchanged, and the variants have their own with the same limits.
