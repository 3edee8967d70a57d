# `amend` in a fork replaced the tokens of a source that its parent had committed

- **Found by** an independent tester (a model).
- **Symptom:** a source committed at step 7, and later lost one of its two files. The lab forked from step 5, appended an amendment for step 14, and ran `amend`.
  The fork differed from its parent from step 10 on, without a warning.
- **Cause:** the fork's log lacks that source, so `amend` scanned the local copy, and then removed the source's `# source-digest` comment.
- **Fix:** that comment ends with a hash of the source's `files`. While those are unedited, `amend` refuses other tokens, unless the committed list or the lab's
  previous approval has them. The error names both remedies. A new lab's `init` writes the hash only for the sources that it has checked against a comment.
- **Rejected, on paper:** taking the digest from the inherited approval. A fork may have none, and its `run.toml` may have other `files` than the committed list.
- **Cost:** a lab that repairs such a source in place must delete the comment before `amend`.
- **Limit:** a fork that an earlier version has written lacks the hash, and is not checked.
- **Test:** `test_amend_in_a_fork_keeps_the_tokens_of_a_source_committed_after_its_step`.
