# `api.export_model` refused a custom model that its program had just trained

- **Found by** an independent tester (a model).
- **Symptom.** After a program had edited and reloaded its model's module, the export of the next run failed with "the source of
  model.factory differs".
- **Cause.** The digests and the sample of a factory were cached by its name for the life of the process.
- **Fix.** An API call discards them if any module has been reloaded or removed since the last one.
- **Rejected.** Discarding them at every call: after an edit without a reload, the digest would describe code that is not loaded.
- **Cost.** Two passes over `sys.modules` a call: [0.95 ms](../cost-of-correctness-fixes.md#single-operations) with PyTorch imported.
- **Test.** `test_export_follows_a_reload_but_not_an_edit`.
