# Shards that two labs deliver count as useful in both (open)

- **Found by** our own reading of the accounting.
- **Symptom:** the useful share of core time is too high in a step whose shards were repeated on another lab.
- **Cause:** a pool counts every sum that it delivers, and does not learn which the chunks' owners have used.
- **Rejected, on paper:** scaling by the plan's credited shards. The plan credits the last lab, also if the first one
  finished first, so both would then count as repeated.
- **Test:** `test_shards_that_two_labs_deliver_are_useful_once`, which is expected to fail.
