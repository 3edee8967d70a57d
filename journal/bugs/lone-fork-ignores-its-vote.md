# Commands ignored the unlogged vote of a lone fork

- **Found by** an independent tester (a model).
- **Symptom:** the peer of a `fork --members` to one member was killed between its vote for an amendment and the log entry.
  `amend --list` omitted that amendment, and `batch` wrote tokens that the run never trained on.
- **Cause:** four readers opened the log without `founding_step`. A change of members in the parent then made the fork look like a mesh, whose vote is no commit.
- **Fix:** they pass it. The remaining readers without it use only the log's steps, not its members.
- **Cost:** none.
- **Test:** `test_commands_count_the_unlogged_vote_of_a_lone_fork`.
