# Muon's clipped steps

## Problem

On four real labs, Muon's gradient norm stayed at 17 to 32 times `clip_norm` ([four-labs.md](four-labs.md)). That had two costs.

- The quantum followed the clipped gradient, so each value had 4 to 5 more bits: 1,310 to 1,520 MB into a peer, against 970 without clipping.
- The clipping factor needs every chunk and enters the momentum, so no direction could be computed during the gather.

## The quantum

| Option | Finding |
|---|---|
| Muon's mean square follows the unclipped gradient at a bounded rate | It leaves the embeddings, a seventh of the values, as they are. It also falls by only 2.5% a step, while the norm falls from 30 to 1, so those steps would be noisy |
| **Version 3's `clip_factor`, which takes step 1's value at once** | It covers every tensor, rises at once when the norm falls, and is already in the state |
| A factor that never falls | It is immune to any spike, but one small gradient would cost bits for the rest of the run |

Version 3's decay of 0.99 left an error of 33% after a spike of 200 steps. With 0.998, that spike coarsens the quantum 1.5 times.
The floor of 1/32 bounds the noise of step 2 if step 1's gradient is abnormally large. AdamW keeps its checksums, and so its bits.

## The direction

| Option | Finding |
|---|---|
| Muon's matrices are not clipped, or each by itself | A spike would stay in the momentum |
| The previous step's factor for everything | The same, for a spike's first step |
| `clip_factor` for the direction only | During a spike it is far too large, which would remove the momentum from the direction just then |
| Each matrix's running share of the norm | The best estimate, but the total needs every chunk of the previous step's application |
| **The direction limits the matrix's gradient to its usual clipped norm** | The stored momentum keeps the exact factor, so an estimate affects one direction only |

Only the choices in bold were built. A run that never clips keeps its checksums.
With every step clipped, six steps of a small GPT-2 moved its first attention matrix by a tenth of the update away from PyTorch's.
So numerics version 6 [has the exact factor](bugs/muon-estimates-clipping-factor.md).

## Loss and bits

`python -m benchmarks.learning.reference DIRECTORY model=240k,sequences=16,delay=pipelined,rate=0.008`, with seeds 1, 2 and 3. A loss of 0.01 is 4% of the tokens.
Both changes were measured together.

| | Held-out loss | Mean | Finished bits a value |
|---|---|---|---|
| `clip_norm = 1`, about 30 clipped steps: before | 3.7629, 3.7635, 3.7543 | 3.7602 | 7.6 |
| After | 3.7631, 3.7609, 3.7560 | 3.7600 | 7.6 |
| `clip_norm = 0.03`, all 2,000 clipped: before | 3.7668, 3.7694, 3.7692 | 3.7685 | 12.6 |
| After | 3.7649, 3.7671, 3.7598 | 3.7639 | 7.8 |

## Every byte of a step

Bits a value in step 6 of a GPT-2 of 2.6M parameters, with 512 sequences, four pools and a norm of 19 times `clip_norm`.

| | Blocks | Head | Embedding | With an ideal Gaussian code: blocks | And with column scales |
|---|---|---|---|---|---|
| A pool's sum, packed | 9.8 | 10.2 | 5.6 | | |
| Scatter, coded | 9.0 | 9.4 | 5.2 | 8.8 | 8.6 |
| Gather, coded | 6.8 | 7.1 | 5.1 | 6.6 | 6.4 |

Weight deltas had 3.8 bits. At 355M, where few rows of the embedding are used, these figures give 450 + 305 + 235 = 990 MB into a peer, and 710 out of it.

| Further cut | MB into a peer | Decision |
|---|---|---|
| Coding the pool's sum | -37 | Not built |
| A better entropy coder | -15 to -30 | No: it would cost the peer more CPU time than it saves of the link |
| Nearest rounding of dense blocks, with a coarser quantum | About -55 | No: a block's small columns would be biased to zero |
| One more bit rounded off by the owner | -33, for twice the noise variance | No: a halved resolution saves 111 for four times |
| `gradient_resolution` of 8; of 4 | -111; -222 | An option, see [learning.md](learning.md) |

## The evaluation

`python -m benchmarks.numerics.muon --clipped --gather-s 0 10`: 355M on a quiet AVX2 machine. Commits d097e03a and 0605f293 alternated. Times are from the last chunk.

