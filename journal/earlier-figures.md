# Figures of earlier versions

**Superseded:** [docs/benchmarks.md](../docs/benchmarks.md) has the current figures.

That page had grown to span six commits, and mostly measured a pool that no longer exists. A scenario was either run
again or taken off it. These are the tables as they stood at commit 2ac79e4. Unless a section names a commit, it was measured
at 5307996 or earlier, whose pool sent whole weights to every worker. "The present" means 2ac79e4.

## box

30m and 112 sequences, on 4 peers with 7 one-core workers each. The first table has three alternating rounds of
4 steps on Zen 3. Each `standard` run had 3 slowdowns and at most one kill. The last one was stopped for lack of time.

| Commit | Fault-free, tokens/s | `standard`, tokens/s | Longest commit gap, s |
|---|---|---|---|
| b4e17e2 | 4,790 / 4,970 / 5,120 | 5,100 / 5,280 / 5,310 | 12.4 |
| 9628668 | 4,900 / 5,230 / 5,790 | 5,310 / 5,200 | 12.1 |

The comparison with other systems is from commit 5307996 or earlier, on Zen 5 with torch 2.13.0. They have 28 processes
with no CPU quota, bf16 autocast and 16-bit gradients. The first three rows are from three alternating rounds, of
10 steps, or 6 for DDP.

| | Tokens/s | Median step, s | Longest commit gap, s |
|---|---|---|---|
| burstmesh, fault-free | 21,940 / 23,390 / 23,620 | 2.3 to 2.6 | 3.8 |
| burstmesh, `standard` | 21,460 / 21,630 / 20,570 | 2.6 to 2.7 | 4.0 |
| DDP, compiled, fault-free | 17,660 / 17,730 / 17,400 | 3.3 | 3.6 |
| Commit 0352e61, fault-free, 3 steps | 4,960 / 4,810 / 4,810 | 11.6 to 12.0 | 13.0 |
| Commit 0352e61, `standard`, one run | 4,270 | 13.1 | 14.7 |
| DDP with torchrun, `standard` | Under 200: no step in 300 s | | Over 300 |
| torchft, `standard`, 300 s | At most 540 | 52 | 190 |
| hivemind, `standard`, 120 s | 6,690 | | |

That is 4.7 times commit 0352e61; the [journal](box-ablation.md) has each change's own gain.
The `standard` runs cost 2,740 to 2,850 worker GB-seconds and 50 GB of peer traffic per million tokens, and
started up in 10 to 12 s. Three more `standard` runs, an hour later, gave 19,760 to 20,980 tokens/s. The
runs of 0352e61 compared only their peers' checksums. The last three rows are single runs, and are not compiled,
so that they restart sooner. Without faults, those three reached 12,200, 10,200 and 5,700 to 8,100 tokens/s.

The roofline is 47,800 tokens/s: 0.30 s a shard at a busy vCPU's peak rate. The kernels take 0.39 s, and a whole
worker 0.50 s, which allows 1.6x DDP. The rest is lost to waiting for the slowest vCPU, and to the peers' update.

## pool

30m at context 1,024, on one peer with 200 workers of 1/8 core and 512 MiB. Links are shaped to
1 Gbit/s for the peer and 600 Mbit/s for each worker. `--sequences` is 128 by default. The `direct`
part runs only on request, and without faults, which favours it.

`transfer_cpu_fraction` is the CPU time of all threads but the compute thread, over the workers that
lived through the measured steps. `--baseline` takes the output of commit 5307996. `SCENARIO=outbound` runs the same pool under `standard` faults
twice: as it is, and with workers that accept no connections and `--aggregators` (4) processes of one
core and 10 Gbit/s, which get the same faults.

The table has three alternating rounds under `standard`, with seeds 1 to 3. `python -m benchmarks.timeline` prints what
limited each step of the latest run.

