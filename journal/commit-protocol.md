# The commit protocol

## Problem

Peers must agree on one record for each step, durably, while any of them is killed, paused, cut off
or restarted with an old or empty disk. A general consensus library cannot make a vote wait until the
voter has stored a 700 MB gradient and recomputed a checksum from it, nor survive a rolled-back disk.

## Options considered

| Option | Why not, or why |
|---|---|
| No consensus, since the state is a pure function of the step | True only for the native engine. With the torch engine two attempts at one shard can differ, so two peers could hold different complete gradients. P3 also needs a majority to have the data before a step is reported. |
| Raft | Its log allows several undecided entries, which we can't use: a voter must hold state k to check step k + 1. A new leader would also have to commit an entry of its own term, and here every entry costs a training step. |
| One Paxos instance a step, with a promise that covers all later steps | Chosen. The standing leader needs one round, the voter's durable state is one promise and one accepted record, and the core (`mesh/consensus.py`) has no I/O. |

Votes go to every member, not only to the leader. That is 240 small messages a step for 16 peers,
and saves every follower half a round trip.

## Recovery with votes in flight

Asking `members - majority + 1` recovered peers what they have accepted is not enough. The recovering
peer's own vote from before the crash can still be in the network, and can join a later vote to form
a majority that nobody in the recovery set knew about. So recovery has two rounds: the first finds an
incarnation number above any reported, the second announces it and collects states. Every consensus
message carries the sender's vector of incarnations, and a vote does not count once any message has
shown a later incarnation of its sender.

Three cases needed more than that rule:

- **An abandoned announcement.** A peer announces an incarnation, crashes, and recovers with a lower
  one from peers that have not seen the announcement, which arrives later. Its votes would be
  superseded for ever. A peer that sees a higher incarnation of itself therefore recovers again.
- **A change of members that is accepted but not known to be committed.** The peer may have voted on
  the following step among the new members, whom its recovery set does not intersect. It marks its
  recovery provisional, and recovers again if that change commits. Making every peer recover after
  every change is simpler, but then adding a member stalls the run until the new member is up.
- **A reply from a peer that is ahead.** Waiting to catch up with it blocks for ever if it dies. Such
  a reply is instead ignored until the recovering peer has caught up, and any other sufficient set
  of replies will do. Promises are treated the same way.

## The witness

Without more evidence, two of three peers could not resume after a mere process restart. The hash of
the last vote is kept in tmpfs. Writing it after the fsync means tolerating a disk that is one write
ahead, which needs a hash chain in the vote file. Writing both the old and the new hash before the
disk write, and only the new one after it, needs nothing in the vote file.

## Keeping the vote off the critical path

**Superseded in part:** the weights' tag is that of [faulty-peers.md](faulty-peers.md#keeping-early-work-out).

A voter computes the resulting checksum in a pass that changes nothing, and the same pass yields the
next step's bf16 weights. They are tagged with a hash of the parent record and the gradient, which is
known before the pass starts, so workers begin step k + 1 with the first chunk. The fsync, the vote
and the second, in-place optimizer pass all overlap the next forward pass. The price is running the
optimizer twice; the alternative, a second copy of the state, costs 4.3 GB at 355M parameters.

## A change of members that only one disk has logged

Simulator seed 8632 at 223d146 stalled with every peer up. One peer logged a change of members, pinned the new
ones, and lost its disk; then all others rebooted. They needed its reply to recover, and it must not take part among
members that it knows to be outdated. A scripted test stalled in this way for each kind of change.

| Option | Outcome |
|---|---|
| Let the outdated peer answer `Recover` | Rejected on paper. The others recover, but may lack a majority: with two members, or with three of which the change removes one, whose key that peer no longer accepts |
| Commit an accepted record whose members equal the pinned ones | Rejected on paper. Two proposals can have equal members and other gradients |
| **Keep the record's hash in `members.toml`, and pass it on in heartbeats** | Chosen. A majority voted for that record, so some intact disk has it, and the hash proves that it is committed |
