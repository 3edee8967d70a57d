# A quantum exponent that changed before its first hash was never detected

- **Found by** an independent tester (a model).
- **Symptom.** A bit flipped while a peer started. Wrong steps committed, and the next start failed in the replay.
- **Cause.** No checksum covers the exponents, and their reference hashes were taken from the same memory, at a start and after each step.
- **Fix.** The references come from a second derivation: from the second moments at a start, and from the preview after a step.
- **Cost.** One more pass over the second moments at a start.
- **Test.** `test_an_exponent_that_changes_before_its_first_hash_is_detected`.
