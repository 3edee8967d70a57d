# Faults in the middle of a step, with real workers

## Problem

Two tests of `tests/pool/test_worker_processes.py` failed in one run of a fresh clone. We repeated
both 24 times at b4e17e2, confined to 2, 4 and 6 cores of a busy machine, and logged the pool's events.
No sum was wrong and no step hung. Both tests raced with a step that takes half a second.

| Test | Failures | What the log showed |
|---|---|---|
| A root reducer is stopped at the peer's first total | 3 of 24, on 2 cores | Five tasks formed a group, and the sixth ran later and sent directly. The first total needs all six, so the group had ended, and there was no reducer to stop |
| The same | 1 of 24, on 6 cores | All 17 totals followed within 10 ms of the signal. The reducer's sums had already left, so nothing had to be replaced |
| The roots of the weight trees are stopped | 1 of 24, on 2 cores | The pool bypassed them and ended the step 1.92 s later. The test expected them to be unfit for serving, which takes 2 s of silence |

## Options

- Block the peer's event loop until the victim has exited, so that it grants no credit. The test did
  that. But credit for 8 chunks is outstanding, and a stripe has 8 or 9.
- Fail the reducer as soon as it exists (887c149). That is reliable, but the reducer holds no sum yet.
- Kill every holder of a sum (b4e17e2). The first total can still follow the last sum of that task.
- A larger model only makes the race rarer.
- Chosen: `tests/support/gated_worker.py`. One attempt, leaf or root passes on its early sums and
  withholds those from the middle of the chunk order on. The test injects its fault when the peer has
  a total. The step then cannot end without a recovery, on any number of cores.

Tests that expect a verdict about a silent worker run checked steps until the verdict holds. The
bounds on how soon that happens are tested in simulated time.

## The same race in the fault runner

`test_most_of_a_pool_fails_at_once[20-True]` failed once on 4 loaded cores because no reduction group
had formed, which takes 17 ready workers. Its faults waited only for step 3. In two repetitions the
first fault began with 5 and 15 of the 20 workers ready, and it slowed the others' start. A `pool`
fault with `waits_for_recovery` now waits until every worker process is ready. Waiting only for the
launches was not enough: in one run, three paused workers had just been disconnected as stuck, and the
kill hit no ready worker.
