# A second upgrade needed a recovery if the earlier release had fetched `data/` again

- **Found by** an independent tester (a model).
- **Symptom:** a lab upgraded, went back to commit ce3ffbc, lost `data/` and recovered. At its next upgrade, 2 of 3 peers
  stalled, and `--trust-disk` called the directory a copy.
- **Cause:** `vote-location` and the digest's data id still named the lost `data/`, since ce3ffbc updates neither.
- **Fix:** a `data/` that only earlier releases have run is judged as at a first upgrade, unless its votes show a restore
  or the rest of the location differs.
- **Cost:** none.
- **Test:** `test_data_that_an_earlier_release_has_fetched_again_is_no_copy`.
