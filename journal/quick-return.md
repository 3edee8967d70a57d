# A killed peer's lab returns quickly

At 123f9b9 a killed peer's lab was out for five steps at 355M on real hosts: the peer restored for 36 s, its workers had exited, and each host
needed all weights again. All figures below are from one 32-core machine with a load of 36 to 120, and a warm page cache.

## The peer's start

A lone member at 355M, with a snapshot and 8 later gradients. Seconds from the process's start until it serves.

| Start | AdamW, alternating | CPU-seconds | Muon with a delay | CPU-seconds |
|---|---|---|---|---|
| 123f9b9 | 12.3, 10.0, 9.9 | 19 | | |
| Replay on 8 threads, and the move into tmpfs | 13.1, 11.6, 11.8 | 18 to 23 | 80.5, 57.3 | 194 |
| From tmpfs | 7.6, 4.9, 4.9 | 11 | 10.9, 6.4 | 12 |

The roofline of the last row is one hash of the state, 0.3 s, plus Python's start. Another 2.7 s read and hash the snapshot and the gradients. That stays,
since a voter must know that its disk can reproduce its state. **With AdamW, a start without the files has become slower:** the threads gain
less than the 2.5 s that the move takes, of which 2.0 s are `posix_fallocate`. Loading the snapshot straight into the files would save the copy.
The move also holds one array twice. The passes over the state lose their huge pages; that cost is unmeasured.

| Option | Verdict |
|---|---|
| Only a parallel replay | The first guess. Muon still needs a minute |
| A snapshot in every step | 4.3 GB of writes a step |
| A mapped file in the data directory | It cannot leak, but the kernel would write it back all the time |
| A copy in tmpfs | Never torn, but twice the memory |
| An anonymous file that a child process holds | It cannot leak, but systemd and Kubernetes kill that child with the peer |
| **The state's own memory in tmpfs** | Chosen. A kill during the update tears it, and the start then replays. So does one after SIGTERM, which deletes the files |

### The initial weights

A start before the first snapshot generated the initial weights again, only to compare their hash with the stored one. At 350M with Muon, the delay and five stored gradients,
alternating, on 8 cores at a load of about 60:

| Seconds until the peer serves | Before | After |
|---|---|---|
| A killed peer, from tmpfs | 14.8, 18.0, 15.7 | 5.4, 5.2, 5.6 |
| A fresh peer | 15.4, 14.5, 13.1 | 5.8, 5.7, 5.7 |

| Change | Its own gain, from one sampled start each |
|---|---|
| Use the stored hash once the log has a step | 11.2 s of a restart |
| Generate 2^18 values at once instead of 2^14. Four threads had been slower than one: 1.8 s against 0.8 for 134M values, and now 0.3 | 8.4 s to 2.4 |
| `MADV_POPULATE_WRITE` on 8 threads instead of `posix_fallocate` and later page faults | 1.2 s to 0.34 for each 1.4 GB |

I expected `posix_fallocate` to dominate, but here it took 0.9 s. On the real labs' machines a fresh peer did spend about 3 s for each GB on one core in the kernel; the threads' gain there is unmeasured.
A kill during the update still costs a replay. An undo copy of each chunk would avoid that, but adds 3 GB of writes to every step, so it is not built.

## The workers

Resetting a worker's state machine would have to free every buffer, and to keep old ids from the new peer. `exec` does both, and keeps one descriptor.
The restarted peer first publishes the weights of its restored state. The workers usually hold those, and adopt each chunk by its digest.
Later steps are ordinary deltas. A pool without shards used to stop fetching weights after one step, and so lost its bases.

`python -m benchmarks.peer_restart`: three labs with one pilot worker each, 51M parameters, 18 shards, an outage of one step, alternating.

| | 123f9b9 | Now |
|---|---|---|
| Seconds until the peer serves | 3.8, 3.5, 4.7 | 2.3, 3.9, 2.8 |
| MB of weights until the lab's first step commits | 136, 162, 120 | 49, 60, 49 |
| Steps that commit between the restart and that one | 1, 1, 1 | 1, 1, 1 |

So this size does not reproduce the five lost steps, and shows no gain in steps. In `wan-local --quick --parts restart` both versions missed two steps (one run each).
The lab then had a full share, and at 123f9b9 only a probe. A mesh at 355M was not measured.

Step 1 needed no change in the pool: workers already touch their arenas, pass a canary and fetch the weights before the first plan. In `wan-local` its 12 s
were about 5 s of process starts, the planner's wait for the pools, and one attempt.

## Seven steps in 73 s

A run with one peer under random faults committed that few. The fault driver had stopped the peer for 47 s and paused it for 4 s. Two starts on a loaded machine took 18 s,
and a lone member listens for 2 s before it leads. Its steps took 0.2 s. Nothing had stalled.
