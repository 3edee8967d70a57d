# The torch engine's head read unwritten memory at masked positions

- **Found by** a review of the code (a model).
- **Symptom:** with NaN in the head's saved memory, a healthy shard with a mask had a non-finite gradient.
- **Cause:** a position's logit offset is written by the segment that holds its target, and a masked position has none. Its terms are multiplied by zero,
  which removes any value but NaN and infinity. Tests missed it, since an earlier stage overwrote their poisoned arena.
- **Fix:** the offsets start at zero. Finite results are unchanged, so it applies to every numerics version.
- **Cost:** one write for each position in the torch engine: [0.5 µs](../cost-of-correctness-fixes.md#single-operations) for 1,024.
- **Test:** `test_masked_positions_read_no_unwritten_memory`, on both engines.
