# Pilots that need no operator

## Problem

A lab lost its workers in four ways that needed a person. Slurm's `--requeue` does not cover the time
limit. Ten minutes without the peer counted as ten minutes of failing workers. The credential expired
after 24 hours, and replacing its file restarted every worker. A pilot also never learned that the run had
ended. All four were reproduced, the first on a one-node Slurm 22.05.

## Renewal

None of these was timed: they differ in what they allow.

| Option | Why it lost |
|---|---|
| Only a long lifetime | A forgotten copy stays valid, and a run can still outlast it |
| The peer gives a connected pilot long-lived tokens for its workers | One connection would buy that whole lifetime |
| The pilot gets a new key, and passes it down through the supervisor | A second channel into the worker, and `--revoke FILE` would miss the new key |
| **The peer certifies the same key and subject again, on each worker's own link** | Chosen. No secret travels, and the subject's serial number revokes all renewals |

A job that waits in a queue has no link, so only the remaining lifetime admits it. Accepting expired
certificates for a grace period would be a longer lifetime under another name. The default was first 30 days,
which left a forgotten copy valid 30 times as long as before. It is 4 days, renewed after a tenth: a queue of two
days needs 54 hours, and a peer outage from Friday evening to Monday morning about 70. The price: a stolen credential works for as long as it is used, until it is revoked.

The first plan was to rewrite the credential file. A pilot could then overwrite the file that an operator
had just issued after `--revoke-all`. The renewal is a separate file instead, and is ignored unless it has
the credential's serial number.

## Outages and the end of the run

A worker's exit status cannot tell an unreachable peer from a refusing one, and a pool's workers know
nothing of the run's end. So the pilot has its own link. That imports NumPy with the frame parser: the
pilot's imports grew from 37 to 53 MB.

A Slurm job requeues itself on USR1, which `--signal` sends before the limit. Doing so on SIGTERM would
need no signal, but `scancel` sends that too.

## On Slurm

Slurm 22.05 on one node with 4 CPUs, and `cred_expire=10` so that a requeued job restarts sooner. Three
peers, five one-core jobs of the example with `--time=1`, and credentials of 5 minutes. One peer was killed
after 6 minutes and started 3 minutes later.

The mesh trained 7,200 steps in 29 minutes, and all three logs equal the reference. The jobs were requeued
228 times, and none reached its time limit. All five completed with status 0, and the queue was empty within
about 15 s of the last step. Slurm checks for `--signal` every 30 s, so these jobs ran for 15 to 45 s each.

In a separate trial with `--failure-timeout 2` and no peer, the job was requeued with a start time 15
minutes later. `scancel` ended a running array for good.
