# Tokenizing text

All timings are from a shared 32-core AMD Zen 5 virtual machine with other jobs running, with GPT-2's
tokenizer on JSON Lines of Python source.

## Parallelism

One thread takes 34 s for 70 MB. Three ways to use more, each on batches of 1 MiB:

| Design | 70 MB, 8 cores | 210 MB, 16 cores, three alternating runs |
|---|---|---|
| Python threads, the library's pool off | 9.0 s | 11.8, 11.6, 11.3 s |
| Processes | 8.5 s | 12.9, 12.4, 10.6 s |
| **The library's own pool**, a few batches in flight | 7.3 s | 13.3, 13.8, 11.9 s |

I expected the library's pool to scale badly, and wrote the first design. The differences are within
the machine's noise and change sign, so the library's pool stayed: it needs no tokenizer in each
process, and also spreads an input of only a few batches. It did not get faster beyond 16 threads
(7.2 s at 16 and 8.1 s at 32, for 70 MB with start-up). About 7M tokens/s means 40 hours for 2 TB of
tokens, so a corpus of that size should be divided among machines: journal/prepare-job-arrays.md.

## Resuming

One output for each input file is the simple way to resume, but fails at both ends: a single 100 GB
file can't resume, and a million small files give a million outputs. So all passages form one sequence,
cut into parts of 34M tokens, and `prepare.json` records each part. The test interrupts before every
single write and compares all output bytes.

The first version identified its input by each file's size and first 64 KiB, and trusted its output.
A redaction that kept the size then exited 0 with the old tokens, and so did a deleted output file.

| Identity of the input | Why not, or what it costs |
|---|---|
| Modification times | A copy changes them, and `cp -p` or `rsync` restores them. Not built |
| A hash of every file, before the job | A second download of remote input, and a race with edits during the job. Correcting one bad line in the last file would discard the whole job. Not built |
| **A hash of each part's passages, as they are tokenized** | A repeated run reads the finished text again |

On 23 MB of JSON Lines and three busy cores, in three alternating runs, the job took 5.0, 5.6 and 6.1 s
before, and 5.1, 6.8 and 4.6 s with the hashes; the token files were equal. A repeated run took 1.8, 1.9
and 1.8 s, start-up included. That is the price of a resume: it is no longer independent of the amount
of finished text. The hashes also let one deleted part be rebuilt alone. A trained tokenizer may have seen
text beyond the finished parts, so its training text has a hash of its own.

A directory of the first version has no hashes. It is tokenized again and compared, which needs no
code of its own: an existing token file must equal the new content, and is never replaced.

## Text that spells a special token

The library's `encode_special_tokens` is enough for BPE. It is not for Unigram models, where `</s>` is
also a piece of the model, nor for a separator that was added without the `special` flag. So each
special token is encoded once as a probe, and those that still come back get a pre-tokenizer split after
their first character. Other text is unaffected: on a source file, GPT-2, SmolLM2, T5, XLM-R and BERT gave
the ids of a plain `encode`. T5 has no `<` at all, so it gives a true `<unk>` there.

## JSON

`msgspec` follows the standard, and so rejects NaN and lone surrogates, which `json.dumps` writes. One
call of `json.loads` replaced it, without a fallback. A lone surrogate in the text has no UTF-8 form and
becomes U+FFFD. NaN as the text is pandas' missing value, and is skipped like null.

## Long documents

A plain text file is one document, which may not fit in memory. It is split at single spaces between
words, where pre-tokenizers split anyway. SentencePiece-style tokenizers prepend a space to each call,
which would double it. Comparing `encode("a") + encode("b")` with `encode("a b")` tells the two kinds
apart, and tests for both get exactly the tokens of one call on the whole file.

## The held-out split

Choosing documents by hash keeps duplicates on one side, but gives an empty split for a small corpus
and none at all for a single file. Taking the tail of every batch gives the requested share at any
size and samples the whole input. Its cost is that a document can be cut when no boundary is near.

## Files as people save them

28 variants of a run config, 23 of a text file and 39 of a JSON Lines file (byte order marks, line ends,
quoting, stray characters, truncation). None crashed. The config gave the same batch or an error that
names the key. One error was useless, "Invalid value (at line 2, column 7)" for a non-breaking space, so
TOML errors now show the line with escapes. Variants that change the text itself (Unicode normalization,
trailing spaces) give other tokens, on purpose: a language model's corpus should not be edited silently.

A `tokenizer.json` can enable truncation, which would silently drop most of each document. It is
switched off on loading.
