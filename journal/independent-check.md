# The independent check

## The problem

The simulator and the history checker were written together with the code that they test, and import
it. A wrong assumption could therefore be in both. This check was written afterwards, by a model that
had written none of the product, from the documents. `tests/audit/` imports nothing from `burstmesh`
or from the other tests. It uses the command line, `/metrics`, `/health`, signals, file operations
and its own loopback proxies.

Training is deterministic, so a lost step is recomputed and leaves no trace in the checksums. The
durability scenario therefore restarts every peer with `--workers 0`.

## The workload

Five peers train a 1.2M-parameter GPT-2 with odd sizes, two chunks in each large stage, 17 shards a
step and held-out shards every fifth step. One pool is relayed, with 10 workers and a fan-in of 3.
Three are direct. The fifth consists of pilot workers behind a proxy. The snapshot intervals are 3, 4,
5, 7 and 16 steps, so the peers prune at different steps. Workers are capped at 160 MiB.

## Promises and checks

| Promise | Check |
|---|---|
| P1: one checksum for each step | Every step in any peer's output, `status` or `log` is compared with every other |
| P2: equal to the reference | The same against `reference`; whole log lines too, and `verify --recompute` of the last step |
| P3: no reported step is lost | Two peers are cut off, three commit, all are killed, two of those three disks are damaged, and a random half reboots. Without workers, all five must reach the highest reported step |
| P3: no step is partly applied | `export` of a running peer equals the reference's export of that step, byte for byte |
| P4: a minority commits nothing | In a 2/3 and a 2/2/1 split, the stalled peers learn at most one more step |
| P4: a majority goes on | The side of three commits four steps, also when half of the other directions stall |
| P5: the memory cap | `VmHWM` of every worker every 2 s, and no out-of-memory report. The model is small, so this does not exercise splitting |
| Two bad disks of five are tolerated | Wiped, restored from an inconsistent copy, inverted bytes, truncated and removed files; also under a running peer, and with a kill during the catch-up |
| An old disk is not reported current | A peer that is `healthy` after a wipe or restore is at most one accepted step behind what was reported before |
| A full disk stops votes, and ends unaided | `RLIMIT_FSIZE` of 0 to 5 MB, which also tears writes. Once by hand on a full tmpfs, with a restart while it was full |
| A stall explains itself | A minority's `status` says `no majority`, and `/health` is 503 |
| A stall ends with its cause | After each scenario, all five are healthy and two steps further within 60 s |
| Killed workers are replaced | SIGKILL, SIGTERM and SIGSTOP of workers and of supervisors |
| Bad bytes close only their connection | Random bytes on the peer port; bits inverted, connections reset and links throttled by the proxies |
| Refusals name the cause, while training goes on | A second process on a directory, another seed with and without data, a corpus with other contents |
| Signals end a process cleanly | Exit status 0 after SIGTERM or Ctrl-C, and no traceback or unrequested exit anywhere |
| Nothing is left behind | Every descendant has ended 15 s after any signal, SIGKILL included |
| Disk use is bounded | At most six snapshot intervals of gradient files |
| `log`, `export` and `verify` work on a running peer | They must exit with 0 |
| Members can change | Removal, addition and a new key, each with a restart of another member during the change |
| A mere restart needs no recovery; `verify` finds corruption; another run's data is refused | By reading the code, then by the tests named below |

Not checked here: power loss (SIGKILL loses no unsynced write), clock jumps, the torch engine, meshes of
other sizes, credential expiry, gradients that are not finite, and memory growth over long runs.
