# A mesh that was restored from a live backup stalled at an abbreviated record

- **Found by** independent testers (models).
- **Symptom:** "catching up: at step 32 of 160" for good on a connected mesh.
- **Cause:** no member had the complete record, and no leader proposes a logged step.
- **Fix:** a recomputed record counts as the committed one if it has the abbreviated record's hash. `status` says that
  no member holds the step.
- **Cost:** none. With the torch engine on another CPU type the hash differs, and the stall stays.
- **Test:** `test_restored_mesh_computes_steps_again_whose_records_are_abbreviated`.
- **Still open:** the peers could exit and name `fork`, as a lone member does; that was not tried.
  `test_restored_mesh_that_cannot_reproduce_an_abbreviated_record_names_a_fork` is expected to fail.
