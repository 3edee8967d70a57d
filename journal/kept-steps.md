# Kept checkpoints, and a small log

## Problem

A peer kept two snapshots, which are minutes old at the target, so a diverged run had no state to go
back to. Meanwhile its log grew by 25 KB a step at 355M, or 12 GB for 500,000 steps.

## Checkpoints

A pruned snapshot is renamed, so a checkpoint costs no write. Each takes 4.3 GB at 355M.

| Option | Verdict |
|---|---|
| One every few hours of wall time | Each lab would keep other steps, and a fork needs a common one. A weekend's outage would expire them all |
| Drop the one that leaves the smallest relative gap | Depends on each lab's history, so one skipped snapshot changes all later choices |
| The latest step for each power of two that divides it | The same in every lab, but about ten files for a day at the target |
| That, cut to six by dropping low powers and all before the newest that is a day old | Chosen |

The others were rejected by reasoning. In a computed run of 500,000 steps of 20 s, the oldest checkpoint was
always 24.0 to 46.7 hours old after step 10,000. At step 100,000 the ages were 0.9, 2.3, 3.7, 9.4, 20.8 and
32.2 hours. An age counts only trained steps, at the median step time.

Two things failed at first:

- `test_damaged_disks` corrupts half of a stopped peer's files. Corrupt snapshots used to be pruned, but
  corrupt checkpoints stayed, and `verify` reported them for as long. A peer now reads inherited checkpoints
  in the background, and removes corrupt ones. Permanent ones may be terabytes, and are left to `verify`.
- With snapshots more than a day apart, expired checkpoints were ranked by their power of two, so an old
  one could stay indefinitely. They now go oldest first.

## The log

Nearly all of a record is its 780 gradient hashes, which are useless once the gradient is pruned. But they
are part of the record's hash, which released runs must keep.

| Option | Verdict |
|---|---|
| Hash the list, and put only that in the record | Changes every record hash |
| Store the hashes in the gradient file | Needs one more durable write before each commit, and a replay needs two sources for one record |
| Compress | Hashes don't compress |
| Move old entries to an archive, with the record's hash in place of the list | Chosen |

An abbreviated record is still a step record, so messages are unchanged, and each is linked to the next by
its hash. What is lost: that hash no longer proves the record's other fields, except through
`verify --recompute`. Members are trusted, and the frame's hash covers corruption.

| Measured with synthetic records of 780 hashes, on three shared cores | |
|---|---|
| Archived entry | 222 bytes, so 111 MB for 500,000 steps |
| Archiving 48 steps, on the disk queue | 15 to 18 ms |
| Opening a log of 500,000 steps | 5.7 to 6.0 s |

## Permanent steps that were lost

A snapshot got its permanent name only when it was pruned, by the interval of that moment, so a change of
`keep_interval_steps` lost up to two steps. And a failed snapshot was skipped like any other: a flipped bit or
a full disk at a multiple lost that step.

| Option | Verdict |
|---|---|
| Write it under its permanent name at once | Users may move those files away, and it is still one of the two snapshots that a vote relies on |
| An empty marker file until the renaming | Chosen |
| Rebuild a missed step later from the gradients | Needs a second state in memory, 12 bytes a parameter, and delays pruning on a disk that is full |
| Hold the state until its snapshot is verified | Chosen. It puts one fsync and one read of the snapshot on this peer's path at each multiple, and a full disk stops the peer until there is room |

## A bound on the permanent steps

With the recipe's interval of 512, 301B tokens would leave 1.1 TiB of checkpoints. `keep_last` removes the oldest in the same call that prunes, so a full disk
and a start escape through it too. A later multiple counts only up to the verified snapshot, and not if it is known to be corrupt. Steps of an earlier interval stay,
since a change of that key has never deleted one. Demoting an expired step to an ordinary checkpoint was rejected: whether a step is permanent would then
depend on the other files, and every reader asks that of the step alone.