| Pool | Commit | Tokens/s | Slowest step, s | Peer in, MB a step | Out | Worker CPU s a shard | Transfers' share |
|---|---|---|---|---|---|---|---|
| Full size, Zen 3 | 5307996 | 2,670 / 2,640 / 2,740 | 51 / 51 / 49 | 50 | 61 to 67 | 6.0 to 6.1 | |
| | 6f03119 | 1,930 / 2,460 / 2,400 | 70 / 55 / 55 | 151 / 76 / 98 | 22 to 26 | 6.9 to 7.1 | 14 to 15% |
| A quarter, Zen 5 | 5307996 | 2,370 / 1,870 / 1,870 | 14 / 17 / 17 | 36 | 65 to 69 | 1.8 to 2.3 | |
| | 6f03119 | 1,770 / 1,590 / 1,550 | 23 / 23 / 22 | 67 to 73 | 29 to 36 | 2.3 to 2.9 | 45 to 48% |
| | 6f03119, one fault-free run | 1,970 | 17 | 42 | 17 | 2.3 | 41% |

The full-size runs have only two measured steps each (`--steps 2 --warmup-steps 1 --step-seconds 50`), with 5 to 14 kills
and about 20 slowdowns. The others are `--workers 48 --sequences 30 --steps 5 --step-seconds 12`, on 8 cores of a machine with
other, varying load. Workers peaked at 331 MiB. Their CPU quota is the bottleneck; the [journal](lone-workers.md) has the losses.

`outbound` has one complete run, at commit 9628668 with a quarter of the size and one aggregator, which no fault hit, and
without a reference run. It reached 2,480 tokens/s, with 48 MB in and 26 MB out. Its step 1 took 101 s, and 171 s in a second run.

Other settings have run only at commit 5307996, once each on Zen 5. With 128 sequences it gave 10,830 tokens/s without faults,
10,030 under `standard`, and 1,530 with `direct`. Under `standard`, 200 sequences gave 9,340 and 800 gave 12,470.
With `--worker-memory 250MiB`, which cannot hold the weights, a step took 18 to 21 s, and the peer sent 5.3 copies of the weights.

## uneven

30m and 72 sequences on three labs with 6 workers each, alone and with a fourth. Zen 5; three rounds
of 12 steps, each in another order.

| Fourth lab | Tokens/s | Median step, s | Start-up, s |
|---|---|---|---|
| None | 14,440 / 13,870 / 13,940 | 2.5 to 2.6 | 12 to 13 |
| Workers at a tenth of the speed | 13,810 / 14,220 / 14,180 | 2.5 to 2.6 | 18 to 19 |
| A link at a tenth of the rate | 14,450 / 12,990 / 14,580 | 2.5 to 2.7 | 16 to 34 |

## full-size

355m and 24 sequences, on 3 peers with 8 workers each, under `standard`. Commit 5307996 or earlier, on Zen 5; `ARGS="--steps 10"`,
with `--seed 1`, whose kill timers are long, and `--seed 3`, whose timers are short.

| Worker cap | Seed | Injected kills | Worker peak | Memory kills | Peer peak | Median, slowest step |
|---|---|---|---|---|---|---|
| 2 GB | 1 | 0 | 1,622 MiB | 0 | 6.9 GB | 19.4, 21.9 s |
| | 3 | 9 | 1,668 MiB | 0 | 6.9 GB | 25.1, 33.7 s |
| 768 MiB | 1 | 2 | 616 MiB | 0 | 7.0 GB | 22.0, 27.1 s |
| | 3 | 12 | 550 MiB | 0 | 7.0 GB | 27.9, 39.8 s |

## scale

1m and 128 sequences a peer, with 200 worker processes a peer, under `standard`. Zen 5; 20 steps, after 24 in
which the pools fill. CPU time includes the peers and every launch.

| Kill timers | Workers | Mean alive | CPU s a shard | Median step, s | Longest gap, s | Kills | Memory, GiB |
|---|---|---|---|---|---|---|---|
| From the measured fault-free step | 200 | 175 | 0.061 | 0.45 | 0.9 | 138 | 6.0 |
| | 3,200 | 3,136 | 0.066 | 4.2 | 6.8 | 2,026 | 104 |
| `--step-seconds 0.55`, twice | 200 | 184 | 0.047, 0.048 | 0.40, 0.37 | 0.7 | 67, 62 | 6.2 |
| `--step-seconds 1` | 800 | 777 | 0.058 | 1.0 | 1.6 | 285 | 26 |
| `--step-seconds 3.2` | 3,200 | 3,157 | 0.065 | 4.2 | 4.9 | 1,540 | 105 |

A launch costs as much as several shards, so the ratio depends on the kills. A step under faults is longer than
a fault-free one, and over 3% of the workers died in each step of the first two rows. The 800-worker run compared
only its peers' checksums.

## engine

