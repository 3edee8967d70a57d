# `report` crashed on a damaged line of metrics

- **Found by** an independent tester (a model).
- **Symptom:** KeyError after one changed bit in a phase's name.
- **Cause:** the line was still valid JSON of the right type.
- **Fix:** the reader skips a line without exactly the known phases.
- **Cost:** none.
- **Test:** `test_damaged_line_of_metrics_is_skipped`.
