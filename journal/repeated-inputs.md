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
  container, and a merged file. Each part also keeps the counts of the 256 smallest keys, which estimate the repeated share for a warning.
- **Shuffled copies** have another beginning, and at first only drew that warning, which one copied shard in 100 does not reach. Now the reader keeps the 32 smallest hashes
  of each input, and an input is a copy if other inputs have its 12 smallest. Jobs merge their samples. The refusal comes after tokenization, since a pass before it would be serial.
  Refusing by the repeated share alone would also have refused a file whose repetitions are intended.
- **Inputs added to an earlier release's corpus.** That release split by position, so an added document can land in the other split. Only documents near a batch's end, or selected
  by their hash, can: 5% at the default fraction. Their keys are collected while the old text is compared, and an added one is refused. Giving it its old split would need the old text tokenized again.
- **The split.** A pure hash split gives a text of 1 MiB, which has 64 passages, no held-out tokens in half of all cases. So the first 16 batches keep the
  positional split, over distinct passages, and `prepare.json` records the keys where that contradicts the hash: about twice the held-out share of them.
  A corpus of up to 16 MiB without repetitions therefore has the same bytes as before. The first plan was to adapt the threshold to the first part;
  a tiny first group would then have fixed a wrong share for all added inputs.
- **Side files** are refused, not omitted, since a stored run's listing must not change. Names cover the known tools and the usual endings. Of the tests by
  content, only "all 0 or 1" is used: "increasing" and "all distinct" would also refuse synthetic corpora, and most real offsets exceed the vocabulary anyway.

Not covered: near duplicates, a small subset of another input, and token files of other tools that share only some documents.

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

With the samples of each input, on other inputs of 10 MB:

| Input | c352daf4 | With the samples |
|---|---|---|
| 47,341 documents | 6.83, 5.32, 4.87 | 5.82, 5.30, 4.79 |
| 3,945 documents | 3.97, 3.81, 3.93 | 3.85, 4.59, 3.89 |
| 3,945 text files | 5.76, 5.60, 5.85 | 4.90, 5.01, 4.91 |

Peak memory is set by one part of 32M tokens: 430 MiB for 120 MB of text (440 MiB at c352daf4), and 493 MiB for 1.2 GB, in one run each. The latter was 551 MiB
while the previous part's files stayed referenced. It does not grow further: with a tokenizer of 257 ids, the peak was 817 MiB after the first part, 922 MiB after the second,
and 936 MiB from the fifth to the eleventh. 120 MB of BPE text is only one part.