CPU-seconds for one sequence on one core, alternating with the best compiled PyTorch. The native time
includes fixed point and checksums; PyTorch's is forward and backward only. Llama is 30 x 576 at context 1,024.

```sh
make bench SCENARIO=engine ARGS="--repeats 3 --torch-batches 1"
```

These are medians of three runs on a Zen 5 with more runnable threads than cores, where single runs differ by up to
1.5 times. Each cell has the seconds, the ratio to PyTorch and the share of that format's peak.

| Model | Instruction set | PyTorch | `"mixed"` (target 1.5) | `"int8"` (target 2) |
|---|---|---|---|---|
| 30m | `avx512bf16` | 0.834 | 0.547, 1.52, 60% | 0.381, 2.19, 44% |
| 355m | `avx512bf16` | 16.9 | 10.6, 1.59, 74% | 5.64, 2.99, 63% |
| Llama | `avx512bf16` | 6.39 | 3.87, 1.65, 87% | 3.74, **1.71**, 37% |

PyTorch's best run of 355m took 12.5 s, which gives 1.18 and 2.22. On a nearly idle Zen 5, `"mixed"` had 1.44 at 30m.

The other instruction sets (`--isas`) were timed under similar load at commit 598eda7, whose kernels are up to 8% slower.

| Model | Instruction set | PyTorch | `"mixed"` | `"int8"` |
|---|---|---|---|---|
| 30m | `avx512vnni` | 2.30 | 0.907, 2.54, 80% | 0.420, 5.48, 45% |
| 30m | `avx512` | 2.61 | 1.11, 2.34, 68% | 1.01, 2.58, 51% |
| 30m | `avx2` | 2.35 | 2.26, 1.04, 52% | 1.38, 1.70, 50% |
| 355m | `avx512vnni` | 49.2 | 17.4, 2.83, 79% | 7.35, 6.69, 46% |
| 355m | `avx2` | 53.9 | 43.8, 1.23, 62% | 23.1, 2.34, 68% |
| Llama | `avx512vnni` | 18.6 | 7.34, 2.54, 75% | 5.30, 3.51, 27% |
| Llama | `avx2` | 15.8 | 16.7, 0.94, 66% | 8.82, 1.79, 65% |

PyTorch's float32 is no faster with AVX-512 than with AVX2 on this CPU, so don't expect the `avx512` and
`avx512vnni` ratios on Intel CPUs.

The same command times 2, 4 and 8 threads against one, and fails unless their gradients are equal. Its eight
cores were shared with other jobs: eight threads got 3 to 5 of them. **The target, 6 times with eight threads at
355m on a quiet host, has not been shown.**

| Model | `"mixed"`: 2, 4 and 8 threads | `"int8"` |
|---|---|---|
| 30m | 1.8, 2.4, 2.5 | 1.3, 2.1, 2.2 |
| 355m | 1.5, 2.5, 3.0 | 1.6, 2.5, 2.8 |
| Llama | 1.8, 3.3, 3.2 | 1.6, 2.6, 3.1 |

With about seven cores, 355m reached 4.8 in `"mixed"` and 4.1 in `"int8"`, for 37% and 74% more CPU time
([journal](engine-threads.md)).

On an idle machine a worker is ready in 0.18 to 0.28 s, and idles at 45 MB.

## corpus

With a sparse 2 TB corpus of 10,000 files, a peer with a tiny model starts in 1.3 s, against 0.9 s
with 20 MB. Its peak memory is 79 MiB at step 10 and 81 MiB at step 300. Zen 5 with other load, one run.
From MinIO with 30 ms a request, one core reads 160 sequences (10.5 MB) in 0.6 to 1.0 s.

## hosts and target

`hosts` is 355m on one peer with 1 Gbit/s, and 15 hosts of 8 cores. Each host has a pilot with an aggregator and
13 or 14 workers of 2 GB. `target` is `--labs` such labs, with peers 100 ms apart. The compute roofline is the number
of hosts times the rate of `burstmesh reference` on all cores of one, in `"mixed"` also for int8. Kill timers assume a
fault-free step of `--step-seconds`, so that they run from step 1 on.

`uneven-hosts` is 500 sequences on four labs with 16, 6, 2 and 1 hosts of 8 workers. Their peers are 60 ms apart, at
1,000, 1,000, 500 and 500 Mbit/s. In addition to `standard`, 5% of its launches are slow for life.

