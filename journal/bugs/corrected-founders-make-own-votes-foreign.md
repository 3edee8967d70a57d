# After a corrected `founders.toml` and a lost identity, a peer refuses its own votes (open)

- **Found by** an independent tester (a model).
- **Symptom:** a lab started once with a wrong `founders.toml`, corrected it, and trained. After the loss of both identity files, its start
  said that `vote-0` belongs to another fork or run.
- **Cause:** a regression of [the founders' tag](meshes-of-one-run-config-have-equal-tags.md). The directory kept its first `founders_id`,
  and the rewritten identity had the right one.
- **Failed attempt:** adopt the new id while nothing is tagged. On real processes, the first start has already written a tagged vote.
- **Next to try:** write both votes again with the new tag, in an order that survives a crash.
- **Test:** `test_peer_with_corrected_founders_resumes_after_the_loss_of_its_identity` is expected to fail.
