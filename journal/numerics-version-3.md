# Numerics version 3

Three faults changed checksums when fixed, so they share one version. Stored runs keep version 2.

## The quantum after a gradient spike

The quantum is divided by `clip_factor`, an estimate of how much the next gradient will be clipped.
Version 2 let it halve on each step. That covers a spike of one step, but seven steps at 100 times the
norm made the next, ordinary gradient's quantum 100 times too coarse. The costs are asymmetric: a
factor that is too small gives a wrong update, and one that is too large only costs bits.

`python -m benchmarks.numerics.clipping` trains a 2-layer byte-level GPT-2 with 16 sequences a step
(one seed; the results are deterministic). A decay of 1 means no clip factor at all.

Relative error of the first gradient after a spike of 100 times, by the spike's length in steps:

| Decay | Before | 1 | 7 | 20 | 60 | 200 |
|---|---|---|---|---|---|---|
| 0.5 (version 2) | 5.1% | 12.7% | 118% | 136% | 239% | 261% |
| 0.9 | 5.2% | 5.9% | 12.3% | 28.0% | 232% | 246% |
| 0.97 | 5.5% | 5.9% | 6.5% | 6.7% | 46.3% | 230% |
| **0.99** | 2.6% | 3.2% | 3.7% | 3.4% | 10.3% | 32.6% |
| 1 | 2.5% | 3.2% | 3.6% | 1.9% | 4.2% | 3.4% |

Bits a value of the finished sums, in steps 2-100 / steps 501-600. The mean gradient norm is 1.5 / 1.8.
Complete sums have 2.05 bits more in every cell.

| Decay | `clip_norm` 1 (default) | 0.25 | 0.01 | During a spike of 20 steps |
|---|---|---|---|---|
| 0.5 (version 2) | 7.00 / 7.19 | 7.12 / 7.20 | 7.31 / 7.14 | 8.26 |
| 0.9 | 7.09 / 7.28 | 7.49 / 7.28 | 9.01 / 7.21 | 12.07 |
| 0.97 | 7.25 / 7.43 | 8.14 / 7.41 | 11.99 / 7.34 | 13.14 |
| **0.99** | 7.38 / 7.55 | 8.79 / 7.52 | 13.50 / 7.44 | 14.02 |
| 1 | 7.50 / 7.96 | 9.47 / 10.02 | 14.18 / 14.76 | 14.51 |

- 0.9 was the first proposal, from a trial with a spike of 7 steps. It only moves the fault to spikes
  of 20 steps, which are common in real training.
- No factor is immune to any spike, but costs log2(norm / `clip_norm`) bits for the whole run: 2.8 bits,
  or 39%, at a ratio of 7.
- I chose 0.99. In steady state it costs 0.3 to 0.4 bits (4 to 5%) whatever the ratio, because the
  factor follows the recent minimum of the norm; those bits also lower the error from 3.4% to 2.8%.
  The first 69 x log2(ratio) steps cost more. A run that never clips has a factor of 1 under every rule.
- A plateau of hundreds of steps that ends within one step still gives one inaccurate gradient. The
  factor then recovers at once.

## The padding row

transformers passes `pad_token_id` to `nn.Embedding` as `padding_idx` in Llama, Qwen2 and Qwen3, but not
in GPT-2. A fresh model has a zero row there. Each RMSNorm of a zero vector multiplies the gradient by
1 / sqrt(eps), so a sequence that began with that token exceeded the fixed-point range in step 1. Both
engines now skip the row in the embedding's backward pass. `model.pad_token_id` is a config key, since
workers never see config.json. It is never compared with the base model, because a lab that joins a
version 2 run imports the same base without it.

## Mixtures

With the Sainte-Lague order, all sources of one weight are due at the same time: 40 sources of weight
0.0025 beside one of 0.9 filled whole batches of 20. A phase for each source would spread exactly equal
weights, but nearly equal ones drift into each other, so I did not build it. A Huffman tree with an
even split at each node bounds the error of every subtree, and small sources share subtrees. A source's
count is off by at most half a draw at each ancestor, scaled by its share of that node, which adds up
to less than 2.

All sources also shared one permutation key, so translations of one text, stored as sources of equal
length, were drawn side by side. The key now depends on the source's original name, which no amendment
changes. The first source keeps `seed`, so a run with one source has the same batches in both versions.

## Where the version is stored

`data/identity` is not enough: data/ can be deleted, and a directory from `init` has none. The peer's
run.toml is not enough either: a joining lab passes the original run config, and an operator can copy
that file over the peer's. Every member has founders.toml, and nobody edits it, so it holds the version,
and no key there means 2. The identity's run config has two new keys that earlier releases reject, so
the directory format became 3, which gives them a clear error.
