# Evidence before exclusion

## Problem

Injected bit flips showed four faults. A stored stage boundary had no checksum, and committed a wrong
step. A host's shared weights were hashed only on receipt. A reducer that corrupted what it received named
the sender, so five of six hosts were excluded and it stayed. Optional audits end with their step, so on
spares ten times slower none concluded.

## Who is faulty after a mismatch

| Option | Outcome |
|---|---|
| Every sender checks each sum before sending it | Not built: one more pass over every sum in healthy pools |
| The sender checks on request, and an intact copy convicts the receiver | Not built: a sender that corrupts values in its send buffer would get all its receivers excluded |
| Any host with two opponents is faulty | Not built: with striped trees, two faulty reducers share healthy senders |
| A corrupt own copy decides; else a receiver needs two senders, and a sender the peer and a worker (chosen) | No cost without faults |

The peer acknowledges a sum before it adds it, so the sender may have released its copy when the request
arrives. Such a mismatch counts against nobody, and the sender checks all later sums before releasing them.

## Where weights are verified

BLAKE3 took 0.16 s of CPU for 700 MiB, the 355M model's weights. Two passes are needed: one after the
forward pass, because the first sums leave the pool long before the last chunk's use, and each chunk after
its gradient.

| Option | Outcome |
|---|---|
| Every attempt verifies | 0.3 s for each attempt, also where eight workers map one copy |
| The peer asks each segment's owner before it delivers a total | Not built: a round trip on the last chunk, and a dead aggregator blocks finished sums |
| A sum travels unverified among the processes that map one segment, and the last verifies (chosen) | Two passes for each host. The peer uses the same class |

The first version ran each sum's check as a background job. The simulator stalls 0.3% of jobs a hundredfold,
and a stalled check is invisible to the scheduler, whose attempt has finished. Fault-free steps of 12 shards
on 24 workers took 9.8 to 16.3 s over six seeds, against 8.9 to 11.3 s before. With a sum's two chunks hashed
on the event thread they took 8.8 to 12.0 s. The simulator charges no time for that hashing, and its cost on
real processes has not been measured.

## Audits on slow spares

Making every sample binding would delay each step by the slower of two attempts. Instead a host whose turn
has passed without a result gets one binding audit, which the scheduler moves to a fast worker like any task.
Hosts become overdue together, so that costs one longer step in each period. An equal loss no longer counts as
a result, because it says nothing of the backward pass.

## Two flips that cancel

The linear checksum had one factor for each block of 64 values. Three of 10,030 pool seeds (352, 1523 and 9534) then
delivered a wrong sum: a reducer flipped the same bit of two values of one block, in opposite directions. A double error
in one memory word has that form, since a word holds one bit of each value. Each index in a block now has its own odd
factor, computed from the plane's two halves with shifts and additions. The checksum is never stored, so no format changed.

## A boundary that stays on its host

Such a gradient boundary was saved without a check of the weights. If its worker died before any sum of the host was verified,
and spares on other hosts divided the shard, a flipped weight bit gave a wrong sum under default settings.

| Option | Outcome |
|---|---|
| The producer verifies, as for a remote holder | Not built: every attempt would hash all weights, 0.16 s of CPU each |
| The holder hashes all weights for each request | Not built: it delays every retry by that time |
| The boundary names its shared weights. On a request, the holder hashes the chunks that it has not hashed for that attempt (chosen) | No cost without a retry. A holder that maps other memory withholds the boundary |

## Mismatches outlast a restart

If two hosts differed and no third existed, the assignment was computed again and the audit dropped. With sampled audits the
second computation was unchecked, so a known mismatch could end in a wrong sum. With complete audits, a third host that joined
during the restart could finish the step with the healthy host, and the faulty one stayed.

Both hosts are now suspects, whose every attempt gets a binding audit until one is confirmed whole. The differing results are
kept for the generation, under the digest of their input, so a later confirmed result convicts the host that contradicts it. The
price is a stall in a pool of exactly two hosts of which one always miscomputes; that pool used to commit wrong steps.

## Overdue samples behind a slow link

Of 400 pool seeds with random cuts and one link 10 or 100 times slower, four stalled, each on an overdue sample that only the slow
host could run. A time limit on such samples was not built: the host stays overdue, so every later step would wait for that limit.
The sample now becomes optional while all independent workers have a link delay. Audits of outliers and mismatches still wait.
