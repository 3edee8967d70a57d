# The verifier and a worker on the peer's machine outvoted healthy hosts

- **Found by** an independent reviewer (a model). It was a regression of [the verifier](../canary.md).
- **Symptom.** The peer's machine had workers, and a fault that no canary shows. The pool excluded healthy hosts, and delivered wrong sums.
- **Cause.** Any two results that agreed were a verdict, also two of one machine. A worker beside the verifier could give the third result.
- **Fix.** `pool/audits/ties.py`: that machine has one vote. A tie is recorded in `hosts.json`, and takes all tasks from its workers.
- **Cost.** A lab with local workers and one faulty remote host computes nothing until a third host joins, or an operator decides.
- **Test.** `tests/pool/test_faulty_peer_machine.py`.

Before the fix, in the simulator, with 4 shards, for 10 steps from the fault's start:

| Remote hosts | Local workers | `audit_fraction`, error | Wrong steps | Outcome |
|---|---|---|---|---|
| 1 | 1 or 2 | 1 or 0.25, one bit; 0.01, factor 100 | 10 | The healthy host was excluded |
| 2 | 1 | 0.25, one bit | 10 | Both healthy hosts were excluded |

Now no wrong sum leaves these pools after the first mismatch.

| Option | Result |
|---|---|
| Make the peer's machine an ordinary suspect | The verifier confirmed its next task |
| Let its workers compute, and require a remote audit of each task | Not built: without a remote host, the lab would claim cores whose sums never leave |
| A tie never excludes | A host with one wrong sample would pass its next audit and stay. The accusation is deferred instead |
| Defer whenever a third host is connected | Built first. Beside a hung or throttled host, the faulty one's work was repeated for ever |
| Every party of an undecided audit is an opponent | Built first. A host that had only resumed from the faulty one's boundary then shielded it |

Two results are evidence, not proof: a fault of the peer's machine that shows on one shard and not on the next gets a healthy host excluded.
So does a faulty verifier beside one remote host. Two parties give the same evidence whichever is wrong, so the pool stops using both, and
`readmit` ends that. It costs that lab's time, and no result.
