# After a corrected `founders.toml` and a lost identity, a peer refused its own votes

- **Found by** an independent tester (a model).
- **Symptom:** a lab started once with a wrong `founders.toml`, corrected it, and trained. After the loss of both identity files, its start
  said that `vote-0` belongs to another fork or run.
- **Cause:** a regression of [the founders' tag](meshes-of-one-run-config-have-equal-tags.md). The directory kept its first `founders_id`,
  and the rewritten identity had the right one.
- **Failed attempt:** adopt the new id while nothing is tagged. On real processes, the first start has already written a tagged vote.
- **Fix:** before step 1, a start with another id removes both votes, replaces the identity, and writes the vote again. A crash in between
  leaves no vote, so the peer recovers like one with a new disk. `corrected_founders_id` is gone.
- **Cost:** one write at such a start.
- **Test:** `test_peer_with_corrected_founders_resumes_after_the_loss_of_its_identity`.
