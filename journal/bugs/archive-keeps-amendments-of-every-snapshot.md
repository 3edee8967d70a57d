# Every snapshot left a copy of the amendments in the archive and in memory

- **Found by** an independent tester (a model).
- **Symptom:** with a list of 0.7 MB, both grew by 41 KB a step instead of 220 bytes.
- **Cause:** the archive kept each snapshot's record complete, also after its checkpoint was removed.
- **Fix:** a record stays in `log` while its step is a snapshot. It is then archived complete only for a permanent step, or if its checkpoint lacks its own copy. A server takes an offered
  checkpoint's record from that copy. Equal lists share one object in memory.
- **Cost:** a removable checkpoint has only its own copy of its complete record, like that of its chunks. Existing archives do not shrink.
- **Test:** `test_archive_keeps_no_complete_record_of_a_removable_checkpoint`. An older test had expected the complete records.
