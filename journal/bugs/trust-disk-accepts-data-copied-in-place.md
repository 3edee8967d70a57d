# `--trust-disk` accepted a `data/` that was copied into an earlier directory

- **Found by** an independent tester (a model).
- **Symptom:** a lab moved back by copying only `data/`. The copy voted without recovery, while its original stayed current.
- **Cause:** the target's own `vote-location` still matched, and `data/start-location` was consulted only without that file.
- **Fix:** a `start-location` of another directory always marks a copy.
- **Cost:** a damaged `start-location` does so too.
- **Test:** `test_data_that_is_copied_into_an_earlier_directory_is_recognized`.
