# One corrupt response counted as another copy of the corpus

- **Found by** an independent tester (a model), as a lead. The test reproduced the error, without a peer.
- **Symptom.** A step's read failed with "does not match", which ends a peer with status 2, although the server's file was intact.
- **Cause.** The first response whose hash differed from the manifest was final.
- **Fix.** A remote range is read up to three times. A response counts only if it matches the manifest.
- **Cost.** Two more requests before a real difference is reported. Three corrupt responses in a row still count as one.
- **Test.** `test_corrupt_response_is_requested_again`.
