# A canary and a verifier replace audits between hosts

## The problem

At 123f9b9 every check of a host needed a second host, and a third for a verdict. Seven known issues followed from that:
the second host was slow, hung, throttled, absent, or the first one after a reboot. The pool had four modules that only guessed
which of these held (`presence`, `boots`, `kernels`, `check_failures`). It also kept all totals until the last one was complete.

## The design

The peer is the second party. It computes a one-block canary for each step, and repeats real tasks in a verifier process.
docs/internals/pool.md has the rules. Totals stream out again, and a doubt holds the leader's proposal.

## Both schemes in the simulator

`python -m benchmarks.faulty_hosts 8 FAULT...`, on 123f9b9 and on this design: 4 hosts of 8 cores, 30 shards, `audit_fraction = 0.01`,
so a turn has 14 steps. One host becomes faulty after 1 to 14 steps. A step counts as committed 1 s after the pool's last sum. Each run
ends after 60 further steps. The table has the wrong committed steps of the 8 seeds; `+` marks a host that was not found.

| Fault | Wrong attempts, canaries | Audits between hosts | Canary and verifier |
|---|---|---|---|
| Permanent | All, all | 2 0 2 2 9 0 0 7 (mean 2.8) | All 0 |
| One core | 1 in 8, those on that core | 6 0 33+ 39+ 40+ 8 42+ 11 (22.4) | 0 0 1 0 0 0 0 0 (0.1) |
| Intermittent | 1 in 10, 1 in 280 | 4 0 30+ 31+ 34+ 7 36+ 10 (19.0) | 32+ 0 17 11 3 10 11 8 (11.5) |
| Stuck memory | 1 in 8, 1 in 96 | As for one core (22.4) | 29 0 4 12 3 12 12 8 (10.0) |
| Needs real data | All, none | As for permanent (2.8): that scheme cannot tell them apart | 12 0 2 2 6 0 3 0 (3.1) |

The probabilities are assumptions, and 8 seeds cannot separate the last three rows' differences from chance. No real faulty machine was measured.
With 15 hosts, the bound for a fault that needs real data grows from 13 steps to between 17 and 34, since the verifier computes one sample at a time.
A larger `audit_fraction` below 1 no longer shortens it.
No bound is 0 without repeating every task: [any protocol](bugs/majority-misses-retraction.md#no-protocol-prevents-it) commits a wrong term that no check has read.
The earlier bound is reachable, and was not built: 1.28 samples a step need 1.3 to 2.6 cores of the peer's machine, whose CPU already limits a step, and a process of up
to `worker_memory` for each. [Required audits of overdue hosts](bugs/sample-of-a-host-is-overdue-without-limit.md) have since restored that bound without them.

One canary of the 355M shape took 0.48 to 0.53 CPU-seconds (mixed), 0.31 to 0.35 (int8) and 0.75 to 0.98 (full) on a loaded AMD EPYC, in 92 or 144 MiB.

## Real processes

One peer with three local workers, on a machine with other load. The corpus was Python source, split into words.

| Measurement | Result |
|---|---|
| 355M, 3 shards, 20 steps: steps whose stream stopped at 16 times the chunk's median | 16. In a second run of 8 steps, all such chunks were in the head or the embedding, at up to 33 times. No whole norm was an outlier |
| The same, with those two stages compared with their largest chunk | 3. Not measured with 128 shards, where more terms can exceed it |
| 355M, peak resident memory | Peer 7.8 GB, of which 0.7 GB is the sample's copy. Verifier 0.8 GB beside that mapping |
| 4 layers of width 128, 32 shards: the median step's tokens/s, alternating | 123f9b9: 38,751, 35,189, 40,919. Now: 34,771, 39,922, 40,595. The noise hides any difference |

## Options that were dropped

| Option | Why not |
|---|---|
| A CPU set's first worker tests every core | 32 cores take it 16 s, while the set's other workers already compute. Each worker tests another core instead. A worker with several threads tests one |
| The sample runs at idle priority | An unprivileged process cannot raise its priority again for a required audit. The sample has one thread and a credit of `audit_fraction` instead |
| Two verifier results always decide | A faulty peer's machine would exclude every healthy host. If the peer's machine is already a party, a connected host votes first, with a deadline |
| The verifier alone repeats a one-machine pool's tasks | 32 workers would run at one process's pace. Other workers of the peer's machine are just as independent |
| Generated weights for the whole block | 25 MB that no budget holds at the smallest cap. All chunks view one buffer |
| An only host is excluded at its first fault | One flipped bit would stop a one-machine run until an operator comes. It is excluded at its second |
| The verifier runs under the pool's launcher and caps | A peer with an external pool has neither |

## Wrong guesses

- The old tests showed that a host with gradients 30 times too *small* used to be caught, as the auditor of a healthy "outlier".
  The verifier just confirmed the healthy task, and the small terms committed. A confirmed outlier now also requires an audit of the smallest task.
- A verifier that a killed peer had launched registered with its successor under the same id, and replaced the real one's link (mesh seed 14).
  Without the collision it would have joined the pool as a worker. Such ids are now refused.
- The new timing exposed an old bug: a distant link's echo took longer than the probe's timeout, so its slow verdict never ended
  (2 of 8 seeds at 123f9b9). The timeout now includes the round trips that the verdict already allowed.
- A test of a faulty verifier had it exclude all three healthy hosts. While a host computed the third vote, the idle verifier repeated its sample,
  and won the race. It now repeats a disputed sample only if no host can, and two convictions in a row need a host's vote or agreement between them.
- Those rules seemed to limit a faulty peer's machine to one wrong exclusion. Their test had no worker on that machine.
  With one, [the machine confirmed itself](bugs/faulty-peer-machine-confirms-itself.md), so ties have replaced them.
