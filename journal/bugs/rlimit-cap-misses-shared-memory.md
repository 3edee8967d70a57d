# The rlimit caps counted too little or too much

- **Found by** independent testers (models).
- **Symptom:** under `rlimit`, a custom model with an anonymous `mmap` held 1,418 MiB with a cap of 1,024 MiB. Under
  `address-space`, a cap that the plan accepted let no worker start, with the error "cannot join thread before it is
  started".
- **Cause:** RLIMIT_DATA omits shared mappings. RLIMIT_AS counts libraries, which the plan omits. The runtime joined a
  thread that had failed to start, which hid the first error.
- **Fix:** `AddressLimit` keeps the soft RLIMIT_AS at the cap plus the read-only file mappings. An audit hook lifts it
  while a library loads, and adjusts it before each `mmap` of Python. It is the cap under `address-space`, and joins
  RLIMIT_DATA for custom models.
- **Rejected:** polling resident memory, which a worker outruns; a limit that is set after the factory has run, which
  the factory can exceed; and deducting libraries from the plan, since a peer does not know its pilots' libraries.
- **Cost:** under `address-space` the limit is soft, so model code could raise it on purpose. A read-only file that
  native code maps counts until the next adjustment, so one that is larger than the free part of the cap fails. Socket
  buffers, tmpfs files and child processes still count only in a cgroup.
- **Test:** tests/launch/test_rlimit_caps.py.
