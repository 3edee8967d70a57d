# A fork refuses its parent's new credential after `--revoke-all` (open)

- **Found by** an independent tester (a model). The previous release admitted it.
- **Symptom:** after `--revoke-all` in a fork and then in its parent, the fork refuses a new credential of the parent.
- **Cause:** the two directories draw different generations, and a peer revokes every generation but its own.
- **No fix:** the fork cannot tell whether the parent issued that credential before or after the fork's `--revoke-all`.
  The earlier counter admitted both, so a credential could outlast its revocation. The certificate's time would make
  revocations depend on the clock again. Neither was implemented, since a refusal is the safer error.
- **Workaround:** copy the parent's `revocations.json` to the fork.
- **Test:** `test_fork_admits_only_the_new_credential_of_its_parent` is expected to fail without that copy.
