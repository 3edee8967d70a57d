# Inputs that gave a wrong corpus

Nine inputs, taken from bug reports of similar tools, ended with status 0 and a wrong corpus or model. Timings are of 40 MB of
Python source with GPT-2's tokenizer and `--threads 3`, on a shared 32-core machine under load, in three alternating runs.

## Long documents

Passages of 16 Ki characters were encoded alone, so a Strip normalizer lost a space at each cut. So did merges across words,
added tokens with spaces, and the cut after 4 Mi characters without a space.

| Option | Result |
|---|---|
| Passages alone, as before | One file: 8.1 to 9.6 s. Wrong for those tokenizers |
| Never cut a document | Not built. It moves the batches, and so the held-out split, for every tokenizer, and a text file can exceed memory |
| Test each cut on a few hundred characters | Not built. It can pass by chance for rules with a long range |
| Keep the passages, and give each the tokens of a larger window by their offsets | One file: 18.0, 20.1, 18.2 s. Documents of 500,000 characters: 16.1, 18.4, 16.9 s, against 8.8, 8.7, 8.8 s |
| **Windows, except for rules that provably split there** (GPT-2, Llama 3, Qwen) | One file: 9.5, 9.4, 8.7 s, against 8.7, 9.2, 7.9 s, with equal token files |

I expected offsets to cost a quarter more, not twice as much. Other tokenizers, SentencePiece's among them, still pay that for long documents.
Above 1 Mi characters, windows overlap by 2,048, and both neighbors must find the same token start. A long run of digits under
`\p{N}{1,3}` shows why: each window would count from its own start, and repeat or lose a digit.

## Text without tokens

Decoding and comparing fails for every tokenizer that normalizes. Instead, a private copy of a BPE model without an unknown token gets one,
which makes each omission visible. Adding it to the JSON would renumber the added tokens, so only the model is replaced.
A declared unknown token is how T5 and BERT work, so that is refused only above 1% of a batch. That limit is a judgment, not a measurement.
With these checks, short documents take 9.8, 8.7 and 9.0 s, against 8.7, 8.3 and 8.2 s.

A profile gave 0.47 s of that to serializing and loading the vocabulary, and 0.26 s to searching the ids. A byte-level model with all 256 bytes
cannot omit anything, so it now skips both. Alternating runs on the loaded machine varied by 16%, and showed nothing. These are the CPU seconds
of four rounds in which the three versions ran at the same time, each with `--threads 1`, and wrote equal files:

| Commit 123f9b9 | With the check | Skipping it |
|---|---|---|
| 21.0, 22.9, 22.4, 19.1 | 20.9, 21.5, 21.8, 18.5 | 20.6, 20.4, 20.5, 18.6 |

So the change gains 0 to 6%, and the earlier slowdown of up to 20% did not repeat.

## The tokenizer's sample

Each passage gets a seeded random key, and the threshold falls until 256 Mi characters remain. Smaller inputs keep their tokenizer.
Every job of an array trains it, so reading 2 TB in each was no option: above 4 GiB, 512 sections are chosen in proportion to their size.

## Unwritten token files

Recording the longest run during the scan would miss every reused manifest. A constant block has a known hash, so the check reads the hash
table and each file's end. For [shorter holes](bugs/short-hole-in-token-file-is-accepted.md), a new manifest also has that run. Other ids than 0 must fill a
tenth of the blocks, because one degenerate web page must not block a corpus. Skipping the zeros instead would train on a fraction of the data.

## Files that are no data

Omitting names that start with `_`, as pyarrow does, would silently drop `__init__.py` and `_posts/`, and would need a third version of the listing.
A refusal needs neither. [A README beside Parquet files](bugs/readme-beside-records-is-a-document.md) is refused too.

## HTTP indices

A login page that mentions the directory has every feature of an empty index. New sources therefore name their files. `prepare` writes one
list for each command, so adding inputs changes no list that a run uses. A manifest makes the old listing safe, so stored runs keep it.

## Corpora that have begun

`prepare.json` counts the input groups that earlier releases began, and those keep their encoding. A job array has no state until
its last job, so new chunks have a prefix in their names. A marker file would have raced with the directory's creation.
