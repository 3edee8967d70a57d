# Faults of a peer's machine that commit a wrong step (open if the fault repeats)

- **Found by** a model's review; the guarantees listed them as limits. The simulator reproduces each.
- **Symptom:** a wrong step committed, which only `verify --recompute` finds.

The costs are for 354M parameters, from one measurement of each operation on a loaded AVX-512 machine. Whole steps were not timed.

| Fault | Cause | Fix | Cost |
|---|---|---|---|
| A bit changes in the initial weights or moments before the state's first hash | That hash included the change | The weights are created until two results have one hash, and only one result is held at a time. State 0 is compared with that hash after its chunks are hashed | 4.5 s at a first start. With `init_from`, a second load |
| The only computing lab converts its weights wrongly, and the others' digests arrive after the step | No proposal waits for those digests | Every peer converts each chunk twice in one pass. The second digest enters the cross-check before any sum leaves | 0.25 CPU-seconds a step without `gradient_delay` |
| A token changes after it has been read | Workers and audits got the same copy | The read's job hashes the tokens, and the hash is checked before an assignment's last sum leaves | Twice 5 ms for 2,048 sequences of 1,024 |
| A faulty vector unit rounds a sum wrongly twice | Both roundings ran the same instructions | The second one uses the portable kernel | 1.1 ms instead of 0.4 for each owned chunk |

- **Changed behavior:** with two members, one that always converts wrongly now finds that by itself, and restores its state again and again, as a lone one did.
- **Still open:** a changed bit in a custom factory's weights, which [are created only once](check-overwrites-a-pretrained-table.md). Also if both conversions of the only computing lab, both roundings of an owner, or the evaluations of a majority or a lone member are equally wrong.
  No check within one machine can exclude that, since the machine also computes the check. Another machine could. For a rounding it needs the sum's dropped bits,
  5 a value at 2,048 sequences, beside the 7 that it gets. For a conversion, each step would wait for another lab's digest. Neither was built.
- **Tests:** tests/simulator/test_unhashed_inputs.py and tests/peer/test_initial_state.py. Those of tests/simulator/test_undetected_faults.py are expected to fail.
