# The corpus manifest and the sampler

All timings are from a shared 32-core AMD Zen 5 virtual machine with other jobs running.

## Problem

A lab whose copy of a 2 TB corpus differs must never train on it, yet a peer must start in under
10 s. So a peer can't hash its copy at start: it has to verify what it reads. A sequence is 2 KB, and
verifying it means reading the whole hashed block around it. Small blocks make the manifest huge;
large ones multiply the reads.

## Block size

128 sequences of 1,024 tokens (one lab's share of a step), three steps each, from the page cache and
from a loopback HTTP server that delays each request by 50 ms. The manifest size is computed for 2 TB
with 8 bytes a block.

| Tokens a block | Manifest | Read a step | Local, ms | HTTP, ms |
|---|---|---|---|---|
| 2,048 | 3,906 MB | 0.8 MB | 9-13 | 655-716 |
| 8,192 | 977 MB | 2.4 MB | 10-15 | 576-717 |
| **32,768** | 244 MB | 8.7 MB | 12-20 | 523-644 |
| 131,072 | 61 MB | 34 MB | 13-17 | 487-514 |
| 524,288 | 15 MB | 134 MB | 45-66 | 702-775 |

The time hardly depends on the block size until 1 MiB, because the requests cost more than the
bytes. Loopback hides the bytes, though: on a 100 Mbit/s link, 34 MB would take 2.7 s of the link that
is also the step's bottleneck, and 8.7 MB takes 0.7 s. 32,768 is the smallest size at which the
manifest is still a file that one can send to another lab. Eight bytes of hash are enough, since the
threat is a wrong or damaged copy and not a forger.

The hashes stay on disk and are fetched with one `pread` for each sequence. Mapping the file would
have made the resident size creep up to 244 MB. At start the file is streamed once through BLAKE3 to
get the digest. A second level of hashes would avoid that, but the whole corpus adds only about half a
second to a start, so it was not built.

`make bench SCENARIO=corpus`, with the manifest evicted from the page cache:

| Corpus | Start | Peak memory at step 10 | At step 300 |
|---|---|---|---|
| 20 MB, 10 files | 0.87 s | 72 MiB | 72 MiB |
| Sparse 2 TB, 10,000 files | 1.30 s | 79 MiB | 81 MiB |

With the 355M model and that corpus, a peer answered `status` after 6.7 s and 4.7 s, at a load
average of 100. Most of that is generating the initial weights.

## Building it in parallel

The wrong guess was that threads would do, because `pread`, `max` and BLAKE3 all release the GIL.
On 8 GiB of cached data:

| Design | GB/s with 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Threads that read and hash | 3.0 | 3.4 | 2.0 | 1.0 |
| Threads that read, one thread that hashes | 2.3 | 2.5 | 2.0 | 1.7 |
| **Processes** (start-up included) | 2.3 | | 6.5 | 9.5 |

A block takes 10 µs to hash. My reading is that handing the GIL to another thread after each one costs
more than that; I did not find out why the second design got slower too. With processes, `batch` on
8 GiB without a stored manifest went from 8.4-9.5 s to 2.1 s. Below 2 GiB one thread does it all, and
remote files use threads, which then mostly wait.

A real build of the sparse 2 TB manifest, on six cores at low priority and with 4 GiB of page cache,
ran at 1.7 GiB/s; I stopped it after 133 GiB. The benchmark therefore reuses the hash of a block of
zeros when it writes its manifest. The peer's verification is the real one.

A test that flips each byte of a manifest found that the checksum left out the length field, so that
one flipped bit gave a JSON traceback.

## One stream, not one for each file

Cutting sequences inside each file would drop every file's tail, and all of a file shorter than a
sequence. Concatenating costs one binary search, and makes the batches independent of how the tokens
are divided into files. The order is a six-round Feistel network with cycle walking: a shuffled index
for 2 TB would be 4 GB for each epoch.

## A wrong token width

Reading 16-bit tokens as 32 gives ids beyond the vocabulary, so that is caught for free. The reverse
is silent: every value is a valid id, and the model would learn that every second token is 0. So the
first 8 KB of a bare file are checked for that pattern. The test allows upper halves up to 7, because
with a vocabulary of 128k they are 0 or 1, not just 0.

## Checks for new runs only

Duplicates, held-out overlap and foreign tokenizers could be refused whenever a manifest is built. But
`batch` and a joining lab build one for a run that exists, and a shared manifest is reused by new runs. So
the commands that create a run ask for the checks. Paths and inodes are compared before the scan, and copies
after it, by the block hashes that the manifest already has.

Tokenizers are compared by vocabulary and one probe text, not by file hash, since an instruction-tuned
variant adds or renames special tokens and changes no other id. GPT-2 equals DistilGPT-2 by this
rule, and differs from RoBERTa, which has the same tokens under other ids.

## Remote reads

`hf://` read 5,308,416 bytes for a 65,536-byte block, against a mock of the Hub: fsspec's default
`cat_file` opens a buffered file. `cache_type="none"` cures that, and is used for other such backends.
But the Hub's client reads any response whole, so a mirror that ignores `Range` would still exhaust memory.
Hub files are therefore read through the HTTP backend, where a hook sees the headers before the body.

While adding `Retry-After` I found that fsspec reports every failed HEAD as FileNotFoundError. A 502 for
`a.idx` thus made `a.bin` a bare array of `data.dtype`. Only 403, 404 and 410 now mean absent.

## Resuming a scan

An append-only log of hashes would need an fsync, a lock, and a restart from the first changed file. Instead each
segment of 4M tokens has a fixed slot, whose checksum covers the file's location, size and revision, and a remote file's
first bytes. Torn and stale slots read as empty. A change that keeps all of these goes unnoticed here, and is
then reported when a step reads that block.
