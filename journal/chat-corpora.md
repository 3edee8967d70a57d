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

Searching for a message's text fails when a template trims it, or a prompt quotes it. Commit 4aa466f6 compared renderings of prefixes, cached the
result for each sequence of roles, and searched for the end of each content to detect omissions. Nothing checked the result, and testers (models)
found over 20 ways in which it was wrong.

Now each record is rendered as it is, and again with noncharacters around each of its texts. If the second rendering without them equals the first,
they show where every text is, whether it is whole, and whose text lies in a span. The generation prompt gives an answer's start. Its ending is what
follows its text whether or not the conversation continues. Then each span is checked: all texts of its answer, no other text, and an end token's id.

| Option or first attempt | Result |
|---|---|
| Placeholders instead of contents | Not built. Templates branch on contents, as on `</think>` or `/no_think` |
| One altered rendering for each value | Quadratic, and blind to a text that is rendered in part. Kept only for numbers, booleans and empty messages, which can have no mark |
| Marks around a whole content | A template that cuts at `</think>` loses one. So the strings that the template's code looks for stay outside the marks |
| Marks in names | Templates compare names and messages, and test lengths. Marked strings compare and count as their plain text |
| Comparing only the text of the two renderings | Two LFM templates moved a tag under the marks, with equal text. The tags are compared too |
| Ending at the first end token | Lost the second token of Inkling's ending. Adjacent tokens count if they do not depend on what follows |
| Locating an empty answer by its neighbors | Failed the property test. It is where the text differs from one in which it has content |
| Every token that ends an answer as a stop token | gpt-oss ends earlier answers with the token that also ends its reasoning. Such a token is left out |

### Real templates

The 220 templates of trl 1.21.1, each with a byte tokenizer that has the template's special tokens, and SmolLM2-135M-Instruct. Each got 15 forms of record:
plain chats, system prompts, several turns, weights, reasoning, tool calls, metadata and an unknown field. Every text has a word of its own. Right means the ids of
transformers 5.27 at the same date, its mask if there are tags, no lost word, exactly the answers' words in the targets unless tags exclude reasoning, and a special token
at the end of each run of targets.

| | Right | Refused; transformers fails or loses text too | Other refusals | Wrong |
|---|---|---|---|---|
| **All 3,315** | 2,274 | 888 | 153 | **0** |
| Two turns of text | 203 | 8 | 10 | 0 |
| A system prompt and three turns | 195 | 16 | 10 | 0 |
| Reasoning in a field | 84 | 125 | 12 | 0 |
| A tool call in the OpenAI form | 134 | 77 | 10 | 0 |
| Text in an unknown field | 0 | 221 | 0 | 0 |

Of the 153, 135 are GLM's 10 untagged templates, which end the last answer with no token; their tagged variants work. Twelve are Gemma's, for text beside two calls,
and six Laguna's, for reasoning. The example of docs/data.md gave the ids of transformers and the right targets for 10 of 10 forms.

An earlier trial had 15 other forms, so its totals are not comparable with these. Of its 3,300 cases, commit 4aa466f6 got 2,537 right and 207 wrong, and the first
version of the checks 2,613 right and none wrong. Ten harder forms gave that version 1,545 right, 655 refused and none wrong.

With SmolLM2-135M-Instruct, 3,000 conversations, of which a third begin with an answer, had the ids and masks of transformers' generic class. Its
`AutoTokenizer` ignores the digit splitting of that `tokenizer.json`, and gave other ids for 103 of them; `prepare` follows the file, as an export does.

### Cost of the checks

CPU seconds of `prepare --threads 3`, alternately, on a machine under full load. The token files were equal.

| Conversations | Commit 4aa466f6 | Now | Ratio of the medians |
|---|---|---|---|
| 40,000 of 1 to 3 turns, 70 characters a message | 21.8, 24.2, 21.8 | 38.8, 34.7, 40.4 | 1.8 |
| 8,000 of 1 to 3 turns, 600 characters | 15.6, 19.1, 18.8 | 23.2, 23.9, 23.4 | 1.2 |
| 300 of 50 turns, 200 characters | 9.2, 9.7, 8.4 | 18.9, 20.3, 20.3 | 2.2 |

The added time is on the reading thread, so the wall time grew 2.4, 1.3 and 2.6 times. Each answer needs a rendering of the messages before it.

There is one encoder. A repeated command tokenizes the chats of format 4 again, and accepts them only if the files are equal.

## Parquet

A Parquet struct has the fields of all rows, so calls gained other calls' arguments as nulls. The reader now drops null fields by the column's
type. Dropping every null would also have changed JSON Lines, where a null argument is deliberate.

## Rate

Before those checks, the same characters as one `text` field, and as messages, in three alternating runs:

| Records | Plain text | Chats | Rate by records | Rate by tokens |
|---|---|---|---|---|
| 16,832 of 2,400 characters | 8.6, 9.0, 8.9 s | 15.4, 14.2, 14.4 s | 0.56 to 0.64 | 0.59 to 0.67 |
| 69,719 of 290 characters | 6.3, 6.8, 5.5 s | 14.8, 15.2, 15.1 s | 0.37 to 0.44 | 0.55 to 0.66 |

Short chats miss half of the plain rate by records. The template adds 48% more tokens to them, the mask needs the tokenizer's offsets,
and reading takes 80 µs a record on one thread, half of it in Jinja. That thread will limit a job with many cores, which I did not measure;
`--part` divides it.
