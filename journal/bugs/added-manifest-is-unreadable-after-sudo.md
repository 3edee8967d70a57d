# A source that root added stalled a service user's peer

- **Found by** an independent tester (a model) that checked the fix of unreadable decisions.
- **Symptom:** after `amend` by root with umask 027, a lone peer stalled at `from_step` with "Permission denied".
- **Cause:** the new manifest belonged to root, with mode 0640.
- **Fix:** it gets read permissions like the decisions. The directory's mode restricts access.
- **Cost:** none.
- **Test:** `test_added_manifest_is_readable_by_the_peers_user_under_any_umask`.
