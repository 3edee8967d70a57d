# A complex table beside its real view ended the first start

- **Found by** an independent tester (a model). Commit ce3ffbc trains such a model.
- **Symptom:** a traceback, for a stage that keeps a complex tensor and its `.real`.
- **Cause:** the digest of a model's constants passed all of them to one `torch.save`, which refuses two dtypes in one storage.
- **Fix:** one call for each tensor. No stored value has that digest.
- **Cost:** a storage is hashed once for each of its views.
- **Test:** the case `complex_views` in `tests/model/test_custom_stages.py`.
