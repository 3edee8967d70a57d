# `report` and `log > FILE` ended with a traceback on a full disk

- **Found by** an independent tester (a model).
- **Symptom.** Status 1, a traceback, and none of the tables of `report`.
- **Cause.** An `OSError` without a file name was raised again, and `report` saved its figure before it printed.
- **Fix.** A disk error gives one line and status 2, also at the final flush. `report` prints first, and names its output.
- **Cost.** None.
- **Test.** `test_output_on_a_full_disk_gives_one_line`.
