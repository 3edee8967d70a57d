# A lab that only votes failed `/health` after a pilot left

- **Found by** an independent tester (a model).
- **Symptom:** 503 with `lacks_workers`, until a restart.
- **Cause:** one worker made the detector expect workers for good, against the documented exemption.
- **Fix:** only the configuration decides. One row of the unit test had asserted the old behavior.
- **Cost:** none.
- **Test:** `test_only_a_lasting_lack_of_expected_workers_counts`.
