# An empty table blocked later amendments

- **Found by** an independent tester (a model).
- **Symptom:** the output of `amend --list` was refused as a change of an amendment in effect.
- **Cause:** an empty table counts in the digest, but was not printed.
- **Fix:** it is printed as `{}`. Dropping it on loading would not have helped the runs that have committed one.
- **Cost:** none.
- **Test:** `test_printed_list_with_an_empty_table_loads_back_equal`.
