# The usage ledger, and a lab's limits

## Problem

A lab could neither cap nor total what it gave. Core time was stored only with committed steps, so a restart lost that of a stall.

## Held core time

| Option | Assessment |
|---|---|
| The CPU sets with a connected worker, as for each step | Omits a pilot's start and every outage of the peer, and follows the affinity instead of the allocation |
| Ask the batch system | Needs `sacct` and its database, and covers no pilot that others start |
| **Each pilot states its cores and its age when its link opens** | One message. The peer saves how much of each pilot's life it has counted, so an outage counts once |

A run of 3 minutes on a one-node Slurm had two jobs of two workers, a walltime of 2 minutes, a preemption, a peer that was killed for 15 s, and a stall.
The ledger had 750.8 core-seconds, and Slurm's completion log 758. With an idle timeout of 20 s, the queue was empty 22.7 s after the stall began, and steps resumed 2.8 s after it ended.
This was measured once.

## Bytes

Two peers on a veth pair with an MTU of 1,500, for 60 s with a restart. The table has the ledger's share of the interface's counters.

| Width | Sent | Received |
|---|---|---|
| 32 | 97.6% | 97.7% |
| 512 | 99.6% | 99.3% |

veth counts one header for each offloaded segment. A physical interface that counts each packet's would add about 4.5%, which was not measured.

## Tokens

Crediting a lab by its own last plan gave 48 tokens to a lab without workers, since plans assign shards even while no lab has any. The credit is now at most what its pool delivered.

## Limits

A suspended pool defers its workers' handshakes, as a restored peer does, so plans need no new input: the lab has no workers. Reporting a capacity of 0 would not be enough,
since a mesh without any workers still assigns its shards, and connected pilots would compute them.

`burstmesh pool` writes a file that the peer polls. A pause concerns one lab only, so it needs no entry in the log, and it works while the peer is stopped or has no majority.
