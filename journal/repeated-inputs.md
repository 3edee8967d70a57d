# Inputs that are trained on twice

## Problem

`zstd -d` keeps its input. `prepare` then read `00.jsonl` and `00.jsonl.gz`, so every document was doubled. It held out the tail of each
MiB, so every held-out document was also in the training files. The same happens with JSON Lines beside Parquet, a merged file beside
its shards, and any document that a crawl has twice. A wildcard over token files likewise matched Megatron's cached indices, which are valid `.npy` files of small integers.

## Options

Only the chosen design was built; the others were rejected by estimate.

| Option | Verdict |
|---|---|
| Drop every repeated document | One mechanism for all cases. But 2 TB has 500M documents, so 8 GB of keys with random access in the serial join of an array. It also changes data whose repetitions are intended |
| Keep the positional split, and let a document's first occurrence decide | The same set of keys, and it must be rebuilt on every resume. With a Bloom filter, a false positive leaks or loses a document |
| Skip a copied file | Every job of an array would have to compare whole files, to agree on the inputs |
| **Refuse copied files, and split by a hash of the text** | No state, so jobs, resumed runs and added inputs agree without communication |

- **Copies.** Each input's first 64 bytes of text are hashed, and for those that collide the first 128 KiB, without white space. That covers any
  container, and a merged file. A shuffled copy has another beginning. For it, each part keeps the counts of the 256 smallest keys, which estimate the repeated share for a warning.
- **The split.** A pure hash split gives a text of 1 MiB, which has 64 passages, no held-out tokens in half of all cases. So the first 16 batches keep the
  positional split, over distinct passages, and `prepare.json` records the keys where that contradicts the hash: about twice the held-out share of them.
  A corpus of up to 16 MiB without repetitions therefore has the same bytes as before. The first plan was to adapt the threshold to the first part;
  a tiny first group would then have fixed a wrong share for all added inputs.
- **Side files** are refused, not omitted, since a stored run's listing must not change. Names cover the known tools and the usual endings. Of the tests by
  content, only "all 0 or 1" is used: "increasing" and "all distinct" would also refuse synthetic corpora, and most real offsets exceed the vocabulary anyway.

Not covered: near duplicates, a document that a group of an earlier release holds out and an added input repeats, and token files of other tools that share only some documents.

## Cost

CPU seconds on 2 cores of a shared machine, with a BPE tokenizer of 8,000 ids, in three alternating runs.

| Input | c352daf4 | Now |
|---|---|---|
| 0.6 MB, 2 files | 0.99, 0.90, 0.95 | 0.99, 0.99, 0.85 |
| 5,000 text files, 10 MB | 7.32, 7.17, 7.55 | 6.25, 6.63, 6.83 |
| 60,000 short documents, 10 MB | 9.41, 9.52, 9.17 | 9.03, 7.94, 9.71 |
| 40 MB, 8 files | 25.9, 23.8, 24.4 | 23.5, 24.9, 24.6 |

The first version took 2 to 9% more for the 5,000 files, since it opens each once more. One compiled pattern for all signatures, and local reads
without threads, made it 12 to 21% faster than c352daf4. Short documents stayed up to 27% slower in some runs, until the progress bar
stopped asking for the file offset after each of them. The noise is about as large, so that change's own gain is not established.

Peak memory is set by one part of 32M tokens: 430 MiB for 120 MB of text (440 MiB at c352daf4), and 493 MiB for 1.2 GB, in one run each. The latter was 551 MiB
while the previous part's files stayed referenced.