| Run | Share of the roofline | Other targets |
|---|---|---|
| `hosts`, 128 sequences | 0.85 | No step after step 3 over 1.25x the median. With int8, 4x fault-free DDP |
| 200 or 480 sequences, or 120 workers | 0.8 | At most 1.5x the bytes into the peer for each sequence |
| 32 sequences | 0.45 | |
| `target` | 0.75; 1.02 with int8 | No step over 1.5x the median, with a peer killed |
| `uneven-hosts` | 0.7 | Step 1 within 2x the median |

Commit 8f1b8cc under `standard`, on Zen 5 virtual machines whose traffic went through tunnels. The hosts' rates were 596 to
885 tokens/s, with a mean of 731. Goodput, bytes and core shares leave out step 1.

| Run | Sequences | Tokens/s | Of the roofline | Step 1, s | Later steps, s | Useful, idle cores | Peer in, out; busiest host in, MB a step |
|---|---|---|---|---|---|---|---|
| `hosts`, three runs of 7 steps | 128 | 6,640 / 6,860 / 6,760 | 0.61 / 0.63 / 0.62 | 52 to 74 | 16.4 to 23.9 | 58%, 24% | 583, 201; 659 |
| Commit b4e17e2, two earlier runs on these hosts | 128 | 6,180 / 6,180 | 0.56 | | 18.6 to 24.6 | | |
| int8, 8 steps | 128 | 7,980 | 0.73 | 46 | 14.7 to 18.4 | 46%, 33% | 594, 202; 646 |
| 9 steps | 32 | 2,870 | 0.26 | 57 | 9.5 to 13.8 | 28%, 55% | 479, 203; 500 |
| 5 steps | 200 | 6,080 | 0.55 | 72 | 30.2 to 39.0 | 53%, 32% | 972, 210; 1,131 |
| 4 steps | 480 | 7,390 | 0.67 | 100 | 63.6 to 69.4 | 64%, 21% | 2,984, 246; 2,114 |
| `uneven-hosts`, 5 steps | 500 | 9,970 | 0.55, at the other hosts' mean rate | 104 | 59.5, falling to 44.6 | 49%, 38% | 3,162, 1,150; 1,870 |

Every step of the present commit with up to 200 sequences equals the reference. For 480 and 500 only step 1 was computed, and
equals it; the four peers agree on the rest. Workers peaked at 1,726 MiB. Peers peaked at 6,694 MiB with up to 200 sequences, and
at 8,254 MiB with 480. [The journal](core-scheduling.md) has each change's gain, and what fills a step.

These were measured with an earlier scheduler, at commits d186a44 to 68a9212, on hosts of 605 to 661 tokens/s:

| Run | Sequences | Tokens/s | Of the roofline | Step 1, s | Later steps, s |
|---|---|---|---|---|---|
| DDP in bf16, fault-free and uncapped, two processes a host | 120 | 2,830 | 0.29 | | 40.9, 45.8 |
| `target --labs 4`, 6 steps | 512 | 19,110 | 0.53 | 67 | 24.2 to 31.6 |
| The same, with a peer killed in step 4 | 512 | 15,370 | 0.42 | 64 | 31.7 to 38.6 |

## wan-local

A miniature of the [former scenario](separate-machines.md) `wan` on 6 cores of one machine: 16 peers, 15M parameters, and 50 workers of 0.15 cores, with no
delay, loss or worker faults. It prints each step's estimated link rates beside the true ones. Zen 5 with other
load; three runs of 16 steps.

| Links | Median step, s | Slowest step, s | Step 1, s |
|---|---|---|---|
| 50 to 200 Mbit/s | 4.75 / 4.59 / 4.14 | 6.3 / 5.6 / 4.8 | 24 to 34 |
| Equal | 3.48 / 3.37 / 3.35 | 5.3 / 5.5 / 4.1 | 11 to 14 |

## Fault runs

`python -m tests.soak.chaos DIR` ([fault testing](../docs/internals/fault-testing.md)) on 12 cores of Zen 5: 16 peers
committed 2,678 steps through 201 faults of peers and links and 1,870 worker kills, all equal to the
reference. In an 8/8 split of 30 s, one side learned the step in flight, and neither went further. A 9/7 split
committed 21 steps on the side of 9 only. The longest other gap between commits was 5.9 s. On five separate machines, [six power losses](power-loss.md)
lost no reported step.

