# Measuring from outside

## The problem

The product counts its own bytes and worker seconds, but a benchmark that trusted those counters would
miss TLS and TCP overhead, control messages, and any counter that is wrong.

## Hosts

On loopback, one counter holds everybody's traffic. So each peer gets a network namespace, even where no
link is shaped, and the figure is its interface's counter.

| Option | Verdict |
|---|---|
| A bridge and `ip netns add` | Rejected on paper. The ARP table's limit of 1,024 entries is machine-wide, and 200 workers with 30 neighbours each need 6,000. Named namespaces outlive a killed benchmark, and `ip netns exec` remounts /sys, which hides the cgroups |
| A router namespace, static neighbours, and namespaces held only by descriptors | Chosen. Two permanent entries a host, no setting of the machine changes, and nothing remains after SIGKILL |

## The measured window

The next step's weights leave a peer before the commit. A run that stopped at the last measured step would
lack that traffic and look better, so the mesh runs one step further than the window.

## Mistakes

- **CPU weight.** The first `pool` steps took 16.6 s on a machine with a load average above 100. All of a
  benchmark's processes were in one cgroup of default weight, which competes as a single process. The group
  now has the maximum weight. That is no substitute for a quiet machine: with it, and a load average of 100,
  `box` gave 14,200 tokens/s, since other processes still share each core's second hardware thread.
- **Polling.** The harness first asked the peer for its status every 20 ms, which is work for the
  peer's event loop. It now follows the log file.
- **Bytecode.** With `PYTHONDONTWRITEBYTECODE` set, every worker launch compiled the package again. The
  harness compiles it first, as an installation does.
- **Assuming the processor.** Six timed runs on a fresh machine all hit their 260 s limit, with no output because
  it was piped through `tail`. The machine was a Zen 3, where PyTorch's bf16 takes about 35 s for a sequence that
  takes 0.6 s on Zen 5. The other systems now use autocast only where `avx512_bf16` exists.

## How much single runs vary

`pool` and `full-size` were repeated on the same type of machine and with a few later commits.

| Run | First | Repeat |
|---|---|---|
| `pool`, 200 sequences, tokens/s fault-free and under `standard` | 15,210 and 9,874 | 14,030 and 9,340 |
| `pool`, 800 sequences | 12,750 and 12,740 | 13,730 and 12,470 |
| `full-size`, median step at 2 GB and 768 MiB | 18.4 and 21.8 s, over 3 steps | 19.4 and 22.0 s, over 10 |

With 24 workers, the seed decides much of a run. Seed 1 draws no lifetime between 22 and 201 s, so 10 steps at 2 GB had no
kill, where about 6 are expected. Seed 3 was chosen from three for its short lifetimes, to exercise kills at this size.
At 768 MiB its 12 kills came with 12.3 GB sent by a peer in a step, against 2.9 GB with seed 1. That was not investigated.
