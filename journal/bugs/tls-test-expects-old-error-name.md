# A TLS test expected the error name of older OpenSSL versions

- **Found by** an independent tester (a model).
- **Symptom:** `test_changed_ciphertext_closes_the_link` failed with Python 3.14 and OpenSSL 3.6, although the link closed and delivered nothing.
- **Cause:** Python reports `RECORD_LAYER_FAILURE` there, instead of `BAD_RECORD_MAC`.
- **Fix:** after OpenSSL 3.0, the test accepts both. It passes with 3.6.5.
- **Cost:** none.
