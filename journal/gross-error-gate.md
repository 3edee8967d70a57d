# One gate for gross errors replaces holds

## The problem

At c352daf4 each pool tested its own terms for outliers, and a [hold](holds.md) kept the leader from proposing until the pool had finished. That promised that a doubted
sum never commits, which [cannot be kept](bugs/majority-misses-retraction.md). The attempt had two costs:

- **Wrong steps at every seam.** The test needed a whole task of one attempt, and a recent median in that pool. So outliers committed if a worker was killed in mid-stream,
  if a lab was late, or if it had been idle. Each fix added a reference or a flag.
- **Stalls.** An interrupted stream started a new epoch, and so did each restart of a lab that had sent sums. A lab that restarted once a step stopped the others.
  A long answer among short ones was an outlier, and made its step wait for the verifier.

## Options

| Option | Outcome |
|---|---|
| Keep holds, and fix the seams | Not built. Holds and withdrawals touched 14 files, and the stalls follow from the promise |
| Test only the finished gradient's norm | Not built. One shard of 2,048 must be 700 times too large before the norm of uncorrelated shards grows 16-fold |
| Send every shard's norm to the leader | Not built. 2,048 shards x 680 chunks are 5.6 MB a step at every peer, since any can lead next |
| **A summary that merges like the sum** | Chosen: a weight, a sum of logarithms and the three largest tasks, in about 120 bytes a chunk. It arrives with the chunk, so it needs nothing from a lab that has died |

A median cannot be merged, so the reference is a geometric mean. The entries are tasks and not shards, because a worker adds a task's shards before it computes a checksum.

## The factor of 16

`python -m benchmarks.numerics.shard_norms RUN.toml` prints each step's largest shard over its chunk's mean. The figures below come from the same norms, recorded once
and evaluated under each rule. One run each, on text of three Debian packages. The chats were generated from FOLDOC's entries: 20% definitions, 40% terms, and 40% "yes".

| Run | Steps x shards | Unscaled, unweighted | Over the root of the targets | **And weighted by the targets** |
|---|---|---|---|---|
| Llama of 6 x 256 from scratch; Muon, int8 | 187 x 32 | 7.9; 0 | 7.9; 0 | 7.9; 0 |
| GPT-2 (124M), pretrained, on text | 8 x 32 | 3.7; 0 | 3.7; 0 | 3.7; 0 |
| GPT-2 of 8 x 128 from scratch; random words, answers of 1 or 400 | 60 x 64 | 141; 60 | 11.8; 0 | 3.1; 0 |
| GPT-2 (124M), pretrained, on chats with 1 to 253 targets | 30 x 32 | 35,690; 30 | 5,792; 26 | 7.1; 0 |

Each cell has the largest ratio of any chunk or loss, and the number of steps above 16.

**Wrong guess:** that the root of the targets suffices. It does for a model that has learned nothing. A pretrained one learns "yes" within five steps, those
shards' norms fall by orders of magnitude, and they pull a geometric mean down with them. The weights make the mean that of a typical target.

| Other rule, weighted | Largest ratio on the two kinds of chats | Why not |
|---|---|---|
| Divide by the targets | 40 and 51 | One hard token is an outlier |
| No scaling | 1.5 and 4.4 | The best here. But a batch without a long answer has a far lower mean, and the next long one exceeds it. Not measured |

Not measured: the recipe's size. Its step has 2,048 shards, a third of the first run's total, so a ratio above 8 will occur, and one above 16 may.
Restricted to the shards with at most 10 targets, the last run had a real outlier in 17 of its first 22 steps. A fine-tune with only such answers waits for a repetition in most steps,
as it did for the verifier. A limit that follows confirmed outliers would end that, but would let an equally large error pass after every real spike.

## Earlier steps

If one host computes most shards, it sets the mean. The previous step's mean shows a sudden error, but follows one that grows by half in each step.
So each chunk's reference is the lowest mean since the latest step that exceeded it. That needs no message: a committed step has passed the gate, so every peer knows that its outliers are real.
It caused one repetition in the first run's 187 steps, and none in the others.

Without earlier means, the leader has the largest task repeated. That costs step 1 one task's time, as the verifier's audit did. It also makes every simulated run use the repetition's messages.

## Who waits

Followers evaluate a complete gradient without waiting for the gate, so their pools go on to the next step. Only the lab that repeats returns, and the leader asks its own pool first,
which has not moved yet. Letting every peer apply the gate to its own summaries would save that return, but a restarted peer has other references, so the return is needed anyway.

## Whom a mismatch blames

Quarantining both sides would let one faulty host disable a healthy lab of one host. So a side with under half the other's norm is spared. A repeater that computes zeros would then
have one healthy host after another quarantined, so a second mismatch in a step spares nobody.

**Found by the simulator.** The first notice named only the shards. A paused worker's task was resumed on both other hosts, and all three were quarantined. It now names the chunk.
And a host could confirm the first chunks of its own resumed task, because the repetition avoided only one of the producers.

## What it gains

Three modelled labs of `tests/support/lab_model.py`, of which one restarts once in each normal step's time and must recover. Steps committed in 12 such times, by the lab that restarts:

| | First lab | Second | Third |
|---|---|---|---|
| c352daf4 | 3 | 1 | 0 |
| Without withdrawals | 8 | 6 | 2 |
| And any link's chunks count as a delivery's progress | 9 | 8 | 8 |

**Wrong guess:** that withdrawals were the only cause. The two other labs each had two assignments on a saturated link, and the leader excluded that link as stalled.

Two labs of four throttled hosts on real processes, with chats whose answers have 400 words (20%) or one, against a control with equal answers. Seconds a step, over 8 steps:

| | Equal answers | Unequal answers | Speed over the control's |
|---|---|---|---|
| c352daf4, one run | 3.57 | 6.55 | 0.55 |
| The gate, three runs | 3.94, 4.72, 3.73 | 3.73, 3.52, 3.35 | 1.06, 1.34, 1.12 |

All ran on three cores of a loaded machine, and a test shared them during the second control. Unequal answers have fewer targets on average, and took 4 to 8% less CPU time.

## What it gives up

A slight error in the first chunks of a late lab now commits, where a new epoch used to replace them. With a wrong constant in GELU's derivative and a worker paused after
its first block, a step committed with a gradient norm of 2.777 instead of 2.759. The same worker's next whole task was 770 times too large in one chunk, and the gate stopped it.
Such a term is like any other slight error that no sample has met.

On real processes, the gate stopped a loss of 26 times the others', one wrong shard in a task of 48, the first chunks of a killed worker, and the first task of a lab that had been idle for 150 steps.
