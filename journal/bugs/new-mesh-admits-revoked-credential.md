# A second mesh with a lab's key admitted the credentials that it had revoked

- **Found by** an independent tester (a model).
- **Symptom:** a lab revoked a credential, and later founded another mesh with its `keygen` key. A pilot with that credential computed the new mesh's steps.
- **Cause:** a new mesh began with generation 0, which admits every generation. Only `fork` and `init --founders` drew one.
- **Fix:** every directory that `init` writes draws a generation. [`join` was overlooked](join-admits-revoked-credential.md).
- **Rejected:** drawing one only for an existing key. The key's first mesh would then admit the second one's credentials.
- **Limit:** an existing directory keeps generation 0 until its first `credential --revoke-all`.
- **Cost:** one more file at `init`, and one entry for each member in the ledger. A new mesh needs its own credentials.
- **Test:** `test_meshes_of_one_key_admit_only_their_own_credentials`. Three tests assumed generation 0; see [the changed tests](../loosened-tests.md).
