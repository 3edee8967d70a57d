# `verify` said that two histories agree if they differed only in their members

- **Found by** an independent tester (a model), by reading the code.
- **Symptom:** two peers of one mesh with different changes of members, or different amendments to come, "agree on every step".
- **Cause:** only the models' checksums were compared, since a reference run has no members.
- **Fix:** directories with the same founders and fork are also compared by their records' hashes.
- **Cost:** a second pass over the logs.
- **Test:** `test_histories_that_differ_only_in_their_members`.
