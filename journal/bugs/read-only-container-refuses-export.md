# `export` and `verify` were refused in a read-only container whose memory held them

- **Found by** an independent tester (a model), in a fix that was never released.
- **Symptom.** Status 2, "cannot create a spill file", under a limit of 400 MiB where 237 MiB are enough.
- **Cause.** A refused spill file had become an error as soon as the allocator's limit was reached. That limit leaves a window for the pages of spill
  files.
- **Fix.** While no spill file exists, the allocator uses that window before it fails.
- **Cost.** None.
- **Test.** `test_a_command_without_any_spill_file_uses_its_window`.
