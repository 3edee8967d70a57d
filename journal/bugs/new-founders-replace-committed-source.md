# New labs of `fork --members` replaced the tokens of a committed source

- **Found by** an independent tester (a model).
- **Symptom:** two new labs had an incomplete copy of a source that was committed, but not yet in effect. Their `init` approved it, and the fork trained on it.
- **Cause:** a fork's `run.toml` had the digests of dropped sources only, so `init` had nothing to compare its scan with.
- **Fix:** that file has a comment `# source-digest: NAME DIGEST` for each added source and held-out set. A founder's `init` refuses other tokens, and keeps the comments in its copy.
  `amend` removes the comment of a source that it replaces or revokes, and [checks it too](fork-amend-replaces-committed-source.md).
- **Rejected:** `digest` keys for all sources, with which `amend` would ignore edited `files`.
- **Cost:** a new lab that gets a `run.toml` with edited `files`, on which `amend` has not run, must delete that comment. The error says so.
- **Limits:** a source that `amend` adds or replaces in the fork has no comment. An earlier release's `init` ignores the comments, as does one that reads the file from a pipe.
- **Open:** a new lab approves its incomplete copy of such a source:
  `test_new_lab_approves_no_incomplete_copy_of_a_source_that_amend_adds_to_a_fork` is expected to fail.
- **Test:** `test_new_lab_of_a_fork_needs_the_tokens_of_each_added_source`.
