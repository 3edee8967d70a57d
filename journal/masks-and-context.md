# Masks, and a context that changes

A user could not mask documents or prompts, nor lengthen the context. In chats rendered by hand, answers were 13% of the trained tokens.

## How masks reach the engine

| Option | Result |
|---|---|
| Further arrays in each message | Not built. The mesh, the pool, the attempts' digests and both simulators would all carry them |
| Two flag bits in each token, and one trailing word | Chosen. Only the corpus and the engines read a row, and every hash of the tokens covers the masks |

## The mean over a step's targets

| Option | Result |
|---|---|
| Each shard's own mean | Wrong: a short answer's tokens would weigh more |
| Shards send their counts, and the optimizer divides | Not built. The quantum suits the final gradient, so with 13% targets the shards' rounding noise would be 7.7 times as large. The loss chunk also has no room for 63 held-out counts |
| The peer counts before the step | Chosen. It reads every sequence of the step: 2,048 blocks of 64 KiB at the target, where its own share is a sixteenth |

A document's first token is no target, since transformers on each document alone does not predict it. Keeping it would have spared plain text that count.
The weighted loss of a shard that holds all targets exceeded the old limit of one shard, so the limit now follows the shard's share.

The count's cost, for a lab with 128 of 2,048 sequences of 1,024 tokens. These are the seconds of three steps, on a loaded machine:

| Corpus of 400 MB | No mask: 9 MB | Document masking: 138 MB |
|---|---|---|
| In the page cache | 0.02, 0.01, 0.01 | 0.28, 0.14, 0.17 |
| On a Python HTTP server in the same process | 0.36, 0.43, 0.38 | 7.2, 6.3, 8.2 |

A thread reads it one step ahead, and a step of that size takes 27 s or more, so a local corpus costs no time. A remote one takes 5.5 s a step of a link of 200 Mbit/s.
Neither remedy was built. A count for each sequence would triple the manifest, and be void after a change of length. Labs that exchange
their counts would make each step's start wait for the slowest lab, or need this path as a fallback. A cold disk was not measured.

## Skipping masked blocks

I had planned a block mask in the attention kernel. One call for each document needs no change in C, and computes no masked score.
CPU seconds of one shard (`python -m benchmarks.engine.document_masking`: 4 blocks of SmolLM2-135M, context 2,048, mixed, a loaded Zen 5, alternately):

| Tokens in a document | Three runs |
|---|---|
| No mask | 1.98 (with the first page faults), 1.00, 1.02 |
| 700 | 0.88, 0.90, 0.85 |
| 150 | 0.83, 0.83, 0.78 |
| 20 | 0.78, 0.81, 0.75 |
| 1 | 0.93, 1.05, 0.98 |

Masked targets still pass through the head. Omitting their rows was not tried.

## Another context length

The old sequences are scattered over a source, so sequences of a new length overlap used ones. With the share f used and k times the length,
only (1 - f)^k of them are untouched.

| Option | Result |
|---|---|
| A new order from the start | Not built: it repeats data |
| Join the next k old sequences | Not built: no sequence would have a long context, which is the purpose |
| Draw the old sequences in larger groups | Not built: it changes the checksums of every run |
| Untouched sequences first, then the joined remainders | Chosen. A property test finds no token repeated within an epoch, over up to three changes of any lengths |

A position in that order needs a scan from the amendment on, again after each start. CPU seconds for 256 sequences, from 1,024 to 8,192 tokens:

| f | Hashing each Feistel round | With tables of the rounds |
|---|---|---|
| 0.01 | 0.023 | 0.016 |
| 0.2 | 0.34 | 0.09 |
| 0.5 | 16.5 | 3.6 |

A worker's arena and budgets are sized for one length. Resizing them in place would touch every budget of a running worker, for an event that
happens once or twice in a run. Workers are disposable, so the pool replaces them instead.

## The z-loss

`loss.z_loss` is for recipes that have it. It is off by default: it changes the checksums, and its effect on convergence was not measured.
