# The rlimit caps miss child processes, tmpfs files and socket buffers (open)

- **Found by** a developer (a model), while fixing the caps for shared mappings.
- **Symptom.** Under `rlimit` or `address-space`, a custom model holds more than the cap in child processes, in files on a tmpfs, or in the buffers of its own sockets.
- **Cause.** An rlimit covers one address space. Each child gets a limit of its own, and the other two are mapped nowhere.
- **Not fixed.** No fix was tried. Polling could find children, but the kernel attributes tmpfs pages only to a cgroup. `enforcement = "cgroup"` avoids the bug.
- **Test.** `test_memory_outside_the_address_space_counts_against_the_cap`, expected to fail.
