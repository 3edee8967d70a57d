# What is left in an attempt

## Problem

The attempts are most of a step: 10.2 to 11.5 CPU-seconds at 355m in `mixed`, and 7.1 to 7.7 in int8. Eight threads gave
4.8 times one. The aim was to cut the largest gaps to the roofline without changing a bit. **The gain is 1 to 4%.**

## Measuring

A 32-vCPU Zen 5 at a load average of 35 to 140. Whole attempts of one build differed by 25%, and builds that alternated from
stage to stage by 4%. So builds were loaded into one process and alternated from call to call, for 4 to 24 rounds. A figure is
the sum over calls of the mean of each call's fastest three quarters, and repeats within about 1%. "3 blocks" is 355m with
3 blocks and a vocabulary of 6,144. The peak is a loop of independent multiply-adds, timed after each stage.

## Profile

CPU milliseconds of a whole attempt, after the changes below:

| | 355m, `mixed` | 355m, int8 | Llama, int8 | Limit |
|---|---|---|---|---|
| Weight products | 6,498 | 3,709 | 1,508 | The next row |
| The same operations at the peak | 6,217 | 2,885 | 1,123 | |
| Attention | 747 | 753 | 540 | About 530 at 355m. Its tiles run at the peak |
| Python, and the copy of each sum | 260 | 233 | 153 | 0.15 ms a chunk with cold caches, and no hot spot |
| Fixed point and checksums | 159 | 159 | 65 | About 140 vector instructions a block |
| Norms, biases, activations, softmax | 122 | 127 | 128 | Reading from DRAM |

So `mixed` runs at 87% of the peak, and only an arithmetic with other bits could gain much. At 2 GB a task of one shard
recomputes nothing. In `burstmesh local`, page faults took 2 to 3% of the compute threads around step 3, and under 400
faults a worker remained in steps 4 and 5.

int8 with parts left out, and thus wrong results, for 3 blocks:

| Unchanged | No packing | And the shared operand in L1 | And the outputs in L2 |
|---|---|---|---|
| 741 | 654 | 649 | 635 |

Packing is the gap, and the tile is not. A cache line of an operand takes 6.5 ns to rotate and round, and 8 to 10 ns to
stage, against 2 to 3 if it is in L2. The weights are 44% of those lines.

## Kept

| Change | By itself, in ms for 3 blocks |
|---|---|
| `ffn_down`'s inputs stay packed. Its last chunk holds the vectors and is emitted last, which packed 4M values again | Its weight gradients: 59.6 to 53.7 in int8, from separate runs. It takes 2 MiB, and the smallest cap of 355m is unchanged |
| The checksum extends each block to 16 planes, and shifts its lanes once at the end | 12.6 to 5.9; 8.9 to 5.1 under less load. Whoever verifies a sum runs the same kernel |
| int8's rotation prefetches the next piece to be staged | 16.8 to 15.5 ns a line; all kernels 758 to 754 |
| A lone thread packs each group of activations just before its first use, after the tile has prefetched it | int8 672 to 668; `mixed` 1,028 to 1,020; Llama with 4 blocks 338 to 333 |
| Norms, SwiGLU and the softmax prefetch later rows | 17.1 to 14.1; Llama 26.4 to 17.7 |
| Backward attention prefetches the outputs that it reads and the gradients that it writes | 71.1 to 67.6 |
| Idle helpers yield for 1 ms instead of 0.2, which the Python code between kernels often exceeds | Eight threads, wall time: int8 142.0 to 140.2; `mixed` 189.6 to 182.4 |

| All kernels, without the first change | Before | After |
|---|---|---|
| 355m, int8 | 4,832 | 4,748 |
| 355m, `mixed` | 7,556 | 7,526 |
| Llama, int8 | 2,301 | 2,241 |
| 3 blocks, int8, `avx2` | 2,810 | 2,795 |
| 3 blocks, eight threads, wall time: int8 | 161.5 | 148.4 |
| The same in `mixed` | 192.2 | 185.8 |

Three alternating rounds of whole attempts could not resolve that: 5.81, 6.30 and 5.38 s before against 5.91, 6.02 and 5.27
in int8, and 9.88, 9.86 and 9.13 against 9.55, 9.68 and 7.90 in `mixed`.

## Not kept

| Idea | Result |
|---|---|
| The tile prefetches the shared operand by a running address, without a list | 689 against 688. Building the list is 1.3% of the profile, but the tile then lacks a register |
| Prefetches into L1 | 763 against 758 |
| The next block is prefetched only in the last eighth of a block of 100 KiB, so that it stays in L2 | Staging 7.5 to 6.2 ns a line, but all kernels 671 against 672 |
| Staging 32 columns instead of 96 | 759 against 754 |
| A rotation with a quarter fewer instructions: `VDPBF16PS` as its first stage, `VRANGEPS`, masked byte shuffles | **Slower:** 683 against 672 |
| Fixed point rounds eight blocks and then packs them, for shorter dependency chains | 19.8 against 20.6, which is 0.1% |
| Threads steal at the borders of blocks, to pack fewer | 145.5 against 142.0 |
| Threads leave the last quarter or half of a block unstolen | 147, and 169 with the row above. The threads' speeds differ more than I had guessed |
| With eight threads, blocks of 64 or 128 lanes instead of 96 | 144 and 152 against 149, all with the two rows above |
| The checksum on the calling thread alone | 5.1 against 2.5 |

## Threads

Of 210 ms on eight threads in `mixed`, the products take 146, Python 24, backward attention 15 and fixed point 9. The products alone
gain only 5.6 times on this machine, so no cut of the serial parts would have reached 6 here. Two changes remain, and neither was built:

- Python could emit one chunk while the helpers compute the next. That needs a second gradient buffer and kernels that return early.
- Backward attention could have one item for each head instead of each KV group, which would help Llama. Each head's terms of the keys'
  and values' gradients are whole chains, so they could be stored and added in order. [engine-threads.md](engine-threads.md) is wrong
  that this must compute the scores twice.
