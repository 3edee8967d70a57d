# A fork refuses its parent's new credential after `--revoke-all` (a limit)

- **Found by** an independent tester (a model). The previous release admitted it.
- **Symptom:** after `--revoke-all` in a fork and then in its parent, the fork refuses a new credential of the parent.
- **Cause:** the two directories draw different generations, and a peer revokes every generation but its own. They
  share no file, so the fork cannot tell whether the parent issued that credential before or after its own `--revoke-all`.
- **Failed attempt:** the generation was the time, and a fork admitted its ancestors' later ones. That
  [admitted revoked credentials](fork-revoke-all-readmits-revoked-credential.md), and was undone: a refusal is the safer error.
- **Workaround:** copy the parent's `revocations.json` to the fork.
- **Fixed part:** a fork of the previous release has no `ancestors.toml`, and refused every new credential of its parent.
  The original run is now an ancestor of every fork. Such a fork of a fork still needs its own credentials.
- **Test:** `test_fork_needs_its_parents_file_to_admit_a_new_credential`.
