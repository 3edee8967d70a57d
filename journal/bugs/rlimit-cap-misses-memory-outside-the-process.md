# The rlimit caps missed child processes, tmpfs files and socket buffers

- **Found by** a developer (a model), while fixing the caps for shared mappings.
- **Symptom.** Under `rlimit` or `address-space`, a custom model held more than the cap, for any time, in child processes, in files on a tmpfs, or in the buffers of its own sockets.
- **Cause.** An rlimit covers one address space. Each child gets a limit of its own, and the other two are mapped nowhere.
- **Fix.** Every 0.1 s, a worker with a custom model adds up the private memory of itself and its descendants, the tmpfs files that any of them has open for writing or that it has created from Python, and its socket buffers. Above the cap it kills its descendants and exits as out of memory.
- **Rejected.** Dividing the rlimit among children, or forbidding them, breaks models that compile a kernel. RLIMIT_FSIZE limits each file, on any file system, and not their sum.
- **Still open.** The excess lasts until the next measurement. Not counted: a tmpfs file that native code or a child has written and closed, a process that has left the worker's tree, and a child's sockets and anonymous shared mappings. The kernel attributes those only to a cgroup. `test_closed_tmpfs_file_of_a_child_counts_against_the_cap` is expected to fail.
- **Cost.** One `stat` of each descriptor every 0.1 s, and under `address-space` a thread with a stack of 2 MiB. Built-in models have neither.
- **Test.** `test_memory_outside_the_address_space_counts_against_the_cap`, `test_memory_that_is_shared_or_only_read_counts_at_most_once`.
