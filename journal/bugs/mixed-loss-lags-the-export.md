# Logged losses in mixed precision lag those of the export (no bug)

- **Found by** an independent tester (a model), as a lead.
- **Symptom:** after 10 steps at a rate of 2e-5 from a tiny bf16 base with loss 7.454, the log had 7.4411 and the export 7.4102.
- **Cause:** workers get the matrices in bf16, and an update below half of its spacing leaves such a base's value unchanged.
  With its matrices rounded to bf16, the export gives 7.4408. PyTorch's autocast lags too, with 7.4325.
- **Result:** the loss is that of the step's precision, and the fp32 weights lose no update. docs/models.md now says so.
