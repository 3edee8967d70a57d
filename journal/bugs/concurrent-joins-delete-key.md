# Two `join` commands deleted a founder's only key

- **Found by** an independent tester (a model).
- **Symptom:** both made a key in one directory, and the refused one deleted the key to which the token was bound.
- **Cause:** `join` deleted, without a lock, the files that had been missing at its start.
- **Fix:** it locks `--dir` throughout, and a second one is refused. The lock is that of the directory, so on NFS it covers only one host.
- **Same mistake:** an error of the inviter after it had bound the token was sent as a refusal, and the guest deleted that key too.
  The inviter now closes that connection, so the guest keeps its key and repeats the request.
- **Cost:** one lock. With all fixes together and no restore, `join` took [0.8 s instead of 1.0](../cost-of-correctness-fixes.md#commands-and-starts), which is within the noise.
- **Test:** `test_second_join_is_refused_while_the_first_waits`, `test_error_after_the_use_of_a_token_keeps_the_guests_key`.
