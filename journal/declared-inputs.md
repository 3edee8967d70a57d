# Custom models declare their inputs

**Problem.** The fingerprint inferred a model's code from its import statements, with other rules for packages from an index. So labs that
installed one helper in two ways refused each other. And a variable that differed on one pilot changed results, unless the function sample,
whose values are near 1, happened to show it.

**Choice.** The run config lists files, libraries and variables. Numerics version 5 selects these rules, since an empty declaration is valid,
and a wiped peer has only `founders.toml` to tell an old run from a new one. The inference stays, frozen, for version 4.

| How to find an undeclared module | Result |
|---|---|
| Compare `sys.modules` before and after | Not built: PyTorch and transformers import whichever optional packages a machine has |
| An entry of `sys.meta_path` | Not built: it misses modules that are loaded by path, which the inference covered |
| Wrap `SourceFileLoader.get_code`, and raise if a declared file is the importer | Failed: the function check treats a stage's exception as a result, so the user read only that results differ. A model can catch it too |
| The same, but end the process | Chosen. Only workers and probes are wrapped, never a user's program |

Removing variables from workers alone would be silent: a user who exports `LIMIT=30` would train the default, and `reference` would not.
So the probe also ends if a declared file reads a variable that its parent process has and the run does not declare.

## Data files and the machine's variables

The first version left both open, so a clamp limit from a file, or from a `BURSTMESH_*` variable, could differ on one host and commit wrong steps.
The guess was that no fix exists, since native code opens files unseen. But a model's own code is Python, and so are the loaders of NumPy and PyTorch.

| How to find an undeclared file | Result |
|---|---|
| Landlock, or a mount namespace, with a list of readable paths | Not built. Landlock needs Linux 5.13, and batch systems often forbid namespaces. Both must allow every directory from which the dynamic loader may read. A refusal is an ordinary error, so a model that catches it would train its default silently |
| Compare the digests of whatever each worker reads with its peer's | Not built: labs would still differ from each other |
| An audit hook that ends the process, if a declared file is on the stack and no library is being imported | Chosen. It also sees `numpy.load`, `torch.load` and `pkgutil.get_data`. `os.stat`, `safetensors.safe_open`, `torch.from_file` and `torch.jit.load` raise no audit event, and are wrapped |

A file that does not exist is no error. It is then absent in every process that computes, since any that finds it ends.
`os.environ` hides every undeclared variable from the model's files, while libraries keep those of the machine.

## What remains has no fix

A model is a program that runs in the worker's process, and may call native code. A fix would have to do one of three things.

| Approach | Why it fails |
|---|---|
| Compare more results | Take any scheme that commits a shard which only one machine has computed, and a model that reads its machine only for that shard's activations. Every comparison has the result that it has for a deterministic model, so the scheme commits the shard. Comparing all shards is `audit_fraction = 1`; PyTorch's bits depend on the CPU type, so even that must accept a difference as small as its rounding |
| Decide from the code whether the result depends on the machine | That is a property of the program's function, so it is undecidable |
| Deny every input that differs between machines | `cpuid`, `rdtsc` and the vDSO's clock need no system call, and PyTorch uses the first to select its kernels. It, the dynamic loader and the import system also list directories and read `/proc`, from the same process. Only an emulator could make them equal |

An audit hook could refuse single channels, such as a listing or a child process that Python code starts. That was not built: it sees that an input is read, not that the result
depends on it, so it would refuse a package that lists its own modules or logs its Git commit, and the native channels would remain.
Such a model breaks the documented rule that it is deterministic, and audits of real shards bound it like a faulty host.
`test_variable_that_native_code_reads_is_refused` is the expected failure.

A run of numerics version 4 or earlier has no declaration. Refusing its files would stop it for good, and its fingerprint has no digest that says which copy is right.
