# Sixteen labs at full size: where the core time goes

## The problem

The goals for `target` were 110,000 tokens/s in `"mixed"` and 150,000 with int8. Commit b4e17e2 had 62,100. Commit 4b93719 reached
**79,450 and 82,380** ([figures](earlier-figures.md#target-as-of-d2a33e13)), in one run each. Its hosts were 19% faster than those of the earlier run,
so the share of the roofline rose only from 0.43 to 0.46. The gaps became even, and no healthy lab was left out after step 2.

`sixteen-labs.tar.xz` has every peer's log, commits and timeline. Unpack it and run
`python -m benchmarks.timeline --peer-directory mixed/peer-0`.

## One step's core time

Step 5 of each run, in core-seconds of the mean host. Times are from the previous step's complete gradient. Attempts come from the
timelines, and the rest from `/proc/stat`.

| | `"mixed"`, 26.7 s | int8, 22.8 s |
|---|---|---|
| Finished attempts | 87.4 | 59.1 |
| Cancelled attempts, aggregators, launches and network tunnels | 20.8 | 19.1 |
| Taken by the hypervisor | 3.8 | 3.0 |
| Idle in the first 4 s, waiting for weights | 11.8 | 14.5 |
| Idle until 14 s (12 s with int8) | 3.0 | 9.1 |
| Idle from then until 22 s (18 s), while the last attempts run | 50.7 | 40.5 |
| Idle afterwards, while the peers finish the exchange | 36.4 | 37.3 |
| All | 214 | 183 |

| Seconds | `"mixed"` | int8 |
|---|---|---|
| The median lab sends its first sum to an owner | 8.1 | 7.3 |
| The last lab does | 15.8 | 11.8 |
| Attempts end: median, 99%, last | 14.9, 20.0, 21.0 | 11.4, 16.9, 18.6 |
| Pools have delivered: median, last | 17.1, 21.2 | 14.5, 19.4 |
| The first, the median and the last finished chunk reach peer-0 | 16.0, 20.8, 26.7 | 12.2, 18.5, 22.8 |

## What limits a step

1. **The slowest of 16 labs sets the start of the gather.** A chunk is finished only when every lab has sent its sum. In all steps after
   the first, the median lab began at 7 to 9 s, and the last at 11 to 17 s. A lab's first sum in turn waits for its last forward pass.
2. **So the gather overlaps little compute.** A peer receives 1,200 MB a step, which is 9.6 s of its link, and nearly none of it in the first 4 s.
   From 8 s to 22 s it received 62 to 93 MB/s of the possible 125. The gradient was complete 1.4 to 5.5 s after the last pool in steps 3 to 10,
   except in step 3 of int8, where it took 16 s.
3. **The last attempt ends 3.5 to 10 s after the median one.** The median lab is then done, but threads are lent only within a host, and
   shards move between labs only when a whole assignment is late.

int8 shortens only the attempts. That gained 3 s of the median step.

A faster kernel gains little here. Untried, in the order of the idle time that each could remove:

| Option | What it addresses |
|---|---|
| Begin step k+1 before the update of step k | All idle time after the median attempt: 41% of the `"mixed"` step. It changes the training |
| Let a lab send the sums of its late attempts as a second, small assignment | Item 1 for the scatter only; a finished chunk still needs every shard |
| Give late forward passes threads from the start of a step | Item 1. Hosts have no idle core then, so others would pause |
| Fewer contributors, with the other peers as owners | Item 2, if labs have spare cores |

## Faults that the run exposed

None changed a checksum, and none is fixed.

- **Step 1 of `"mixed"` took 133 s.** Most pools had delivered after about 50 s. Three were much later. In the last, one host
  received its first weights at about 12 MB/s, through an aggregator that the fault schedule had throttled. The pool moved that host's other attempts, but left one there for 103 s. The leader
  repeated two labs' shards only after 95 s. The likely cause is in `Estimator`: an attempt that waits for weights counts as
  delayed only if its link does, so the last one on a host looks punctual. The lab then had only a probe in step 2.
- **Steps 2 and 3 of int8 took 32 and 37 s.** In step 3 the others waited for the finished chunks of two owners, 16 s beyond the last pool. The cause
  was not found.
- **A killed peer's lab was out for five steps.** The peer restarted after 30 s, needed 36 s to restore step 5 from the initial state, and had caught
  up in step 10. The step of the kill took 1.02 and 1.03 times the median.

## DDP on these hosts

One lab's hosts ran DDP for 270 s, with two processes each. Its first step, which compiles, took 134 s, and the second had not ended
70 s later. That is no measurement. The only complete run is [an earlier one](earlier-figures.md#hosts-and-target).
