# `local` ignored other `files` for an added source in effect

- **Found by** an independent tester (a model).
- **Symptom:** run.toml named files with other tokens. `local` and `amend` exited with 0 and no warning, and the mesh trained on the
  old files, so its checksums differed from those of `reference` on that run.toml.
- **Cause:** `pin_amendments` gave such a table the committed digest, and the peer ignored it as a proposal that had lost.
- **Fix:** `local` and `run_local_mesh` refuse it, unless no later step uses the source. `amend` only warns, since a lab whose
  proposal lost has such a table and must still approve later lists.
- **Cost:** if both locations have files, the command hashes the table's, as the peer did. Both use one cached scan, so a refused
  `local` leaves that scan and its manifest in a peer's directory.
  The digest depends on the ids' width, so `local` also refuses a uint32 copy of equal uint16 tokens, which it accepted before.
- **Test:** `test_other_files_of_an_effective_source_are_refused`.
