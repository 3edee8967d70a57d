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
tokens, so a corpus of that size should be divided among machines, each with its own output directory.

## Resuming

One output for each input file is the simple way to resume, but fails at both ends: a single 100 GB
file can't resume, and a million small files give a million outputs. So all passages form one sequence,
cut into parts of 34M tokens, and `prepare.json` records the position after each part. A resumed run
reads and skips the start of one file, without tokenizing it. The test interrupts before every single
write and compares all output bytes.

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
