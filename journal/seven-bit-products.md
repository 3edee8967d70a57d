# 7-bit products in the worker

## Problem

A shard of the recipe's 341M Llama took 7.6 to 9.5 CPU-seconds on Zen 4, of which the int8 tile had 64%, at 95% of a core's peak. So only less arithmetic could gain much.
The aim was 0.9 of the time of commit c352daf4 with all cores busy, on AVX-512 and on AVX2.

## Measuring

Four vCPUs of a shared Zen 4 at a load of 16 to 90, where whole shards of one build differ by 15%. Each vCPU had one process for each variant, and they took turns after each twentieth of a shard.
A ratio is the median of CPU times within such groups, with its range. Tile variants were loaded into one process, and alternated on a block's six largest products.

## Result

| Against c352daf4, each row with the earlier ones | `avx512bf16` | `avx2` |
|---|---|---|
| 7 bits in the backward products, with [Muon's tiles](int8-muon.md#time) | 0.947 (0.91 to 1.00) | 0.827 (0.78 to 0.84) |
| Also in the forward products | 0.914 (0.87 to 0.98); 0.976 at the highest load | 0.724 (0.69 to 0.75) |
| Winograd's form in five rows of eight | 0.912 (0.88 to 0.95) at that load | |
| **Groups of whole tiles, and the loop's counters in registers** | 0.890 (0.88 to 0.94) | |
| The same with 8 bits forward, as with `init_from` | 0.936 (0.91 to 0.95) | |
| **The final code, measured again:** 16 and 12 shards | 0.846 (0.83 to 0.91): 6.7 s against 7.8 | 0.737 (0.69 to 0.75): 16.4 s against 22.3 |
| The final code in numerics version 6, with c352daf4's bytes | 0.999 (0.98 to 1.03) | |

The gain was smaller whenever c352daf4 itself was slower, probably because another hardware thread then used the adders. Intel's AVX-512 keeps the 8-bit tile, and gains nothing.

## AMD's tile

Two of Zen's four vector ports multiply, and all four add. Winograd's form replaces two multiplications by one and two additions, so the multipliers idle for a third of the time.
With a share f of the rows in that form, a pair of words needs max((2 + f) / 4, (2 - f) / 2) slots, which is least at f = 2/3.

| A bare loop in L1, GOP/s | Plain | 4 rows of 8 | **5** | 6 | 8 |
|---|---|---|---|---|---|
| Mean under load; best | 388; 420 | 506; 562 | 530; 607 | 523; 608 | 488; 565 |

It costs one more vector in a panel, since the two forms have different initial sums. The order of the instructions made no difference. Mixing by depth gained under 2%, and tiles of 4 x 3 or 4 x 4 lost 12%.

| Change, by itself | Time of the products |
|---|---|
| **Groups of 64 columns.** 48 left a tile of one vector in every weight gradient | -2 to -3% |
| **An empty `asm` after the loop.** GCC had kept the epilogue's addresses in registers, and the counter on the stack | -1 to -1.5% |
| A loop of its own for 7 bits; unrolled twice | +14%; +5%. I did not find out why |
| Prefetches into L1; groups of 64 or 128 rows; blocks of 320 or 400 KiB | Within 1%, or -2% once |
| One scale for 1,024 terms | -1.5%. It would change Muon's bits too, and was not kept |

The products now run at 370 to 470 GOP/s with their packing, against 490 to 560 for the bare loop. The tile has 62% of a shard, attention's tiles 14% at their peak, packing 9%, Python 4% and fixed point 3%.

## Which products have 7 bits

I had planned only the backward ones, which does not reach 0.9. [convergence.md](convergence.md#7-bit-products) has the cost in tokens from scratch: about 1%, for 11 to 15% of the time.
A pretrained model is different. This is SmolLM2-135M's gradient against `"mixed"`, for 8 sequences of 512 tokens:

| 7 bits in | Nothing | Backward | And forward: head | Attention's output | `ffn_down` | `qkv` | `ffn_up` | All |
|---|---|---|---|---|---|---|---|---|
| Error | 11.8% | 14.0% | 14.7% | 16.2% | 17.0% | 17.8% | 21.1% | 27.7% |

No single layer is to blame, so a model with `init_from` keeps 8 bits in its whole forward pass. **A long run from scratch may become as sensitive, which nothing here tests.**
Its remedies are an amendment to `"mixed"`, or an export and a new run. A fourth precision, `"int7"`, would allow an amendment back to 8 bits. It was not built, since each table of precisions would need another entry.

## Not built

The times are of prototypes on eight busy cores.

| Option | Time | Reason |
|---|---|---|
| Weights packed once a version | 0.975, and 0.31 s a version on each host | The two orientations take 693 MB a version beside the bf16 weights, which deltas and the embedding need. Two versions [already fill](host-weights.md) the caps of a host's caches, so each host would need another process of 2 GB, and a second set of hashes |
| int8 scores and their gradient in attention | 0.991 | It would have to cost under 0.5% of the tokens, which no run here can resolve |
| The head's backward pass on a sample of the logits | 0.957 | It cost 3.7% of the tokens with a vocabulary of 512, and 0.3% in a run of 4M parameters. It needs a run with a large vocabulary, which the emulation has as `head_threshold` |
| A first quantum that is 64 times as coarse | 20 s once, at 200 Mbit/s | Its noise would stay in the second moments of rare tokens' rows |

## Threads

On free cores, waiting helpers take 7% of the CPU time of two threads, and 17% of four. Repeated packing adds 4 and 6%. I expected a shorter wait to pay, and `sched_yield` not to give a core to another session, which each launched worker has.
**Both guesses were wrong, so the wait is unchanged.** Each cell has a shard's CPU and wall seconds, as medians of three.

| An idle helper, of four threads on four vCPUs | Load 29 | Load 37 | Beside two busy loops | Two such processes, in their own sessions |
|---|---|---|---|---|
| **Yields for 1 ms** | 9.65, 2.44 | 10.99, 2.84 | 8.92, 4.36 | 9.20, 4.65 |
| Pauses for 200 us | 9.36, 2.43 | | | |
| Pauses for 50 us | 9.06, 2.51 | 10.13, 3.18 | 9.28, 4.91 | |
| Pauses for 5 us | 8.59, 2.53 | | | |
| Yields for 50 us | | 10.16, 3.24 | 8.93, 4.76 | 8.98, 4.76 |
| Yields for 1 ms, but sleeps at once for 10 ms after a preemption | | Within 2% of the first row | | 9.50, 4.98 |

A short wait saves 6 to 8% of the CPU time where nobody needs the core, and costs up to 14% of the wall time, probably because a halted vCPU wakes slowly. Where the cores are needed, no variant finishes sooner.
The wait is a symptom of the calling thread's serial work: Python, and the compaction and copy of each packed sum. Eight threads were not measured.
