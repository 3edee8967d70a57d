# No start skips its recovery

## The problem

`--trust-disk` let a peer vote without a recovery. A copy that recovers supersedes its original in every majority, but one
that skips recovery tells nobody. So commit 123f9b9 tried to recognize copies, by inode numbers, ctimes, birth times and
superblocks. A file server's rollback keeps all of those, and equals a process restart.

## Options

The model check got two faults: a member moves to a second machine, and later returns to its old disk and vote hash.
The bounds are three members, one step and two campaigns.

| Option | Result |
|---|---|
| Keep the option | Two records are chosen for one step (`test_model_check_finds_a_copy_that_skips_recovery`) |
| Delete the vote hash too | Not built: two of three peers could not resume after a process restart |
| Keep the hash, delete the option | Chosen. No violation in 931,624 states, nor in 654,114 if a campaigning member moves |

The model check has fixed members, so the inode number and ctime of `data-id` still void a copy's hash, and heartbeats
still carry incarnations.

## What it costs

If one of three labs is gone and another reboots, they wait or [fork](one-member-or-several.md).

A hash of commit 123f9b9 is adopted, or an upgrade would need 11 of 16 peers. One of ce3ffbc has no `data-id`. Judging it
by the mtimes of the votes had two known failures, so it is now void, and a direct upgrade from ce3ffbc costs one recovery.
