# Audits in the pool

## What is compared

| Option | Outcome |
|---|---|
| A hash of each attempt's chunks, reported to the peer | Not built: it says nothing about the additions |
| A linear checksum and a norm for each attempt, carried inside every sum (chosen) | 20 bytes for each attempt and chunk. One field checks each addition, finds outliers, and serves audits |

An audit sends only these terms, so it costs no transfer of sums. A chunk's owner checks its addition
against the pools' checksums. Its rounding is not linear, and stays unchecked.

## Which audits a step waits for

**Superseded in part:** a step also waits for an overdue host's audit ([pool-evidence.md](pool-evidence.md#audits-on-slow-spares)).

Outliers, and every attempt if `audit_fraction` is 1. A sampled audit starts with its attempt, on an idle
worker, and is dropped when a task needs that worker. Waiting for it would make each step as late as the
slower of two attempts, on a worker that the scheduler has passed over.

## What failed

- An audit that ended before its total arrived was started again. With `audit_fraction = 1` and a hung
  worker, these repetitions took every worker from the hung shard's retry: 1,472 audits and no step.
  The simulator found it with `--fault worker_hang --fault kill`.
- The same runs showed that a hung attempt's CPU time raised its host's cost, and with it the timeout
  that should have ended the attempt. Costs are now sampled only when an attempt advances.
