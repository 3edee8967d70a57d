# Each junction of joined pieces was a false target

- **Found by** an independent tester (a model).
- **Symptom:** after a change of the context length, 115 of an epoch's 8,192 targets followed unrelated text, and 101 were targets twice.
- **Cause:** only `document_masking` marked the boundary between two pieces of a sequence.
- **Fix:** in numerics version 6, a piece's first token is no target, unless it follows the previous piece in the corpus. The loss is the mean over the remaining targets.
- **Cost:** one target for each junction. After such an amendment, each peer locates all of a step's sequences to count them, not only its own:
  [42 to 55 ms](../cost-of-correctness-fixes.md#single-operations) a step for 2,048 sequences.
- **Test:** `test_rows_are_contiguous_while_possible_and_repeat_no_input`.
