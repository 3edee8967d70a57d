# The rlimit caps missed child processes, tmpfs files and socket buffers

- **Found by** a developer (a model), while fixing the caps for shared mappings.
- **Symptom.** Under `rlimit` or `address-space`, a custom model held more than the cap, for any time, in child processes, in files on a tmpfs, or in the buffers of its own sockets.
- **Cause.** An rlimit covers one address space. Each child gets a limit of its own, and the other two are mapped nowhere.
- **Fix.** Every 0.1 s, a worker with a custom model adds up the private memory of itself and its descendants, the tmpfs files that any of them has open for writing or that it has created from Python, and its socket buffers. Above the cap it kills its descendants and exits as out of memory.
- **Rejected.** Dividing the rlimit among children, or forbidding them, breaks models that compile a kernel. RLIMIT_FSIZE limits each file, on any file system, and not their sum.
- **Replaced.** The excess lasted until the next measurement, and only a cgroup counts closed tmpfs files and detached processes. So [custom models now need a cgroup](../custom-model-caps.md), and the polling is gone.
