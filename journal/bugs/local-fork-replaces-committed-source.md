# `local` in a fork trained on an incomplete copy of its parent's source

- **Found by** an independent tester (a model).
- **Symptom:** a source committed after the fork's step, and later lost a file. `local` trained the fork on the rest, with status 0.
- **Cause:** only [`amend` compared the tokens](fork-amend-replaces-committed-source.md) with the fork's `# source-digest` comments.
- **Fix:** `local` makes the same comparison before it approves the list.
- **Cost:** one read of the lab's approval and of `run.toml`.
- **Limit,** by reading: `local` rewrites `run.toml` without those comments, so a second `local` before the fork's first step is not checked. Neither is a fork of a reference run.
- **Test:** `test_fork_is_refused_until_an_inherited_source_has_its_tokens`.
