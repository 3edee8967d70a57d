# A stored run did not report the defects of its numerics version

- **Found by** a review of the known bugs (a model).
- **Symptom:** after an upgrade, a run silently kept each defect that only a later numerics version fixes.
- **Cause:** its checksums must stay, and nothing compared its settings with those defects.
- **Fix:** `peer`, `local` and `reference` log the defects that can affect the run's settings, and name `export` with `init_from`. The run itself stays as it is.
- **Cost:** one more call of the factory at the start of a stored custom model with `init_from`: [5 ms](../cost-of-correctness-fixes.md#single-operations) for examples/custom_model, once
  PyTorch's imports have ended.
- **Test:** `tests/peer/test_numerics_defects.py`.
