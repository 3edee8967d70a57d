# Chat corpora

Figures are for SmolLM2-135M-Instruct's tokenizer and template, on Python source cut into messages of exponential length.
The machine was shared and under load; `--threads 3`.

## Where to pack

Padding in `prepare` would tie a corpus to one context length. So `prepare` stores an index, and a stream packs when it opens:
0.06 s for 69,000 conversations. Best-fit decreasing over the whole corpus pads least, but then each conversation of a sequence costs
its own two range requests. Within a window, one read of tokens and one of the mask give the sequence.

| Window, in sequences | 4 | 16 | **64** | 256 | All |
|---|---|---|---|---|---|
| Padding: 700 tokens a conversation, context 2,048 | 13.8% | 4.4% | 1.3% | 0.35% | 0.05% |
| Padding: 120 tokens, context 1,024 | 13.4% | 4.6% | 1.5% | 0.39% | 0.2% |

At a context of 1,024, 64 sequences are two manifest blocks. A conversation that is too long is divided, since truncation would drop
exactly the tokens that end its answers.

## A mask that cannot get lost

A copy of only `train-*.npy` would train on the prompts too. A check of `prepare.json` would miss that copy. So the `.npy` header has a
comment, which NumPy ignores, and such a file is refused without its mask. datatrove's masks enter the manifest only from numerics version 5,
because an older run must be able to rebuild its manifest with the same digest.

## Finding the answers

Searching for a message's text fails when a template trims it, or a prompt quotes it. Rendering each prefix of the conversation needs two
renderings for each answer: 11.7 s for 69,719 conversations. So that is done once for each sequence of roles, with placeholders, and counts
only if filling them in reproduces the real rendering: 5.5 s (one run each). On 2,000 conversations, ids and masks equalled those of transformers
with generation tags added to the template. Forty steps of SmolLM2-135M on 600 generated chats gave an export that answers and stops in `pipeline`.

## What a template omits

The first check looked for the end of each message's content in the rendered text. It missed tool calls, which SmolLM2's template ignores, so
they became empty answers as targets. It also missed a short message whose text occurs elsewhere. Searching for a call's text would fail too,
since templates encode it in many ways. So a value now counts as omitted if another value gives the same text. For contents, one rendering
with placeholders for each sequence of roles spares that second rendering.

A Parquet struct has the fields of all rows, so calls gained other calls' arguments as nulls. The reader now drops null fields by the column's
type. Dropping every null would also have changed JSON Lines, where a null argument is deliberate.

## Rate

The same characters as one `text` field, and as messages, in three alternating runs:

| Records | Plain text | Chats | Rate by records | Rate by tokens |
|---|---|---|---|---|
| 16,832 of 2,400 characters | 8.6, 9.0, 8.9 s | 15.4, 14.2, 14.4 s | 0.56 to 0.64 | 0.59 to 0.67 |
| 69,719 of 290 characters | 6.3, 6.8, 5.5 s | 14.8, 15.2, 15.1 s | 0.37 to 0.44 | 0.55 to 0.66 |

Short chats miss half of the plain rate by records. The template adds 48% more tokens to them, the mask needs the tokenizer's offsets,
and reading takes 80 µs a record on one thread, half of it in Jinja. That thread will limit a job with many cores, which I did not measure;
`--part` divides it.
