# A run with many sources crashed every peer that dialled

- **Found by:** An independent tester (a model).
- **Symptom:** With 1,000 sources, `peer` and `doctor` ended with `InvariantError: Hello ... exceeds the limits`.
- **Cause:** `Hello` holds 64 KiB, and carried every setting whole.
- **Fix:** A setting of over 1,024 characters is sent as its length and digest. Stored fingerprints are unchanged.
- **Cost:** A refusal names such a setting, but shows no values. It is part of mesh protocol 6.
- **Test:** `test_long_settings_are_compared_by_their_digests`.
