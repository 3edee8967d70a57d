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

**Undeclared data files** remain. Native code opens files without any event that Python sees, and a model may read files that differ for good
reason, such as `/proc/cpuinfo`. No finite sample can show that two functions are equal, so only audits of real shards bound that fault.
