# The check of a custom model copied a whole table for a few of its rows

- **Found by** an independent tester (a model), in the fix that gives the check its own storage.
- **Symptom.** With 8,000 rows of a memory-mapped table of 2,000,000 as a parameter, the first start exceeded the peer's budget, and the kernel killed its probe.
- **Cause.** `create_private_modules` cloned each parameter's whole storage.
- **Fix.** It clones the bytes from the first to the last element that the tensors cover, and a margin.
- **Failed attempt.** Without the margin, two buffers that were the same rows of a table covered their new storage. Another tester (a model) found that `init_from` then refused the model's own export.
- **Still open.** Columns, or two distant ranges of rows, span their table. A copy for each group of overlapping tensors was not tried.
- **Cost.** Not measured.
- **Test.** `test_only_the_used_rows_of_a_larger_table_are_copied` and `test_export_with_two_equal_slices_as_buffers_loads`.
  `test_rows_between_two_slices_of_a_table_are_not_copied` is expected to fail.
