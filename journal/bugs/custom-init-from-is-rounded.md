# A custom model's `init_from` was rounded to the factory's dtype

- **Found by** an independent tester (a model).
- **Symptom:** with a bf16 embedding in the factory, 89% of its values in a second run's step 0 were again those from before the first run.
- **Cause:** the checkpoint was loaded into the factory's parameters before they were converted to fp32.
- **Fix:** numerics version 6 converts them first. A stored run keeps its initial weights, and names such a parameter at its start.
- **Cost:** such parameters are in fp32 already while the checkpoint loads. By the diff, that is 2 more bytes for each bf16 or fp16 value.
- **Test:** `test_init_from_is_not_rounded_to_the_dtype_of_the_factory`.
