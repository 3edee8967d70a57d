# What the all-reduce costs at the target, and entropy coding between peers

## Problem

With 16 peers at 1 Gbit/s, a peer receives about 1,000 MB a step: its pool's sum, the others' sums of its chunks, and the finished
chunks. That is 8.4 s of its link, none of which can begin before the backward pass. With int8 that pass is shorter than 8.4 s.

## Looking for waits

`tests/support/lab_model.py` with 16 labs, 96 chunks, 8.35 s of traffic into each peer, and pools that deliver from 3.9 to 9.7 s. Steps took
12.27 s, and 3.9 + 8.35 is 12.25. So **the protocol leaves the link no idle time** there. With pools that end at 15.8 s, a step took 16.6 s.
The model has no TCP, no weights and no optimizer time.

`plan --simulate` runs the real pools: four labs of 15 hosts, 355m in int8 at 330 GFLOP/s, 512 sequences, standard faults, with the coding below.
Steps 2 to 4 took 21 to 24 s, although the roofline is 11.7. The gradient was complete everywhere about 0.4 to 1.3 s after the slowest pool's last
sum. The pools' last sums came at 15 to 23 s, for 8.3 s of compute, and no send queue waited for over 0.2 s. So the rest is within the pools.

From the code:

| Suspect | Finding |
|---|---|
| Fsync and the vote | Not on the path: a peer gives its pool the next weights as it previews them |
| Hashing and the norm | Done for each chunk as it arrives |
| Windows | The all-reduce has none. One connection needs 0.8 MB in flight at 100 ms, below Linux's default limits |
| Python on the event thread | At most 1.1 s a step with 769 chunks, including the simulator's own time |

Only fewer bytes remain. A ring or a tree would not lower them: somebody must receive each of 15 sums.

## Coding

A block's width fits the largest of 64 values, which wastes about a bit of each. Nearly all of that lies in the two planes below the sign.
XORed with the sign they are sparse, so a Huffman code over their bytes finds it, and the other planes are only copied.

| Bits a value, chunks of 524,288 | Packed | Coded | With a third plane | Entropy |
|---|---|---|---|---|
| Normal, deviation 60 | 9.01 | 8.14 | 8.11 | 7.95 |
| Normal, deviation 200 | 10.62 | 9.89 | 9.86 | 9.69 |
| Student's t with 5 degrees, scale 60 | 9.55 | 8.51 | 8.44 | 8.25 |
| Finished gradient of 124m in int8, 8 sequences, step 2 | 8.82 | 8.06 | | |
| The same, step 8 | 5.49 | 4.83 | | |

Encoding a chunk takes 0.35 ms and decoding 0.19 ms; a NumPy encoder with three planes took 1.1 ms. Both run on the event thread, which
keeps the order of messages and adds a computed 0.55 s a step at 355M. Hashes, checksums and files still use the packed form.

| The model above, with normal sums of deviation 80: steps 2 to 13, one run each | Mean, s | Range, s |
|---|---|---|
| Packed | 12.27 | 12.0 to 12.5 |
| Coded | 11.92 | 11.2 to 12.7 |

With the slower pools it gained nothing (two steps each: 16.6 and 16.7 s against 17.0 and 16.5). **It has not been timed on real links.** On
links of 10 Gbit/s the event thread may be the limit, and the coding a loss.

The pool's sums could be coded too, for 3% more of the link. That would spend workers' cores, and was not built.

## First decision: removed

**Superseded** by the next section. The code is at 4b2a31f. On real virtual machines, a peer's event thread was 97% busy while it received its own pool's sums at under the link's
rate, before any coding. The model has no such limit, its gain of 3% is below the spread of real steps, and the coding puts more work on that
thread. A gain on real links is not shown, so it is not kept. It may pay off on links of 100 Mbit/s, from a job thread.

## Restored, on job threads

Once sums stream, a step of `wan-local` at 200 Mbit/s lasts as long as its bytes do, plus the time until the first sum. A `coding` thread now encodes each
payload, once for a whole broadcast. The existing jobs that merge and hash decode it, so a receiver's event thread has no further callback.

| `--quick --parts equal-200 --fault-free --steps 6` at 4226c1b, alternately, at a load of 80 to 140 | Packed | Coded |
|---|---|---|
| Mean step, s | 4.95, 4.93, 5.16 | 4.54, 4.43, 4.40 |
| WAN MB a step, with the link probes | 39.4, 39.6, 39.4 | 34.9, 35.2, 34.7 |
| A peer's CPU s a step | 1.24, 1.18, 1.27 | 1.29, 1.19, 1.30 |
| Its event thread's | 0.34, 0.33, 0.36 | 0.34, 0.31, 0.34 |

