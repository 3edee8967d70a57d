# A lone member that trained steps again dropped their amendments

- **Found by** an independent tester (a model).
- **Symptom:** after one corrupt gradient, reported steps got other checksums, and a committed amendment was gone.
- **Cause:** the discarded records' amendments returned only through the lab's latest approval, which a withdrawal had replaced.
- **Fix:** before it discards records, the peer saves their lists in `log-discarded-amendments`, and each step that it
  trains again commits its own. The first version had two gaps: see [the later bug](retrained-steps-get-other-amendments.md).
- **Rejected:** keeping the records and reproducing their gradients, which stalls for good if an engine gives other bits.
- **Cost:** one small file.
- **Test:** `test_steps_are_trained_again_with_amendments_whose_approval_is_replaced`.
