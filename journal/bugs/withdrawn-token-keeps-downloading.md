# A withdrawn token's download went on

- **Found by** an independent tester (a model).
- **Symptom:** 48 of 51 MB of weights were sent after "withdrawn", and the founding waited for them.
- **Cause:** a guest's certificate was checked only at the start of its session.
- **Fix:** each reload of the invitations cancels the sessions of certificates that have gone.
- **Cost:** from the diff, not timed: each reload of the invitations looks up the certificate of each open guest session.
- **Test:** `test_download_ends_with_its_token`.