| Cores, gather | To the last weights, s: before | After | To the record, s: before | After |
|---|---|---|---|---|
| 8, 10 s | 8.1, 8.4, 7.4 | 0.8, 0.6, 0.6 | 8.7, 9.2, 7.8 | 1.4, 1.1, 1.1 |
| 4, 10 s | 14.7, 15.7, 14.0 | 5.7, 5.8, 5.2 | 15.2, 16.4, 14.5 | 6.2, 6.3, 5.7 |
| 8, none, a first step | 9.3, 9.6, 9.1 | 9.7, 9.2, 9.3 | 9.9, 10.0, 9.6 | 10.2, 9.5, 9.9 |

So the gain is all from the overlap. The preview needs 3.2 ms for each of 680 chunks, nearly half of it in BLAKE3: 0.7 s on its three threads, and 0.3 s on eight cores.
More threads would not help a real peer, whose deltas need over a second of its link.

The second commit also has the changes below, for real peers, where each GIL handoff can wait for a stolen vCPU. **The benchmark has no competing thread, and shows no gain from them.**

| Change | Effect, counted in the code |
|---|---|
| One kernel predicts and encodes into the version. A direction is read in place. Calls with small buffers keep the GIL | A Muon chunk's preview releases it 3 times instead of 13, and its application once instead of 5 times |
| Sums are copied without the GIL, or coded in place | Those copies had 9% of a real peer's GIL samples |
| Only idle direction threads are woken. Four delta threads instead of eight | Up to 1,000 fewer jobs a step |
| The newest directions come first | A backlog holds the last stages, whose weights the pool needs last |

### On real peers

I expected that to suffice. But four real peers still took 1.3 to 12 s from the gradient to the last delta, and 1.7 to 15 s to the record. The slower ones' pass threads used 17 to 20% of a core,
with four cores idle. That suggests about 2 ms for each wait for the GIL, beside the event thread and two TLS threads.

| Option | Finding |
|---|---|
| More threads | They would hide the waits, but not lower their number, which also slows the network threads |
| The evaluation in its own process | It would have to share the gradient's chunks and the versions |
| **Batches of kernel calls, with a native BLAKE3** | Most waits were for hashes, and the library has no call for several. Ours has 3.1 to 3.4 GB/s on AVX2, against its 3.2 to 4.1 |

| Waits for the GIL | Before | With batches |
|---|---|---|
| A chunk's preview, input check and delta | 3, 6, 3 | 1, 1, 2 |
| A direction | About 45 | 4 |
| The checks of a version and of the stored gradient | 680, 776 | 1, 1 |

Storing a gradient chunk still waits seven times.

The benchmark's second step on 10 cores, with a gather of 10 s. Commits 4363da88 and 8596e1d3 alternated. Each competing thread runs Python and releases the GIL every 0.1 ms,
which is harsher than a real peer. With exactly one of them, neither commit finished a step in 90 s.

| Competing threads | To the last weights, s: before | With batches | To the record, s: before | With batches |
|---|---|---|---|---|
| None | 1.7, 1.3, 1.0 | 0.9, 0.9, 0.8 | 2.2, 1.9, 1.5 | 1.5, 1.5, 1.6 |
| Three | 5.8, 5.4, 6.5 | 3.6, 3.4, 3.1 | 21.5, 20.2, 19.8 | 10.4, 7.0, 7.4 |

One real run has the batches, at 1819737c, but on AVX2 machines, where the directions cost three times as much. Three peers took 1.6 to 8 s from the gradient to the last delta,
and 0.5 to 1 s more to the record. The fourth took 7.5 to 13.5 s, and 1.2 to 4.3 s more. I did not find out why.

## Owners computing the directions

The same benchmark on four AVX2 cores took 56 to 58 CPU-seconds a step with 24 blocks, 30 to 33 with 12, and 18 to 19 with 6. So a block costs 2.15, of which about 0.2 are
the passes that every peer would keep. The owners' row is computed from that, for four labs. It was not built.

| Who computes | A peer's CPU-seconds | Into a peer, MB | Shortest step at 1 Gbit/s: 4 cores, 8 cores | At 200 Mbit/s |
|---|---|---|---|---|
| **Every peer** | 57 | 990 | 14 s, 8 s | 22 s |
| Owners | 22 | 1,440 | 11.5 s, 11.5 s | 40 s |

Owners would gain a fifth, only with four AVX2 cores, fast links and under 14 s of attempts. They lose everywhere else, and no voter would check the other owners' directions.

## The noise in `gradient_norm`

Numerics version 6 [lets the quantum follow the norm](bugs/larger-batch-inflates-gradient-norm.md). The noise itself cannot be subtracted: its variance depends on each shard's values, which the sums do not determine, and the loss chunk that could carry it leaves before the backward pass.
Subtracting the variance of uniform rounding would be right at a sixteenth of the usual norm, but give zero at a hundredth. The figure would also no longer explain a step's clipping.
