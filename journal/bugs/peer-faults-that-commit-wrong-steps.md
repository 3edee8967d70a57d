# Faults of a peer's machine that commit a wrong step (open)

- **Found by** a model's review; the guarantees listed them as limits. The simulator reproduces each.
- **Symptom:** a wrong step commits, which only `verify --recompute` finds.

| Fault | Why nothing detects it | What a fix would need; none was built |
|---|---|---|
| A bit changes in the initial weights before the state's first hash | That hash includes the change | A second creation of the weights, which doubles the first start's memory |
| The only computing lab converts its weights wrongly, and the others' digests arrive after the step | No proposal waits for those digests. Steps of 0.15 s were still caught in the simulator, so the test withholds the digests | A hold until another lab agrees, or else until a second conversion does |
| An owner rounds a sum wrongly twice | Only it has the complete sum | A second owner for each chunk, which doubles the sums' traffic |
| A token changes after it has been read | Workers and audits get the same copy | A hash from the read to the worker, or a second read for each audit |
| A majority, or a lone member twice, evaluates a step equally wrongly | Nothing contradicts it | None is possible without a further machine |

- **Tests:** tests/simulator/test_undetected_faults.py, all expected to fail.
