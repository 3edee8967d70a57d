# A second upgrade needed a recovery if the earlier release had fetched `data/` again

- **Found by** an independent tester (a model).
- **Symptom:** a lab upgraded, went back to commit ce3ffbc, lost `data/` and recovered. At its next upgrade, 2 of 3 peers
  stalled, and `--trust-disk` called the directory a copy.
- **Cause:** `vote-location` and the digest's data id still named the lost `data/`, since ce3ffbc updates neither.
- **Fix:** a `data/` that only earlier releases have run is judged as at a first upgrade, unless its votes show a restore,
  its `identity` is newer than its last commit, or the rest of the location differs.
- **Failed attempt:** without the check of `identity`, a `data/` that `cp -r` had restored passed, and committed a second history.
  A tester (a model) found that; `test_plain_copy_of_an_earlier_releases_data_is_a_copy` shows it.
- **Cost:** none.
- **Test:** `test_data_that_an_earlier_release_has_fetched_again_is_no_copy`.
