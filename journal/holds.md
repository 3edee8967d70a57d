# Holds on streamed sums

The [gate for gross errors](gross-error-gate.md) has replaced this design. Commit c352daf4 has its code.

## The problem

A pool that keeps its sums until the whole assignment is checked cannot overlap the all-reduce with the backward
pass. A pool that streams them may find an outlier in chunk 11 after ten wrong chunks have left. Stopping the stream
is not enough: the leader gives the shards to another lab, which supplies only the missing chunks, and the ten
commit. Pools that kept their sums never committed such a result, whatever happened to their peer.

## Options

| Option | Outcome |
|---|---|
| Keep all sums until the assignment is checked | Safe, and the slowest |
| Announce a hold in heartbeats once there is a doubt | Not built. The announcement races with the proposal, and is lost if the peer dies or is cut off first |
| Record in each chunk which streams it contains | Not built. It needs state for each chunk, and the leader learns of a dead stream only when a chunk is finished |
| **Every stream is a hold, and every message carries all holds that its sender knows** | Chosen. The hold arrives with the data, and the last sum carries the release, so a healthy step waits for no extra message |

The holds of an epoch are two sets of ids, open and released, which merge by union. Order and duplicates don't
matter, any member relays them, and a new leader already has them. Ids start at the process's nonce, so a restarted
peer cannot release the hold of its predecessor.

## Measurements

Four equal labs of `tests/support/lab_model.py`: real mesh nodes around modelled pools, with the 355M model's times,
512 shards, 1 Gbit/s and no noise. One run each, in simulated seconds. The last five columns give the duration of a
step in which a follower is killed, by the share of a normal step that had passed.

| | Normal step | 0.1 | 0.3 | 0.5 | 0.7 | 0.9 |
|---|---|---|---|---|---|---|
| Sums leave together | 25.8 | 36.4 | 35.9 | 34.0 | 35.0 | 36.5 |
| Streaming without holds (unsafe) | 21.8 | 30.5 | 30.5 | 30.5 | 28.6 | 20.0 |
| Holds; a new epoch recomputes everything | 21.8 | 30.5 | 30.5 | 49.4 | 51.4 | 20.0 |
| Holds; other labs resend their sums | 21.8 | 30.5 | 30.5 | 34.7 | 35.1 | 20.0 |
| The same, and epoch 1 streams too (chosen) | 21.8 | 30.5 | 30.5 | 30.6 | 31.0 | 20.0 |

The third row is commit 690ff02. The guess behind it was that repeating a step costs about as much as repeating a
dead lab's shards. It made that step 45% longer than before streaming. So a peer now keeps the sums that it has
forwarded until the gradient is complete, and only a lab that retracts its own sums computes again.

Most planner tests still model pools that deliver their sums together. With streaming ones, five of their cases missed
an expected figure: four split a first step 194 to 190 instead of evenly, and a first step behind a 25 Mbit/s link took 5.1 normal
steps instead of under 5, although it fell from 137 to 128 s.

## Progress

A lab that dies or hangs in every stream would start one epoch after another. So only epochs 0 and 1 stream. Later ones
buffer each assignment in the peer, and a lab in doubt then has no sum in the step, and holds nothing.

A late lab whose shards others have repeated used to release its hold once the gradient was complete. Its early chunks
had then passed the test of each chunk's norm, but not that of the whole norm. Waiting for it would undo the repeat, so
it now [starts a new epoch](bugs/unfinished-stream-commits-unchecked.md).

A doubt that arises after the release opens a new hold by a heartbeat. That one can lose to a proposal, as a
retraction always could.

## A killed streaming peer

With eight labs, a kill 12 s into a step of 21.0 s made it take 32.2 s, or 30.0 s after unrelated changes. The gradient lacked one chunk for the last 2 s.
A sum of the new epoch had reached its owner before any heartbeat that announced the epoch, so it was dropped, and repeated only a timeout after the
link fell idle. A chunk now announces its epoch itself. **Wrong guesses:** the choice of the labs that take the shards, and the early expiry of
the hold, which was removed once for this reason. A hold again expires as soon as no member hears the lab that announced it.

## Comparing peers

The weights digest in each `PoolSum` keeps an owner from adding sums of different weights, but names no culprit. So
heartbeats compare that digest by the same rule as the canary's answer, in `mesh/cross_check.py`.

The first rule called both sides of a tie faulty after 10 s. With two members and one wrong conversion, the simulator
then restored the healthy peer too. Both sides now compute again after 3 s, and a peer that contradicts itself is the
faulty one.

The digest also hid the planted bug that names weights by their step alone, which now has to disable the digest too.
