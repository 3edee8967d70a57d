# The verifier ends its own machine's turn if other labs overtake the audit (open)

- **Found by** an independent tester (a model), by reading. The simulator shows it.
- **Symptom.** A peer's workers and its verifier share a fault, and its remote host is slow. The pool delivered 13 wrong steps of 16, with a turn of 4.
- **Cause.** The other labs finish the step that waits for the remote host's audit. That audit continues on the verifier, whose agreement ends the turn.
- **First failed attempt.** The machine stayed overdue after such a verdict. A healthy lab whose remote host was only twice as slow then delivered nothing after its first turn:
  3 steps of 24 instead of 19. A fix needs an audit on a remote host that outlasts its step, with its own copy of the weights. That was not built.
- **Second failed attempt.** After such a verdict, a remote worker got one shard of each assignment and kept it, and the verifier audited that. Its agreement ended the local machine's turn.
  The prototype had about 25 lines, and was undone. The table has its results. Where it delivered fewer wrong steps without finding the fault, a healthy lab lost exactly as many.
  With two open steps it bounded nothing; why was not examined.
- **Why the verifier's samples of a remote host do not expose it.** They do, if that host finishes a task: with 4 shards and a host twice as slow, no wrong step was delivered.
  In the three undetected cases that were traced, the remote worker finished no attempt in 24 steps, since each step's weights were gone first. So there was no result to compare in either direction,
  and counting an agreeing sample as evidence about the verifier would change nothing; that was not built. Until such a host finishes a task, a healthy lab and a faulty one look the same.
  Any bound on the wrong steps therefore stops the healthy lab too, unless an audit outlasts its step. Even that audit would allow one turn plus its own duration.
- **Test.** `test_peer_machine_delivers_one_turn_of_wrong_steps_if_other_labs_overtake_its_audits` is expected to fail.

## Measurements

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
