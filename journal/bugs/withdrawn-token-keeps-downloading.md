# A withdrawn token's download went on

- **Found by** an independent tester (a model).
- **Symptom:** 48 of 51 MB of weights were sent after "withdrawn", and the founding waited for them.
- **Cause:** a guest's certificate was checked only at the start of its session.
- **Fix:** each reload of the invitations cancels the sessions of certificates that have gone.
- **Cost:** none known. Speed is not measured.
- **Test:** `test_download_ends_with_its_token`.
