# A peer's memory budget

A 1.3B peer took 21.8 GB at 123f9b9, and the target is 16 GB. Muon and the delay raise the need. A 355M peer must stay within 12 GB.

| GB, as `plan` estimates them for three peers | 350M | 1.3B |
|---|---|---|
| Weights and moments | 3.0 | 10.9 |
| Three weight versions | 2.1 | 7.9 |
| Muon's directions | 0.6 | 2.4 |
| Deltas and the audit's copy | 1.1 | 4.0 |
| Sums and gradients of two steps | 1.5 | 5.6 |
| Workspaces and the verifier | 1.3 | 1.9 |
| Removed: the publisher's two segments | 1.4 | 5.2 |
| Removed: a version's copy on its way into tmpfs | 0.7 | 2.6 |

## Options

| Option | Verdict |
|---|---|
| Read and write each tensor with `pread` and `pwrite` | Not built. It reports I/O errors, but every holder of a buffer would need a second code path |
| **One allocator that maps unlinked files beyond the budget** | Chosen. Callers keep their arrays, the bits cannot change, and a kill leaves nothing |
| The state in named files on disk, so that a killed peer replays nothing | Not built. Estimated for a step at 1.3B: 14 GB of writes and 53 of reads, against 8 and 20 with the state in memory |
| Divide the budget in advance, by the estimate | Not built. Step 1's gradient has 2.9 GB and step 2's 2.0, where the estimate has 0.9. The allocator measures the heap instead |
| Free a 64 MB file only with its last buffer | Temporaries and gradients share files, which would pin an estimated 14 GB. Freed buffers leave holes, [in whole folios](bugs/full-disk-ends-spilling-peer-with-sigbus.md) |
| Reuse a freed version's mapping | Kept for memory: a 77M peer has at most 2,000 page faults a step from step 4 on, against 73,000 in step 2. Dropped for files, whose old pages would be read again |

A cgroup alone would evict the mapped pages. A thread also unmaps them, so that `--peer-memory` bounds the resident set without one.

The tmpfs cache now supplies the allocator's memory. Its files outlive a killed cgroup and stay charged to it, so a peer with a cgroup limit has none.
That costs a replay: 202 s for two steps at 1.3B. Three peers and their workers shared 11 cores in that run.

## Results

`large`, int8, one run each, on Zen 3 at a load of 25 to 105. No run had a memory kill. The speed with and without spill files was not compared.

| Run | Limit, GB | Peak resident | Spilled | |
|---|---|---|---|---|
| Three peers, 350M, 5 steps, still with a publisher's segment | 12 | 9.2 | 0 | |
| A lone peer, 350M, 4 steps | 12 | 10.0 | 0 | Its second evaluation of each gradient holds two more versions |
| Three peers, 1.3B, 3 steps, one killed after step 2 | 16 | 14.4 | 12.8 | Equal to the reference. A fourth step would have exceeded the disk |
| `reference` at 1.3B | 16 | 13.9 with its children | 17.9 | |
| `verify`, `export` | 16 | 14.1 | 8.3 | |
| `fork` | 16 | 16.0, of which 13.8 cannot be evicted | 8.3 | It writes the snapshot after the unmapping thread has ended |

Four real labs at 355M, with 32 GB each and clipped steps, peaked at 10.9 to 11.2 GB a peer without the verifier. The estimate for unclipped steps is 9.9.
A snapshot's download and load were run with spill files only at 12M parameters.

| GFLOP/s of a worker's core, with its host's transfer time; one run each | 350M | 1.3B | Ratio |
|---|---|---|---|
| One host with four workers and weight caches, 8 sequences, steps 1 and 2 | 83 | 85 | 1.02 |
| Lone workers, in the runs of three peers above | 75 | 55 | 0.72 |

### Overlapping steps at 1.3B

`large --parts 1.3b=16GB --workers 1 --sequences 3 --steps 5 --kill-step 2`, int8, one run, on 2 to 8 cores at a load of 50 to 340. One peer's disk was ext4 in memory.
It was ended after step 4 for lack of CPU time, so the figures come from the logs and `/proc`, and the step times of 5 to 15 minutes mean nothing.

| | |
|---|---|
| Step 4 began before step 3's gradient was complete, on the two surviving peers | 196 and 32 s. Step 5: 450 and 69 s |
| `reference` in 16 GB | Equal in steps 1 to 3. It was stopped during step 4 |
| Memory kills of peers and workers | None |
| Peak resident memory | 14.3, 14.3 and 14.6 GB |
| One peer's spill files, in three samples; its disk at most | Up to 14.8 GB; 22.4 GB |
| The killed peer | Replayed two steps in about 650 CPU-seconds, fetched two, and had the others' checksum of step 4 |
| Muon's directions | About 400 CPU-seconds a peer and step, against 100 for a shard |

A catch-up from a snapshot was not run at this size: each peer would need 16 GB more disk for each snapshot.
In step 1, the first peer whose pool was ready got all three shards, and the other labs were idle for 10 minutes.

| At 77M parameters, one run each | Result |
|---|---|
| Three peers in cgroups of the smallest accepted budget, 652 MiB; one is killed and wiped after step 5 | It fetched snapshot 4 and five gradients. No peer was killed for memory, and all had one checksum of step 9. The reference was not finished |
| Two pilots of two workers in one cgroup that one pilot's plan fills: 2,520 MiB, and 1,660 MiB with striped caches | Peaks of 1,690 and 1,277 MiB, and no kill. Each pilot still counts the whole limit, so a model that fills its caps can exceed it |

## Wrong guesses

- **cgroup v1 would kill a process that dirties mapped pages quickly.** It never did, so nothing forces write-back. Version 2 and slow disks are untested.
- **Three peers would fit in 40 GB of disk.** They needed about 45 GB for three steps.
- **`plan` needed only the overlap.** It predicts 10.9 s for those four labs, whose median step took 24 s. It omits clipping's larger sums, and the tails under faults.

## A longer context, and a disk full of checkpoints

A tester found both. `peer/budget.py` now sizes each model with one function, at the start and when the pool changes its model.

| Option for a context that grows while the state is in memory | Verdict |
|---|---|
| Reserve the workers' whole cap for the verifier | Rejected on paper: a small budget would spill a state that fits |
| Map a spill file over the state's address | Rejected on paper: it races with the passes that write the state |
| Execute the peer again | Rejected on paper: the new process may not know an amendment that is not committed yet, and would loop |
| **Lower the allocator's limit, or else only vote** | Chosen. A worker cap that is too small has the same effect. A committed amendment never keeps a peer from starting |

Spill files are allocated on any thread, and files are removed on the snapshot queue, so [not every thread can wait](bugs/refused-spill-file-exceeds-budget.md) for space. The peer therefore keeps space free in advance.
A start first adds up what it could remove, so that a mistyped `--peer-memory` costs no checkpoint.
