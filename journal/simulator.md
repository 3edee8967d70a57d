# The simulator and the model check

## Problem

Real processes reach a given interleaving of a crash, an fsync and a vote perhaps once in a million
steps, and cannot replay it. Worse, the native engine is deterministic, so a shard counted from a stale
attempt, or a step committed twice, can give the right checksum anyway. The protocols had been written
and had passed runs on real processes. Both tools were then written separately from them, against the
documented promises.

## Design choices

**A fake engine made of hashes.** The real executor blocks a thread, so it cannot run on one event queue.
Random gradients would not show which shard was wrong. Instead activations and gradients are hash chains
over tokens and weights, each shard owns one value of every chunk, and one more value is noise that differs
between attempts. The checker recomputes the chains from its own copy of the state. That catches stale
weights and stale checkpoints as well as repeats, and names the shard.

**Check each message, not only the outcome.** My first checker compared commits, as an outside client
would, and verified that votes were synced. Two planted bugs showed that to be too weak:

| Planted bug | Comparing commits | With checks on each message |
|---|---|---|
| Trusting a rolled-back disk | 0 of 44 seeds | 4 of 10 |
| A new leader ignores accepted records | 1 of 45, with kills and partitions | 4 of 36, with `kill_all` |

A forgotten vote leads to two commits only if several more things go wrong. I expected rival campaigns to
expose the second bug, and they found it in 0 of 51 seeds: rival leaders hold the same all-reduced gradient,
so they propose the same record. Only a restart that loses the gradient makes records differ.

**Coverage chose the next faults.** Line coverage over about 200 seeds showed that a donor never met a
corrupt file, a disk never filled during a snapshot, and no gradient was out of range. Faults at independent
random times almost never line up like that, so three faults now arrange it.

A seed costs about 1.5 CPU-seconds and 30,000 events. The profile is flat, and mostly the real code
handling heartbeats, so small meshes are drawn more often than large ones.

## Making the model check finish

The case that matters needs 3 members, 2 ballots and 1 wiped disk. Messages go into a set that never
shrinks, which covers loss, duplication and reordering at no extra cost. Each member's transitions are
computed by the real class once, then looked up.

| Reduction, cumulative | States: 2 ballots | 1 ballot, 1 bad disk | 2 ballots, 1 bad disk |
|---|---|---|---|
| Stateless replies sent at once; a state with fewer messages is skipped | 30,409 | 92,467 | Not within 40 s |
| Spent replies keep only their incarnations; only two members campaign | 11,882 | 12,407 | Violation after 1,717,842 states, 492 s |
| Silent transitions postponed; the faulty member is named | 6,872 | 3,691 (one wipe) | 471,583 (one wipe), 82 s |
| No member logs the step | 1,185 | | 35,785, 6 s |

Two members recovering at once in a mesh of three, three ballots with a wipe, and five members with a wipe
did not finish within 900 s and 5 GB. I tried random walks for those. They found one planted bug once in
1,692 walks and missed another in 1,841, which is too weak to count as evidence, so they were not kept.

## What they found

| Found by | Violation | Cause | Fix |
|---|---|---|---|
| Model check | Two records chosen for one step | Recovery can adopt a proposal of ballot 1 together with a promise of ballot 2. A repeated `Accept` then drew a vote in ballot 1, although the lost disk had told ballot 2's leader that nothing was accepted | A vote is repeated only in the promised ballot |
| Simulator, 10 of 150 seeds with one founder | Step 1 committed twice | A wiped founder forgot that members had been added, and recovered among the founders alone | `members.toml` keeps the step of the change, outside the data directory |
| Simulator, 2 of 400 | A vote before the previous record was synced | After SIGKILL, the next process read unsynced entries from the page cache and took them for durable | Every file is synced at start |
| Simulator, 2 of 300 with one founder | Deadlock after adding a member | The founder had to recover from the new member, but pinned its certificate only once recovered | It pins committed members at once |
| Simulator, 1 of 300 and 1 of 400 | Two pool deadlocks under tight budgets | A stall timeout in a peer's first step grew with the elapsed time; credit went stale under memory pressure | Both corrected in the pool |
| Simulator, 1 of 300 | A reducer held up to twice its budget | Every stream started with a window of 8, because the first sum seen was the tiny loss chunk | Windows and streams are bounded by the budget |

The first had survived 1,600 simulator seeds: it needs a wipe between one promise and one repeated message.
The second survived as many with mixed faults, and appeared at once when I narrowed the faults to test a
suspicion from reading the code. Neither tool replaces the other.

One report showed a limit and not a bug. A mesh that grew from one member to two lost its only copy of the data
to a "tolerated" bad disk, before the new member had caught up. A joining member now counts as a bad disk, in
the simulator and in the documentation. A second report was of the same kind: one voter of a removal lost its
disk, and so did the other, which had just been removed. That is two bad disks among the three that decided
the step. The mesh stalled and named the missing step, without diverging. The old members' tolerance now
applies until the change is adopted.

Two reports were the checker's own faults. It took a record that was logged, but not yet announced, for an
uncommitted step. And it checked each memory budget by itself, although workers lend between them.

After these fixes, two runs of 3,000 seeds had no report. Seeds 0 to 9,999 then had one, the removal with two
bad disks described above (seed 777). With the simulator corrected, all 10,000 passed, at 4c119e2.

## What the progress check cannot see

A run ends after about 14 steps, so a peer that could never catch up with a moving mesh would still pass once
the others stop. A separate experiment wiped one of 3 or 5 peers in an endless run, a third of the time behind
an added 100 ms of latency. In 119 of 120 seeds it could vote again within 17 steps (median 2). In the other it
was still 30 steps behind after 61: the others wrote a snapshot every step, and a step took about one of its round
trips, so each snapshot was old before it arrived.
