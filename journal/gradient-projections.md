# Comparing PyTorch results between hosts

**Problem.** PyTorch's bits depend on the CPU type, so audits accepted two terms whose norms were within a factor of 1.9. At
`audit_fraction = 1`, a host that negated its gradients after its start made 8 of 8 committed steps wrong.

**Choice.** A term carries 16 sums of disjoint sets of its integers, with fixed random signs, as bf16: 32 bytes, and 1 ms for a chunk of 2^19
values. Two terms agree if the distance between those vectors is at most 25% of the longer one, plus 4 quanta.

The table has the largest relative distance over 16 shards of step 1, with 6 layers of width 128 and 64 positions. The other CPU types were
emulated on one machine with `ATEN_CPU_CAPABILITY`, `ONEDNN_MAX_CPU_ISA` and `MKL_ENABLE_INSTRUCTIONS`. In `"full"` precision all were below 0.001.

| Model, `"mixed"` | One chunk, AVX2 | One chunk, SSE | Whole shard, SSE | Smallest distance to another shard's chunk |
|---|---|---|---|---|
| GPT-2 | 0.008 | 0.010 | 0.006 | 0.93 |
| Llama | 0.009 | 0.010 | 0.007 | 0.86 |
| `examples/custom_model` | 0.016 | 0.018 | 0.010 | 0.77 |
| ReLU experts with top-1 routing | 0.056 | 0.067 | 0.044 | 0.78 |

A negated gradient has the distance 2, and a doubled one 0.5. Trained weights, deep models and ARM were not measured.

| Rejected | Why |
|---|---|
| A tolerance of 5% | Honest hosts exceed it when a token changes its expert |
| One projection | It is often near zero, so no relative tolerance fits it |
| No absolute tolerance | A gradient far below one quantum rounds to a few ones, and any difference can move one of them |
| 16 dense projections | 16 times the multiplications |

`tests/pool/test_negated_gradients.py` repeats the fault in real processes: all 8 steps equal the reference's.

Hosts of one CPU type are now [compared by their bits](bugs/torch-audits-across-cpu-types.md), and that entry has the distances with trained weights.
