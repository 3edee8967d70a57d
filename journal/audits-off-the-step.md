# Audits leave the step's path

## The problem

A pool promised that a doubted sum never commits. [That cannot be kept](bugs/majority-misses-retraction.md): a majority can commit a step before any lab's doubt
reaches it, and a term that nobody has repeated can always be wrong. Approximating it took a verifier process on each peer, ties, suspects, turns, outlier references, holds and
withdrawals. An audit had 28 fields. 20 of the 78 known issues came from this, and six of them were stalls that the protection itself caused.

## The design

- A sample is an ordinary task on another host that returns only checksums. Nothing waits for it.
- A mismatch quarantines both hosts. They compute only duplicates, until 20 matches return one, or a mismatch with a second host excludes one. So no vote is needed within a step.
- Gross errors have one check, at the leader. Each term carries its shards' norms for it.
- `audit_fraction = 1` has one rule: the assignment delivers nothing until every task has matched.

## Results

Wrong steps in a run, from `python -m benchmarks.faulty_hosts 20 FAULT`: 4 simulated hosts of 8 cores, 30 shards, `audit_fraction = 0.01`, the mean of 20 seeds, and at most 60 steps.

| Fault | c352daf4 | Now |
|---|---|---|
| `permanent` | 0 | 0 |
| `one-core` | 0.10 | 0.05 |
| `data-dependent` | 5.90 | 2.15 |
| `stuck-memory` | 10.35 | 9.20 |
| `intermittent` | 20.20 | 17.05 |

Only the gain for `data-dependent` exceeds the seeds' noise: each sample now tests two hosts instead of one. The canaries are unchanged, and their phase decides the first two rows.
Before the reserved worker counted as load, those were 0.15 and 0.20, and the last 18.75.
A later run, with the audit worker and deferred samples, gave 0, 0.05, 1.85, 8.25 and 12.10. The benchmark's pool uses neither, so the difference is not their gain.

Seconds of a simulated step, whose shard takes 8 s. Simulated time is deterministic, so each figure is from one run of 12 steps, or of 4 in the last row.

| Pool | `audit_fraction` | c352daf4: first step, mean of the others, longest of those | Now |
|---|---|---|---|
| 4 hosts of 4 workers, 14 shards | 0.05 | 24.7, 8.0, 8.0 | 8.1, 8.0, 8.0 |
| The same, and the peer's machine is 4 times slower | 0.05 | 34.3, 8.1, 8.5 | 8.1, 8.0, 8.0 |
| 5 local workers, 4 shards, and a remote host that is 12 times slower | 0.25 | 42.9, 35.8, 97.0 | 8.0, 8.0, 8.0 |
| 4 hosts of 4 workers with one thread each, 16 shards | 0.05 | 24.6, 8.0, 8.1 | 8.1, **14.8**, 16.3 |
| 4 hosts of 4 workers, 14 shards | 1 | 16.1, 16.1, 16.3 | 16.1, 16.0, 16.1 |

The pool no longer audits its first step, but the leader repeats one task of it, which this table does not include.

Later, samples moved into the time between a pool's last sum and the step's end, if the previous step had enough of it. With 16 s of that, the fourth row is 8.1, 8.0, 8.0, and all 9 samples finish.
The table's steps follow each other at once, and there the fourth row is the price. The verifier had a core of the peer's machine. A duplicate takes one of the pool, and if the shards fill the cores exactly and attempts have no threads, it
adds a round. A sample of lowest priority would avoid that, and would never test such a pool.

`plan` for the recipe with 16 peers: a peer needs 8.5 GiB instead of 10.0, and its smallest budget is 809 MiB instead of 1.6 GiB. The verifier was 848 MiB of that, and its copy of the weights 655 MiB.

## What failed

- **A sample took whichever worker was idle after the dispatch.** Without spares it began when the first task ended, and the step's end cancelled it. Reserving a worker only after
  a cancellation still lost every other sample: 4 wrong steps with 3 hosts, at a rate of one sample a step. Now every sample that is due reserves one.
- **The reserved worker was hidden from the dispatcher.** Its host still got a shard for each core, one worker computed two, and the step took 16 s instead of 8 although other hosts had spares.
- **A range's checksum was taken as the sum of the terms that begin in it.** A task that is split after its first sums has terms of the wider range. That excluded a healthy host in
  simulated seed 41. Such chunks are now skipped.
- **A repetition had one attempt.** A required one then never ends if no worker lives as long as a shard takes, which the verifier used to cover. Repetitions now resume from checkpoints.
- **An unverified host could confirm itself when it was alone.** In seed 288 the faulty host rebooted, the only healthy one was in quarantine, and wrong sums left at `audit_fraction = 1`.
- **Another lab was asked before the step had its id,** which counted as a refusal. In the demo, 5 of 6 samples then ran on their own host.
- **Corrupt transfers with two hosts made the peer faulty.** No sender checks its own copy any more, so two faulty senders got a healthy peer restored. It now takes four within one assignment.

## Options that lost

- **Quarantine every host after damage to `hosts.json`, or every host that shares a name with a recorded one.** A lab whose machines are all called `ubuntu` would have no trusted host left.
  Such hosts are *unverified* instead: they compute, and their sums wait for one match.
- **Quarantine both hosts after a mismatch with another lab.** One faulty host would then disable every lab with one host that it audits. A second lab decides.
- **An exact norm for a task of one shard.** That is another pass over the gradient. The estimate from the packed sum is free, so exact norms are computed only where the leader compares them: with masks or the torch engine.
- **Replicate quarantines.** A return would need an event like a readmission. A lost quarantine is found again, so only exclusions are replicated.
- **Let a lone member's only host confirm itself, and log that.** It was the first version, and broke the meaning of `audit_fraction = 1`. The audit worker replaced it: a second
  instance of `Launches` with a limit of one, so it has the ordinary backoff and timeouts. Unlike the verifier, it costs memory only in a pool that needs it.
- **Fill a sample's additional round with further samples, on credit.** Not built. The cost would equal the share, but at the default fraction such a pool would go 100 steps without a sample.
