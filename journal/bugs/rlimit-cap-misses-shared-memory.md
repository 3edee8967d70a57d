# The rlimit caps counted too little or too much

- **Found by** independent testers (models).
- **Symptom:** under `rlimit`, a custom model with an anonymous `mmap` held 1,418 MiB with a cap of 1,024 MiB. Under
  `address-space`, a cap that the plan accepted let no worker start, with the error "cannot join thread before it is
  started".
- **Cause:** RLIMIT_DATA omits shared mappings. RLIMIT_AS counts libraries, which the plan omits. The runtime joined a
  thread that had failed to start, which hid the first error.
- **Fix:** `AddressLimit` keeps the soft RLIMIT_AS at the cap plus the read-only file mappings. An audit hook lifts it
  while a library loads, and adjusts it before each `mmap` of Python. It is the cap under `address-space`. Under
  `rlimit`, `SharedMappingLimit` refuses a custom model's `mmap` above the cap. It also measures the writable mappings
  every 0.1 s, and ends the worker if they exceed the cap.
- **Failed first fix:** `AddressLimit` also ran beside RLIMIT_DATA. An independent tester (a model) showed that no
  worker started if a native library, such as safetensors, mapped a large file read-only, since no audit event
  announces that. Such a model had trained before the fix.
- **Rejected:** polling alone, which a worker outruns; a limit that is set after the factory has run, which
  the factory can exceed; and deducting libraries from the plan, since a peer does not know its pilots' libraries.
- **Cost:** under `address-space` the limit is soft, so model code could raise it on purpose, and a read-only file that
  native code maps counts until the next adjustment. Under `rlimit`, a native shared mapping, or private memory that
  grows beside a shared mapping, can exceed the cap until the next measurement.
  [Other memory](rlimit-cap-misses-memory-outside-the-process.md) is measured too.
- **Test:** tests/launch/test_rlimit_caps.py.
