# Pruning briefly kept more than six checkpoints

- **Found by** a model. A test reproduced ten.
- **Symptom:** after a lagging peer had delayed pruning, `data/` briefly had up to ten `checkpoint-K` files, and otherwise seven.
- **Cause:** `prune_behind` renamed the old snapshots before it thinned the checkpoints. The renaming itself takes no space.
- **Fix:** it first selects among checkpoints and old snapshots together, and removes the rest. The selection is the same. If that removal
  fails, the gradients are still pruned.
- **Remains:** the snapshots that a lagging peer's fetches keep, for up to four intervals, take space that `plan` does not count.
- **Cost:** A second selection, with its listings of the directory, for each pruning: [0.3 ms](../cost-of-correctness-fixes.md#single-operations) with six checkpoints.
- **Test:** `test_delayed_pruning_never_exceeds_the_checkpoint_count`.
