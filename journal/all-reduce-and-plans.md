# The all-reduce among peers, and its plans

## Problem

Each chunk's pool sums must meet at one owner, exactly once for each shard, while leaders change,
peers die halfway and two plans compete.

## Summing at the owner

| Option | Result |
|---|---|
| One running sum, rejecting overlaps | Can livelock. If a dead peer's range is split and one half is merged before the original arrives, the original is useless; under two plans neither set may ever complete. |
| Keep each assignment's packed sum apart, and merge once some subset covers the step exactly | Chosen. Assignments are ranges, so the search is one pass over sorted intervals. Hedges and competing plans need no further rule, and one n-way merge packs once instead of n times. An owner holds at most about one gradient, since it has n sums for 1/n of the chunks. |

An owner needs no plan and no model state: whoever receives a cover finishes the chunk.

## Retransmission

Sending again on a timer would flood the links whenever a third peer is slow, since the chunk stays
unfinished although the sum arrived. Heartbeats therefore carry receipts, as bit masks, and a sender
repeats only what a recipient still omits one timeout after the link fell idle.

## A cut link

The first idea was to plan within a clique of peers that all reach each other, which drops one end of
every cut link, and all but one of the peers that can only dial out. Only owners need to be reachable
by everyone. So both ends of a cut link keep computing, and own nothing. The leader always qualifies.

## A wrong model of link time

The planner's first model charged an owner `1 + (contributors - 2) f` gradients for a share f. A unit
test with four equal 800 Mbit/s links and one slow link showed it dropping two healthy peers as well.
Peers without shards still receive the result and vote, so the factor must count all of them. That model
still counted only what a peer sends; wan-traffic.md adds what it receives.

## Snapshots

Keeping one snapshot needs the same peak space for snapshots as keeping two, if the older is pruned
just before the next is written. Two are kept, so a lagging peer can always replay at least one
interval, a corrupt snapshot has a fallback, and any recent step can be audited without training from
the start. A snapshot is copied from the live state between two commits, which costs no memory, and
delays this peer's next commit only if the copy takes longer than a step.
