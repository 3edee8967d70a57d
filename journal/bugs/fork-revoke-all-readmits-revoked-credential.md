# A fork's `--revoke-all` left its parent's credential valid

- **Found by** an independent tester (a model), in a fix that was never released.
- **Symptom:** after one `--revoke-all` with a fast clock before the fork, the fork's `--revoke-all` left a credential of
  the parent valid, and undid the fork's `--revoke` of it.
- **Cause:** a fork admitted its ancestors' later generations. A generation that was ahead of the clock grew by a random
  number, so it no longer showed the order of the commands.
- **Fix:** that admission is undone. A generation is random, and a peer revokes every other one.
- **Cost:** a fork again [refuses its parent's new credential](fork-refuses-parents-new-credential.md).
- **Test:** `test_fork_revokes_the_generations_that_its_parent_had_by_then`.
  The tester's reproduction no longer requires that admission in its set-up.
