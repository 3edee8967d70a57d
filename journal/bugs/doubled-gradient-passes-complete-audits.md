# An exactly doubled gradient passed complete audits with the torch engine

- **Found by** a model that ran a faulty-host script with a factor of 2, on real processes.
- **Symptom:** wrong steps committed in 3 of 6 runs with `audit_fraction = 1`. Only factors below 2 were documented to pass.
- **Cause:** norms counted as equal up to a ratio of 2 inclusive, so rounding decided.
- **Fix:** they are equal up to 1.9. The host was excluded in 6 of 6 runs. The verdict between two hosts on an outlier still needs a ratio over 2:
  with 1.9, a host that halves its results could convict the other during a real spike.
- **Cost:** none measured. Honest hosts' norms must now agree within 1.9 instead of 2.
- **Test:** `tests/pool/test_norm_tolerance.py`.
