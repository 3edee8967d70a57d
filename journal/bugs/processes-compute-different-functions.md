# Processes computed different functions from one custom model's source

**Found by** independent testers (models). Each command exited with status 0.

| Symptom | Cause | Fix |
|---|---|---|
| Layer settings from a set of two strings differed between workers | The first start compared three processes, which can agree by chance | The run's function is that of `PYTHONHASHSEED=0`. Launched workers get that seed. Any other process that computes or exports compares its outputs and gradients, bit for bit, with a child that has it |
| A factory read an environment variable that workers do not inherit: loss 0.65, the reference's 3.53 | A worker compared only source, names and shapes | A worker compares a sample of each stage's output with its peer's, and members compare theirs in the handshake. Later starts, `verify` and `export` compare it with the first start's. `local` refuses at once, since it would relaunch workers without end |
| `api.export_model` wrote the buffers of a module that was imported before an edit, or that drew a table at import | The fingerprint is of the file, and the export called the imported module | The comparison with a child process |

The fingerprint also has the layers' constructor arguments and functions, since no seed orders a set of objects.

- **The sample.** CPU types round differently, so it has a tolerance: 0.1%, or four times the effect of
  perturbing parameters and inputs by 2^-14 in both directions. Between PyTorch's scalar and AVX-512 kernels, stages with
  attention, bf16, expert selection and quantization used at most 5% of theirs. Another architecture was not tried.
- **Rejected.** More probe processes only lower the chance. A seed for all workers would change the checksums of
  an earlier run that sets its own. A rounded sample in the fingerprint would sometimes differ between CPU types,
  and hashing every attribute and global would refuse harmless ones, such as a thread count.
- **Limit.** A difference within the tolerance is
  found only if the hash seed or a local mesh's variables cause it.
- **Cost.** Every start of a custom model's worker takes one more forward pass and calls of the factory. With another
  hash seed, it also takes a child process and up to four shards, as do `reference`, `verify` and `export`.
- **Tests.** `tests/model/test_factory_function.py`, `test_function_sample.py`.
