# The baseline, and where `box` stands against it

The baseline is commit 0352e61dbe392760234550f4e769cfa19fabdcaf: the torch engine, fixed point and the
codec in NumPy, and direct fan-in. It was measured with two later fixes to the harness (log polling and CPU weight,
see benchmark-harness.md), on 32 Zen 5 vCPUs, alternating with commit 6534b38 and with DDP.

| `box` | 0352e61 | 6534b38 | Gain |
|---|---|---|---|
| Fault-free tokens/s | 4,960 / 4,810 / 4,809 (3 steps) | 21,550 / 22,220 / 20,070 (14 steps) | 4.4x |
| `standard` tokens/s | 4,267 (3 steps, 2 slowdowns, no kill) | 20,900 / 19,420 / 17,530 | 4.5x |
| Worker CPU-seconds a shard | 2.28 to 2.41 | 0.49 to 0.53 | |
| Peer CPU-seconds a shard | 0.27 | 0.056 | |
| MB into a peer each step | 440 (steps 2 to 4) | 238 (steps 3 to 16) | |
| Worker GB-seconds per million tokens | 12,100 to 12,500 | 2,700 to 3,000 | |
| First commit | 22.7 s | 7 s | |

The baseline was 0.28x DDP. Most of its time was not the model: NumPy's fixed point and packing cost 1.3 to
1.6 s a shard (numerics-kernels.md), and PyTorch about 0.6 (native-kernels.md). Those two entries have each change's
own gain on one core. They were not run separately in `box`.

## Why 2x DDP is missed

**Superseded** by [box-ablation.md](box-ablation.md#what-is-left), and the leader's rounds by [lab-rates.md](lab-rates.md).

DDP's step is 3.3 s, so the target is 1.65 s. Four shards cost a worker 2.0 CPU-seconds when all vCPUs are busy,
against 1.36 alone. The target was out of reach before any scheduling. The timeline of a 2.7 s step shows the rest:

- Equal tasks ended between 1.8 and 2.6 s after the step began, and the step waits for the last.
- From the last attempt to the complete gradient took 0.01 to 0.07 s, and 0.12 s more to the end of the optimizer.
- The leader gave one pool 33 shards and others 26. Its 10% margin let a pool that measured slightly faster take
  a fifth round, although four rounds fitted everywhere. The margin no longer adds a round. Rounds 2 and 3 above include
  that fix, and its gain is inside the noise between rounds.

Not tried: smaller tasks at the end of a step, which would even out the workers but add a gradient upload each.

## A result that is not explained

On a Zen 3 machine whose host was contended (741 s of vCPU wait in 151 s), nine fault-free steps did not finish in
150 s, where 1.26 s a shard predicts about 60. An earlier five-step run did not finish in 50 s, which included tokenizing
the corpus. Neither left a log. `box` has no AVX2-only figure for that reason.
