# `local` in a fork trained on an incomplete copy of its parent's source

- **Found by** an independent tester (a model).
- **Symptom:** a source committed after the fork's step, and later lost a file. `local` trained the fork on the rest, with status 0.
- **Cause:** only [`amend` compared the tokens](fork-amend-replaces-committed-source.md) with the fork's `# source-digest` comments.
- **Fix:** `local` makes the same comparison before it approves the list.
- **Cost:** one read of the lab's approval and of `run.toml`.
- **Still open,** as a second tester showed on real processes: `local` rewrites `run.toml` without those comments, so a second `local` before the fork's first step is not checked.
  Neither is a fork that 4aa466f6 wrote, nor a fork of a reference run. `tests/test_open_cases.py` has expected failures for the first and the last.
  Not tried: keeping the comments, comparing with the lab's stored approval, and storing the later digests in a reference run's fork.
- **Test:** `test_fork_is_refused_until_an_inherited_source_has_its_tokens`.
