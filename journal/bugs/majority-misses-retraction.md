# A majority commits sums that a cut-off lab has retracted

- **Found by** a tester (a model), with real peers, and open. The expected failure is `test_a_majority_commits_no_sums_that_a_cut_off_lab_has_retracted`.
- **Symptom.** A host computed a small error for several steps, and its lab released those sums. The lab was cut off, and a canary then convicted the host.
  The other two labs committed the sums.

## No protocol prevents it

Take any protocol that keeps P4, and that sometimes commits a term which no second machine has repeated. Let H be a history without faults in which it does so, for a term
of lab A's host, and in which the others are a majority.

1. Let H' be H with two changes: that term is slightly wrong, and A is cut off right after the last message that it sends before the others commit.
   No check has read the term, so every decision is as in H, and the others commit it. Any confirmation, lease or vote of A that they require has been sent.
2. Let the cut last, and let a later canary or sample convict the host. No message of A arrives, so the others cannot tell this history from H', and commit the term.
   Messages may be delayed without bound, so the conviction can precede the commit, however short the protocol makes that interval.

So a protocol must repeat every term before its lab's last message. That is `audit_fraction = 1`, which doubles the work. Anything less only moves the moment after which
a conviction is too late. The cut is not even needed: a conviction after the commit leaves the same wrong step, as [the guarantees](../../docs/guarantees.md#faulty-workers) say.

## Options that would shorten the interval

| Option | Outcome |
|---|---|
| Release a step's hold only after its sample | Not built. Each step would wait for the verifier's task, on one core. The tester's run had no sample: `audit_fraction` was 0 |
| A canary on each worker after its last task of each step | Not built. About 0.5 s on every step's critical path, and it misses faults that are intermittent or need real data |
| Release a step only after its predecessor has committed | Not built. Every proposal would wait for the slowest lab's commit, which `gradient_delay` exists to avoid |
| The leader computes a step again if a lab with sums in it is unreachable before the proposal | Built, in four lines: `StepHolds.find_expiry` also checked the holders of released holds, before each decision. Rejected |

The last option targets the tester's case, in which the majority itself stalled for longer than the link timeout. It did not pass the test above, in which only A is cut off, since the leader
proposes before the timeout. But a killed peer's links close at once, so it took effect for kills, after which nobody retracts anything.

The table gives the simulated seconds for three steps of four labs in `tests/support/lab_model.py`, with 512 shards and `peer_slowdown` = 10. A follower is killed when the
leader has the whole gradient. Each entry is the mean of ten seeds, and their range.

| `gradient_delay` | Today | With that option |
|---|---|---|
| 0 | 80 (72 to 88) | 116 (109 to 126) |
| 1 | 67 (56 to 79) | 93 (79 to 103) |

**Wrong guess:** that the option would cost a step at every kill. Before the gradient is complete it cost at most 2 s on average, since the killed lab's terms in its own chunks are lost anyway.
