# `prepare` dropped the Parquet row groups beyond the footer's row count

- **Found by** an independent tester (a model).
- **Symptom.** A file that fastparquet 0.7.2 had appended to gave 50 of its 200 rows, with status 0.
- **Cause.** Row groups are divided among jobs by their share of `num_rows`, which that writer leaves at the first write's count. The later groups
  then fell outside every job's range.
- **Fix.** The total is the sum of the row groups' counts.
- **Cost.** None. A finished corpus with that loss keeps its tokens.
- **Test.** `test_row_groups_beyond_the_footers_row_count_are_read`.
