# A leftover snapshot beside a restored backup became a committed step

- **Found by** an independent tester (a model).
- **Symptom:** all labs went back to a backup, and one unpacked it beside its `checkpoint-16`. They trained to step 15, and the others
  then committed an amended step 16. That lab's start logged the abandoned step 16, and crashed at step 17.
- **Cause:** a start logged any snapshot whose record continued the log, to finish an interrupted download. Retrained steps repeat the
  abandoned ones' hashes, so the leftover continued it too.
- **Fix:** a member of several logs no snapshot beyond the committed step of its vote. Only a directory without any vote still trusts them.
  A damaged log is also [repaired from the snapshot of the accepted record](own-snapshot-of-last-step-is-ignored.md).
- **Cost:** a peer that stops between finishing a download and logging it fetches that snapshot again.
- **Test:** `test_snapshot_of_the_next_step_is_logged_only_if_the_vote_shows_its_commit`.
