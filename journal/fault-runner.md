# Faults on real processes

## The problem

The simulator runs the protocol code, but not the sockets, threads, signals and files around it. The
fault runner covers those. It should need no root, and its checker must not trust the peers' word
for anything that a client could not see.

## Choices

| Question | Options | Choice |
|---|---|---|
| Cutting links | Network namespaces; proxies | Proxies. Namespaces need root, and dropping packets in one direction also stops the other, since acknowledgements are lost. A proxy gives a peer that can send but not hear. |
| Reaching the proxies | Proxy addresses in members.toml; a wrapper that redirects `connect` | The wrapper. The directories stay those of an ordinary mesh. |
| Kill points | A hook in the peer; the wrapper | The wrapper intercepts the events that the timeline records anyway, so the product has no test code. |
| A fault's length | Seconds; steps | Both. With `duration_steps`, progress under the fault is required, and no test depends on the machine's speed. |
| A run's length | A fixed count; `steps_after_faults` | A count long enough for a fast machine is far too long for a loaded one. |
| When slow workers are redrawn | From the peer's log; from a line that each worker prints | The line. The log is a commit late, and does not exist on a pilot's host. |
| The fault-free step time | A separate run; the median of steps without an injected fault | The median, unless it is given. A mean over all steps would make faults rarer the more they hurt. |
| Clock jumps | libfaketime; patching `time.time` | libfaketime first, since it also moves OpenSSL's clock, and a mesh did survive jumps of a year under it. But with 0.9.10, `time.sleep` failed with EINVAL and crashed a stopping peer, and short jumps were missed. So the wrapper patches `time.time`. |
| A full disk | A small tmpfs; `RLIMIT_FSIZE` | The rlimit, which needs no mount. Checked once against real tmpfs mounts filled on two of three peers: the mesh stalled, said why, resumed unaided and equalled the reference at step 400. |

## What it found

1. **A pool without workers kept getting shards.** With 5 peers of one worker under `standard`,
   many steps took 2.3 s instead of 0.07 s, because only the hedge rescued them: 116 steps in 150 s.
   After the planner's fix, 200 steps and their checks took 35 s. The default engine changed in
   between too, which shortened launches, so that is not the fix's own gain.
2. **Restarted peers never caught up.** Among 16, three stayed 22 to 27 steps behind, one of them
   still recovering 170 steps after its restart: replaying a step took as long as a live one.
   libfaketime was loaded in that run and probably slowed it. With prefetching and earlier
   snapshots, and still under libfaketime, the same schedule went on past that fault.
3. **Signals during start-up and shutdown.** A background job ignored SIGINT until its event loop
   ran. A signal inside an import that calls `exec` turned exit status 0 into death by SIGINT. A
   second signal printed a traceback.

## Long runs

All on a shared machine with a load average of 70 to 300, so the gaps are upper bounds.

| Run | Steps | Scheduled faults | Workers killed | 8/8 split, 30 s | 9/7 split | Longest other gap | P1 to P5 and `verify` |
|---|---|---|---|---|---|---|---|
| `tests.soak.chaos`, 16 peers x 2, first | 2,126 | 198 of peers and links, 4 of pools | 1,594 | 0 and 0 steps | 20 and 0 | 13.8 s | Kept |
| The same, second | 2,534 | 201 and 5 | 2,124 | 0 and 0 | 20 and 0 | 12.1 s | Kept |
| The same, third, at 89d1007, on 12 cores with less load | 2,745 | 201 and 5 | 2,147 | 0 and 0 | 21 and 0 | 7.0 s | Kept, and every other check too |
| The same, fourth, at ce98cd4, on 12 cores with less load | 2,678 | 201 and 5 | 1,870 | 0 and 1, the step in flight | 21 and 0 | 5.9 s | Kept |
| 3 peers x 20, relayed, seed 2 | 345 | 47 and 54 | 456 | | | 10.7 s | Kept |

The second run's 201 were 93 kills, 35 cuts, 22 clock jumps, 21 pauses, 18 full disks and 12 splits.
In the relayed run, one reading of the counters showed 125 reducers replaced and 145 attempts resumed.

The first two runs of 16 failed the extra check that no worker ends with an error, and both times the
testbed was at fault:

- In the first, one worker ended with an error 0.15 s after its peer's SIGKILL began, before it was
  ready. The check now accepts a failure to connect during a kill, and nothing else. The second run
  showed four such cases, with their messages.
- In the second, a peer that had just restarted reset its workers' connections for as long as its
  disk was "full". An `RLIMIT_FSIZE` of 0 also blocks the memory file from which TLS loads the key,
  which a real full disk does not. The limit is now 4 KiB, and `test_full_disks` has that sequence.
  The cost: the small vote files stay writable, so only the simulator makes those writes fail.

`tests.soak.signals`: 300 trials, no traceback, the slowest exit 3.0 s, and the state equal to the
reference afterwards.

`tests.soak.leaks`, 5,000 steps, 3 peers x 4 relaying workers. Medians of the largest process:

| | Steps 1,000 to 2,000 | Steps 4,000 to 5,000 |
|---|---|---|
| Peer: memory, descriptors, threads | 74.8 MiB, 36, 14 | 74.9 MiB, 36, 14 |
| Supervisor | 24.2 MiB, 19, 1 | 24.2 MiB, 19, 1 |
| Worker | 44.4 MiB, 22, 5 | 44.6 MiB, 22, 5 |
| Peer's directory | 3.3 MiB | 6.5 MiB: 1.1 KiB a step, for the step records, metrics.jsonl and TensorBoard files |
