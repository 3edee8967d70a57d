# CPU time outside attempts

## Problem

A host spent 27 of 127 CPU-seconds a step outside attempts, tunnels included. The aim was to halve the product's part. **It fell
by about 15%.** All figures are from a machine that other work kept at a load of 20 to 90.

## Where it goes

`benchmarks.hosts local`, fault-free: 355m, 2 hosts of 7 workers and an aggregator, 10 sequences. CPU seconds a step of the event,
weight and reduction threads, over steps 3 and 4 or 5, alternating. "Before" is the same commit with the first four changes below and
those of [step-start.md](step-start.md) reverted. Checksums were equal.

| | Before | After |
|---|---|---|
| All 16 processes | 22.7, 23.8, 21.3 | 20.2, 18.1, 25.3 |
| A computing worker | 0.61, 0.64, 0.56 | 0.46, 0.41, 1.09 |
| An aggregator | 5.8, 6.0, 5.6 | 5.3, 4.8, 2.3 |

In the third run after, the load rose to 90, a step took 42 s, and the aggregators lost their roles to workers. An aggregator's
event thread is 40% kernel, 45% Python and libc, and 9% AES. Its Python profile is flat.

| Change | By itself |
|---|---|
| Readers of shared weights hear of all chunks in batches of 29 ms, whatever they have requested | 2,970 to 900 messages a step for nine readers |
| Sums reach the event thread four at a time | With the row above, a worker's context switches fell from 2,700 to 1,400 a step |
| Narrow blocks are added in their bit planes, with carry-save adders | Eight sums of a chunk: 1.07 to 0.50 ms (AVX-512), 1.65 to 0.87 (AVX2), 3.5 to 1.7 (scalar) |
| Boundaries are copied every 2.8 s instead of 1 s on 8 cores | 30 to 18 MB an attempt in these slowed runs |
| A source with a route to another host verifies its weights itself | A stripe's node spent 0.5 s a step on hashes that its aggregator had computed too. The saving was not timed |

The interval grows with the root of a retry's speed, as in Young's formula. The simulator charges almost nothing for boundaries, so it shows
only their use: with 5 hosts, 43 shards and three times the standard deaths, 36 steps took 23.8 ± 1.2 s at 1 s, 21.9 ± 1.1 s at 2.8 s,
and 28.3 ± 1.7 s without any.

Verification costs an aggregator about a third of its weight thread's samples, or 0.5 s a step. That is three passes, not two,
since each sum also hashes the chunk with its stage's vectors.

## What failed, or was not built

- **Escapes instead of a plane of high bytes** in deltas halve Zstandard's input. With warm caches that gained 25%. With cold ones, encoding took
  2.3 to 2.6 ms against 2.4 to 2.9, and fp32 weights took twice as long. The search for matches is much of the cost, and the
  binding cannot turn it off while keeping the Huffman coder.
- **Conditioning deltas on the old exponent** has an entropy of 2.1 bits in step 3 of a real run, against the 3.3 that are sent. It needs a vector coder of our own.
- **Sums in shared memory** would save two copies, an estimated 3 s of a host's step. A cancelled attempt reuses memory that a reader may
  not have added yet, so it needs a protocol for release. This is the largest item left.
- **`pool` is unchanged:** 38% in one run with 50 workers. Of the samples from about its second step, 15% were Python, 12% kernel, 8% OpenSSL, 5% Zstandard and 4% BLAKE3.
  No single item gets it to 25%.

## Entropy coding of the pool's sums

Thirty chunks of a real sum over 10 sequences had 8.23 bits a value, and an entropy of 7.26 given each block's width. Zstandard on the packed
bytes gave 8.13. On each value's top six bits it gave 7.41, for 0.7 CPU-seconds a gradient to encode and 0.35 to decode, without
the unpacking. That would save 10% of the pool's traffic to its peer, and was not built, since no lone lab's step was shown to be bound by
that link. [sum-coding.md](sum-coding.md) has the coder between peers.
