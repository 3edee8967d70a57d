# The verifier ends its own machine's turn if other labs overtake the audit (open)

- **Found by** an independent tester (a model), by reading. The simulator shows it.
- **Symptom.** A peer's workers and its verifier share a fault, and its remote host is slow. The pool delivered 13 wrong steps of 16, with a turn of 4.
- **Cause.** The other labs finish the step that waits for the remote host's audit. That audit continues on the verifier, whose agreement ends the turn.
- **First failed attempt.** The machine stayed overdue after such a verdict. A healthy lab whose remote host was only twice as slow then delivered nothing after its first turn:
  3 steps of 24 instead of 19. A fix needs an audit on a remote host that outlasts its step, with its own copy of the weights.
- **Second failed attempt.** After such a verdict, a remote worker got one shard of each assignment and kept it, and the verifier audited that. Its agreement ended the local machine's turn.
  The prototype had about 25 lines, and was undone. The table has its results. Where it delivered fewer wrong steps without finding the fault, a healthy lab lost exactly as many.
  With two open steps it bounded nothing; why was not examined.
- **Third failed attempt.** [An audit that outlasts its step](#an-audit-that-outlasts-its-step) found the fault, but stopped labs whose own machine was healthy. It was undone.
- **Why the verifier's samples of a remote host do not expose it.** They do, if that host finishes a task: with 4 shards and a host twice as slow, no wrong step was delivered.
  In the three undetected cases that were traced, the remote worker finished no attempt in 24 steps, since each step's weights were gone first. So there was no result to compare in either direction,
  and counting an agreeing sample as evidence about the verifier would change nothing; that was not built. Until such a host finishes a task, a healthy lab and a faulty one look the same.
  Any bound on the wrong steps therefore stops the healthy lab too, unless an audit outlasts its step. Even that audit would allow one turn plus its own duration.
- **Test.** `test_peer_machine_delivers_one_turn_of_wrong_steps_if_other_labs_overtake_its_audits` is expected to fail.

## Measurements of the second attempt

The pool's simulator, one seed, 24 steps. Other labs end each step half a shard's time after the local workers alone would. A turn has 2 steps for each machine.
Each cell has the steps that a healthy lab delivered with 1, 2 and 3 remote hosts of one worker, without and then with the second attempt.

| Shards, local workers | Open steps | Remote hosts as fast | 2 times slower | 10 times | 100 times |
|---|---|---|---|---|---|
| 1, 1 | 1 | 24, 24, 24 / 24, 24, 24 | 19, 21, 22 / 13, 5, 7 | 19, 21, 22 / 13, 5, 7 | 19, 21, 22 / 13, 5, 7 |
| 1, 1 | 2 | 24, 24, 24 / 24, 24, 24 | 19, 21, 22 / 21, 21, 21 | 19, 21, 22 / 21, 21, 21 | 19, 21, 22 / 21, 21, 21 |
| 4, 1 | 1 | 24, 24, 24 / 24, 24, 24 | 19, 21, 24 / 20, 21, 24 | 19, 21, 22 / 13, 5, 7 | 5, 3, 0 / 8, 0, 0 |
| 4, 1 | 2 | 24, 24, 24 / 24, 24, 24 | 19, 21, 22 / 21, 21, 21 | 18, 21, 21 / 20, 21, 20 | 18, 20, 21 / 20, 20, 20 |
| 8, 4 | 1 | 20, 22, 23 / 18, 18, 21 | 19, 21, 22 / 18, 20, 20 | 3, 21, 22 / 3, 5, 7 | 19, 21, 22 / 13, 6, 7 |
| 8, 4 | 2 | 24, 23, 24 / 24, 23, 24 | 20, 21, 22 / 21, 21, 21 | 18, 20, 21 / 20, 20, 20 | 17, 19, 20 / 19, 19, 19 |

Without the attempt, a faulty machine was found in all 36 cases with hosts up to twice as slow, after at most 7 wrong steps, and in 1 of the 36 slower ones. With it, in 36 and 4.

Some cells are low without the attempt too. With 4 shards and a host 100 times slower, the scheduler gave that host a shard again and again, and the step was late.
With 8 shards and one host 10 times slower, the local tasks were late after the first overtaken audit; with two shards' time of slack, they were not.
These steps have a fixed share and deadline, which a mesh would adapt. Neither case was tried with a mesh.

## An audit that outlasts its step

The prototype added 136 source lines, and changed no message or stored format.

- The verifier's agreement still ended the turn. An idle remote worker then left the open steps, and repeated that task on the sample's copy of the weights. No step waited for it.
- The peer kept that copy, and used a second one for the verifier's later samples. Without it, those would have had to wait for the slow host.
- A required audit other than an overdue sample, or the loss of all local workers, preempted the repetition. A timeout ended one without progress.
- A mismatch suspended the local workers, as a tie does. It excluded no host.

All figures are from the pool's simulator with one seed. Neither a mesh nor real processes were tried.
The first table has the test's pool for 48 steps: one shard, one local worker, and remote hosts that are 12 times slower, so that an audit takes 8 steps.

| Fault | Delivered steps without the prototype | With it |
|---|---|---|
| None | 39 | 44 |
| The peer's machine, from the start | 39, undetected | 11, then suspended |
| The peer's machine, after 6 steps | 39, undetected | 24, of which 19 after the fault's start, then suspended |
| The peer's machine; the remote worker is replaced every 6 steps | 35, undetected | 40, undetected |
| The only remote host | 39 | 11, then none |
| One of two remote hosts, for the first 16 steps only | 41 | 12, then none |

A second comparison had 32 steps, the second attempt's three pool sizes, 1 or 2 open steps, and 1 or 2 remote hosts that were as fast, 2 or 10 times slower.
With hosts 10 times slower, the faulty machine was found in 11 of 12 cases after 10 to 13 wrong steps, instead of in 1. The twelfth delivered only 3 steps either way.
The other 24 cases did not change. No host was excluded, and no healthy pool had a mismatch or a wrong sum.

Why it was undone:

| Problem | Cause |
|---|---|
| A healthy lab with 8 shards, 4 local workers, one open step and one equally fast host delivered 15 of 32 steps instead of 27. The other 35 healthy cases lost at most one step | A step was late while the remote worker was outside it, and so were all 12 later ones, although that worker had returned. Why they stayed late was not examined |
| One wrong result of a slow host stopped a lab with a healthy peer's machine and a healthy third host | Only a remote host's task within a step ends a tie, and no slow host finishes one. Without the prototype, the faulty host's results never entered a sum |
| The wrong steps still had no limit if the remote workers lived shorter than one audit | The repetition saved no boundary values, so each new worker began again |

A fix also needs a tie-break and boundary values that outlast their step, and must leave a host that is fast enough in the open steps.

The test would still fail: it allows 4 wrong steps, and the prototype delivered 11. A fault that begins just after a sample needs one turn and up to two audits.
In that test, no remote result can exist during the first 8 steps, so a pool that delivers only 4 of them when faulty also delivers only 4 when healthy.