It gains 1.12x for 1 to 4% of the peer's CPU time, so it is kept. It is always on: a rule that codes only behind a backlog was not worth its code.
Its effect at 1,000 Mbit/s was not timed by itself. Coded copies wait in the send queues, which can add two thirds of a gradient to a peer's memory.
The simulators' chunks are too small to be coded, except in one test.

## The gap to the entropy

`python -m benchmarks.numerics.entropy DIRECTORY STEP`, on a Llama of 10M parameters and width 512 with Muon, int8 and the delay, 110 steps after its warm-up. A step had 128 sequences of English.
The last column is from two steps later.

| Bits a value of the finished gradient | Resolution 16 | 4 |
|---|---|---|
| Packed | 5.81 | 4.26 |
| Coded, with each plane in bytes of its own | 5.11 | 3.58 |
| **With both bits of four values in a byte** | 5.05 | 3.53 |
| Also a Huffman table for the widths alone | 5.04 | 3.51 |
| Also three tables, chosen by a block's large values | 5.02 | 3.49 |
| Three planes, two values in a byte, and a table for the widths | 4.98 | 3.52 |
| Entropy, given a block's width | 4.91 | 3.37 |
| Entropy, given the scales of a value's row and column for free | 4.76 | 3.22 |

The gap was 0.2 bits, or 3.9% and 6.2%. The bold row exchanges half-bytes between two words, so it costs no time, and leaves 2.8% and 4.5%.
The other rows were only computed. The third plane would double the bytes that Zstandard codes, for 1.4% at most, on peers whose CPU is scarcer than that.
Scales would need an arithmetic coder. Resolution 4 saves 30%, so `plan` says when that pays.

## Fewer sums

At 200 Mbit/s each of sixteen peers received 582 MB a step, which is 13.65 bits for each of the 341M parameters. An owner receives 15 sums of a sixteenth of the chunks, and the other
fifteen sixteenths finished. So a sum and a finished chunk have 14.6 bits together. A sum of 8 shards has about one bit more than the finished 128, from which three are rounded off.

| Option with unchanged checksums | Gain | |
|---|---|---|
| A better code | At most 2.8%, by the table above | Not built |
| Omitting the sums' low bits | None: their carries decide the rounding | |
| A ring or a tree | None: partial sums grow at each hop | |
| The receiver's own sum as side information | 0.05 bits if the labs' noise is independent, and it needs a code for each receiver | Not built |
| **Fewer contributors** | Up to a third | Chosen |

With c of n labs computing, all links together carry about c S + (n - 1) F. The others own most chunks, which balances the links. That run's hosts were busy for only 6 s of a step.

| Contributors, in the `StepModel` | 16 | 12 | 10 | 8 | 6 | 5 | 4 |
|---|---|---|---|---|---|---|---|
| Exchange, s | 23.1 | 22.5 | 21.4 | 19.8 | 17.3 | 16.0 | 14.7 |
| Step, s | 23.1 | 22.5 | 21.4 | 19.8 | 18.0 | 21.1 | 26.0 |

The model omits that a sum of twice as many shards has 0.5 to 1 bit more. In `replay`, with faults, a larger gradient and one run each:

```sh
make bench SCENARIO=replay ARGS="--host-divisor 25 --mbit 200 --wide-start --steps 6 --pass-cpu-s 12 --cpu-s-per-gb 5 \
    --pass-path-ratio 1 --path-stolen-exponent 0 --shard-time-ratio 0.6"
```

| The working pools could compute | Contributors | Steps 5 to 10, s | Mean |
|---|---|---|---|
| All work | 16 | 31 to 32 | 31.5 |
| 1.4 times the shards | 6 to 8 | 25 to 38 | 30.8 |
| **1.8 times** | 8 | 26 to 35 | 29.0 |

With six, a late pool delayed the step directly. A first version also rested pools before the uplinks were measured, with equal shares of the chunks, and steps 2 and 3 took 13 s longer.
With relayed links it moved chunks to relayed labs; that was not timed, so no pool rests there.

**Step 1** moves about 1,500 MB, or 35 bits a parameter. Without a second moment its quantum follows `eps`, and is about 2^10 times finer than later ones. Those bits are entropy of the exact sum.
A quantum 2^6 times coarser would save about 20 s once in a run. It changes every checksum and the second moments of rare tokens, so it was not made, and the target of 90 s stays missed.
