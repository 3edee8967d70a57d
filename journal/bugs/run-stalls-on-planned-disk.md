# A run stalled on a disk with the space that `plan` and `doctor` asked for

- **Found by** an independent tester (a model).
- **Symptom:** `doctor` accepted 25.7 MB for a predicted 23.4 MB, and the peer stalled at step 11 of 15 for lack of space.
- **Cause:** the prediction used the size of an unclipped gradient, and omitted the open steps. These are the stored sizes relative to it, in one run of two layers each:

  | Model | Optimizer | Step 1 | Steps 17 to 47 |
  |---|---|---|---|
  | GPT-2, width 64 | AdamW | 3.32 | 1.24 |
  | GPT-2, width 256 | AdamW | 2.92 | 1.27 |
  | GPT-2, width 768 | AdamW | 2.91 | 1.39 |
  | Llama, width 128 | AdamW | 2.75 | 1.03 |
  | Llama, width 256 | Muon, with the delay | 2.02 | 1.04 |

- **Fix:** `predict_disk_use` adds the open steps, and two gradients for step 1. It multiplies by 1.1 for Muon. For AdamW it multiplies by 1.15 at 150,000 parameters,
  plus 0.05 for each doubling, up to 1.7. The tester's run is now predicted at 35.0 MB, and ends.
- **Failed attempt:** a ratio of at least 1.3 for AdamW was 39% too high for the model of `test_disk_use_is_that_of_a_trained_peer`.
- **Limits:** it stays an estimate. The ratio is extrapolated above width 768, and is about 8% too low for the first row's gradients of 0.1 MB.
- **Cost:** `doctor` asks for more space. For GPT-2 medium with Muon, the delay and 512 sequences, `plan` prints 57.7 GiB instead of 53.1. No start uses the figure.
- **Test:** `test_disk_use_covers_the_first_clipped_gradients`.

## Open: a low `clip_norm` still exceeds the estimate

- **Found by** an independent tester (a model).
- **Symptom:** with AdamW and `clip_norm = 0.1`, `doctor` accepted 5% more than the predicted 35.0 MB, and the peer stalled at step 12 of 15.
  The peak was 1.24 times the prediction with `clip_norm = 0.05`, and 1.09 times with the default and 2 sequences. Eleven other configurations were at 0.81 to 1.01.
- **Cause:** the size follows the gradient's norm relative to `clip_norm`, and the ratio depends only on the parameter count.
- **No fix was tried:** the norm is unknown before training, so it would be a further heuristic.
- **Test:** `test_disk_use_covers_the_first_clipped_gradients[low_clip_norm]` is expected to fail.
