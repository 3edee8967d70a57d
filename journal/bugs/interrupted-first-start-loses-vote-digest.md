# An interrupted first start after an upgrade cost a recovery

- **Found by** an independent tester (a model), in the fix for restores that set no mtime.
- **Symptom:** a peer was stopped while its first start after commit ce3ffbc restored its state. 2 of 3 peers then stalled.
- **Cause:** a start rewrites the votes, but saved its data id only later. The next start took the newer votes for a restore.
- **Fix:** the data id is saved as soon as the votes have passed that check, before they are rewritten.
- **Still open:** if the last start of ce3ffbc itself was interrupted, the files equal a restore in place, which must recover.
- **Cost:** none.
- **Test:** `test_digest_of_an_earlier_release_outlasts_an_interrupted_start`, whose second case is expected to fail.