## Predictions

[`burstmesh plan`](../docs/commands.md#planning-a-run) against measured median steps. The target is an error of at most 25%.

| Run | GFLOP/s | Predicted, s | Measured, s | Error |
|---|---|---|---|---|
| `box`, fault-free | 188, the default on Zen 5 | 2.78 | 2.33 to 2.59 | +7 to +19% |
| `box`, `standard` | 188 | 3.06 | 2.57 to 2.69 | +14 to +19% |
| `pool`, fault-free: 128, 200 and 800 sequences | 24, the default at 1/8 core | 11.5, 11.5, 57.0 | 12.1, 14.6, 60.1 | -5, -21, -5% |
| `pool`, `standard` | 24 | 12.6, 18.5, 62.7 | 12.9, 21.9, 65.1 | -2, -15, -4% |
| `full-size`, 2 GB and 768 MiB | 202 and 217, the defaults | 21.0, 25.9 | 19.4 to 25.1, 22.0 to 27.9 | +8 to -16%, +18 to -7% |
| `wan` | 235, its machines' median | 14.6 | 14.0 | +5% |
| `wan`, uneven labs | 232 | 16.5 | 30.0 | **-45%** |
| `wan-local`, uneven and equal links | Measured | | 3.35 to 4.75 | -17 to +7% |

`plan --simulate` runs the real protocol code on a miniature, under `standard`. Nothing in it was fitted.
The target is **a prediction, not a measurement**: 355m on 16 peers, 100 ms apart on 1 Gbit/s links, each
with 200 workers of 267 GFLOP/s, 2 GB and 600 Mbit/s.

| Run | Roofline, s | Simulated steps, s | Measured mean, s |
|---|---|---|---|
| `wan` | 8.97 | 13.6, 14.5, 14.2, 13.6 | 13.6 |
| The target, 512 sequences | 13.1 | 30.5, 30.1 | |
| The target, 2,048 sequences (about 62,000 tokens/s) | 17.1 | 34.9, 32.5 | |
| The target, 3,200 sequences (about 78,000 tokens/s) | 17.7 | 42.2, 41.4 | |

## The page at commit d2a33e13

Sections that name no commit were measured at 4b93719 or earlier. Their rooflines are in `"mixed"`, except with four labs.

### Four labs, as of d2a33e13

355m in int8 on four labs like those of `target`, under `standard`, on the same 64 Zen 5 machines. Each row is one run.
*Pipelined* is Muon with `gradient_delay = 1` from step 2.

| Between labs | Sequences | Run | Commit | Measured steps | Mean step, s | Tokens/s |
|---|---|---|---|---|---|---|
| 1 Gbit/s | 512 | Synchronous | 123f9b9 | 2 to 5 | 23.3 | 22,500 |
| | | Synchronous | 0c4f4ad0 | 2 to 5 | 21.2 | 24,800 |
| | | Pipelined | e5ce46ec | 4 to 11 | 23.6 | 22,200 |
| | | Pipelined | 1bbc5cd2 | 5 to 10 | 24.4 | 21,500 |
| | 1,024 | Pipelined | 1bbc5cd2 | 5 to 8 | 26.6 | 39,500 |
| 200 Mbit/s | 512 | Synchronous | 123f9b9 | 2 and 3 | 79.3 | 6,600 |
| | | Pipelined, `clip_norm = 100` | 0c4f4ad0 | 5 to 10 | 23.4 | 22,400 |

These early steps are clipped, which adds up to five bits a value. The last row is not, so it cannot be compared with the one above it.
The int8 roofline is 73,700 tokens/s, from the rate of 15 other hosts of the same kind. With [0.75 times the tokens](../docs/internals/accuracy.md#tokens-for-equal-loss),
as measured at 2.2M parameters, pipelined steps at 1 Gbit/s would reach an equal loss in about 0.8 of 123f9b9's time.

All peers have equal checksums at every step, and the synchronous ones equal 123f9b9's. Steps 1 to 3 of the two pipelined runs with 512 sequences at 1 Gbit/s equal
the reference, which computed no other step. [The journal](four-labs.md) has what fills a step.

### target, as of d2a33e13

355m and 2,048 sequences on 16 labs, 100 ms apart, each with a peer and 200 workers on 15 hosts. Commit 4b93719 under `standard`, on 256
Zen 5 machines of 8 cores whose traffic went through tunnels that use those cores. Each precision has one run of ten steps, with a peer
killed in step 6 and restarted 30 s later. Its lab computed nothing from then on.

| | `"mixed"` | int8 |
|---|---|---|
| Tokens/s | 79,450 | 82,380 |
| Share of the roofline of 174,000 | 0.46 | 0.47 |
| Step 1, s | 133 | 66 |
| Steps 2 and 3, s | 28.7, 26.8 | 32.0, 37.3 |
| Steps 4 to 10, s | 24.4 to 27.7 | 20.7 to 24.6 |
| Median step, and `plan`'s prediction with faults, s | 26.6, 26.6 | 23.4, 23.6 |
| Useful and idle core time | 42%, 46% | 29%, 59% |
| Mean bytes into and out of a peer, MB a step | 1,197, 972 | 1,204, 990 |
| Killed and slowed workers | 1,397, 1,895 | 1,418, 1,923 |
| Peak memory of a worker and of a peer, MiB | 1,684, 7,096 | 1,672, 6,553 |

All 16 peers have equal checksums at every step, and step 1 equals the reference; its later steps were not computed. The roofline uses
the mean rate of one lab's hosts, 725 tokens/s (593 to 836). Files were copied to them during a part of that measurement, so it may be
too low. [The journal](sixteen-labs.md) has what fills a step, and the logs. The predictions were made before the run:

```sh
burstmesh plan run.toml --peers 16 --workers 200 --hosts 15 --host-cores 8 --worker-memory 2GB \
    --worker-mbit 10000 --round-trip-ms 100 --gflops 207 --int8-gflops 303
```

That command now predicts 25.7 and 21.7 s. In six runs of `wan-local --quick` at 200 and 1,000 Mbit/s, `plan` was between 12% below
and 7% above the mean step.

### wan-local, as of d2a33e13

Four labs of one host with synchronous steps under `standard`, seeds 1 to 3, alternating, on Zen 3. Other tenants disturbed the first pair.
Both commits end with the same checksum.

| Mbit/s | Mean step of 123f9b9, s | Of 44a696bc | Ratio |
|---|---|---|---|
| 1,000 | 2.87 / 2.52 / 2.72 | 2.46 / 2.19 / 2.13 | 1.16 / 1.15 / 1.27 |
| 200 | 7.58 / 4.45 / 4.75 | 3.48 / 3.43 / 4.01 | 2.17 / 1.30 / 1.18 |

Commit 44a696bc had one plan a step and dropped no lab. Its estimates were within 15% in five runs, and within 26% in the sixth. `plan` was between 2% below and 26% above the mean step.
With Muon and equal peers, the delay gains 1.3x at 200 Mbit/s, and 0.95x at 1,000.
[The journal](wan-local.md#rooflines-and-the-result) has what limits a step.

```sh
make bench SCENARIO=wan-local ARGS="--baseline-python OTHER/.venv/bin/python --seed 1 --quick --steps 8 \
    --context-length 512 --attempt-seconds 1.3 --core-speed 0.6"
```

### hosts, as of d2a33e13

One of those labs alone, with 128 sequences, at the same commit. Every step equals the reference.

| Precision | Steps | Tokens/s | Of the roofline | Step 1, s | Later steps, s | Useful, idle cores | Peer in, out, MB a step |
|---|---|---|---|---|---|---|---|
| `"mixed"`, one run | 5 | 7,960 | 0.73 | 41 | 15.3 to 18.0 | 64%, 19% | 581, 193 |
| int8, three runs | 6 | 9,680 / 9,240 / 9,480 | 0.89 / 0.85 / 0.87 | 39 to 44 | 11.4 to 15.9 | 52%, 32% | 560, 199 |

Fault-free, uncapped DDP in bf16 reached 2,830 tokens/s in one run on hosts that were about 13% slower.

With running totals, one local host of 8 cores sent its peer 427 MB a step for 32 sequences from step 3 on, instead of 1,584. It spent 0.58 CPU-seconds a shard outside its attempts,
instead of 0.78. That is [one run each](running-totals.md), in int8 with `gradient_resolution = 4`, on a loaded Zen 5.

### pool and outbound, as of d2a33e13

Zen 3 under `standard`, with `--steps 2 --warmup-steps 1 --step-seconds 50`. `pool` has three alternating rounds, with seeds 1 to 3.
The runs of commit cae94c8 equal the reference; those of 5307996 were not compared with it.

| Run | Tokens/s | Slowest step, s | Peer in, MB a step | Out | Worker CPU s a shard |
|---|---|---|---|---|---|
| `pool`, commit 5307996 | 2,660 / 2,600 / 2,710 | 51 / 51 / 49 | 50 | 62 to 68 | 6.1 to 6.2 |
| `pool`, commit cae94c8 | 2,190 / 2,210 / 2,470 | 65 / 66 / 56 | 112 / 59 / 57 | 15 to 18 | 6.6 to 6.8 |
| `outbound`, commit cae94c8, seed 3 | 2,730 | 48 | 57 | 19 | 6.2 |

The peer received 0.94, 0.49 and 0.48 fp32 gradients (target 0.5). Transfers took 14% of the workers' CPU time, and 39 to 47% in a
smaller pool on Zen 5 (target 25%).

From commit 31e0be0 on, only `--workers 50 --sequences 32 --steps 7 --step-seconds 13` has run, at the same time as 5307996 on a loaded Zen 5, without the reference.
Seeds 1 to 3 gave 2,800 / 2,250 / 2,350 tokens/s against 3,180 / 2,930 / 2,830. [Deltas, hashes and throttled relays](lone-workers.md#after-canaries) are the loss.

### box, as of d2a33e13

30m on a quiet Zen 3, without faults, in three alternating rounds of `--steps 3 --warmup-steps 1`. DDP computes in fp32, since this CPU
has no bf16 instructions. The runs of commit 4b93719 equal the reference; those of b4e17e2 were not compared with it.

| | Tokens/s | Median / DDP |
|---|---|---|
| Commit b4e17e2, `"mixed"` | 4,800 / 4,700 / 4,950 | 0.80 |
| Commit 4b93719, `"mixed"` | 4,980 / 5,000 / 4,920 | 0.82 |
| Commit 4b93719, int8 | 10,150 / 9,950 / 10,020 | 1.66 |
| DDP, compiled, 28 processes | 5,490 / 6,040 / 6,050 | |

Commit 31e0be0 ran with `--precision int8 --steps 10 --warmup-steps 3` on another 32-core EPYC without bf16 instructions, alternating with DDP, and without the reference. It had
8,870 / 8,560 / 9,510 tokens/s, and DDP 5,460 / 5,470 / 5,770: 1.62x.

### full-size, as of d2a33e13

One run at commit 4b93719 with `--steps 3 --seed 3`, on a Zen 5 beside other load. Both parts equal the reference.

| Worker cap | Kills | Worker peak, MiB | Peer peak, MiB | Steps, s |
|---|---|---|---|---|
| 2 GB | 4 | 1,665 | 6,226 | 12.5 to 19.4 |
| 768 MiB | 5 | 586 | 6,006 | 26.9 to 31.8 |

### Fault runs, as of d2a33e13

The six workloads of [the independent check](../docs/internals/fault-testing.md#the-independent-check) ran at commit 4b93719, with small models on ten
shared cores. They committed 1,471 steps through 482 faults, with no violation.

### Since these measurements, as of d2a33e13

| Measurement | Result |
|---|---|
| Fault-free `box` at 8943164, whose pools did not stream their sums, in three alternating rounds of `--steps 4 --warmup-steps 1` on a quiet 32-core EPYC | 0.94, 0.93 and 1.02 times the tokens a second of commit ce3ffbc |
| With canaries and the verifier: one peer with three local workers on a loaded machine, 4 layers of width 128 and 32 shards, alternating | 34,771, 39,922 and 40,595 tokens/s. Commit 123f9b9 had 38,751, 35,189 and 40,919 |
| The same peer with 355M parameters and 3 shards: peak resident memory | 7.8 GB, and 0.8 GB more for its verifier. Together they exceed the 8 GB of `full-size` |

## A worker's start

`engine --models 30m`, three alternating runs of two starts on a quiet AVX2 machine: commit 123f9b9 was ready in 0.22 to 0.34 s with 50 to 52 MB, and 8cf295c9 in 0.44 to 0.64 s with 82 to 87 MB.
The imports differ by 2 MB. The canary that a worker computes at its start is the likely cause, and was not timed by itself.
