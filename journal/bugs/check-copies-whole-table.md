# The check of a custom model copied a whole table for a few of its rows

- **Found by** an independent tester (a model), in the fix that gives the check its own storage.
- **Symptom.** With 8,000 rows of a memory-mapped table of 2,000,000 as a parameter, the first start exceeded the peer's budget, and the kernel killed its probe.
- **Cause.** `create_private_modules` cloned each parameter's whole storage.
- **Fix.** It clones the bytes from the first to the last element that the tensors cover. A slice of columns still spans its table.
- **Cost.** Not measured.
- **Test.** `test_only_the_used_rows_of_a_larger_table_are_copied`.
