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
