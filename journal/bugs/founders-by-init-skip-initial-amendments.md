# Founders that ran `init --founders` did not approve the run's initial amendments

- **Found by** an independent tester (a model).
- **Symptom:** two of three founders wrote their directories with the first one's `founders.toml`. The mesh trained without the cooldown in their common `run.toml`.
- **Cause:** `init --founders` approved a list only for a fork's founder.
- **Fix:** if a new mesh has amendments, its `founders.toml` begins with the comment `# initial-amendments`, which has their hashes. A founder's `init --founders`
  approves its list if the settings and the added tokens match, and otherwise warns. That approval is void once a list has committed, and supersedes no other decision.
- **Rejected:** approving whatever `run.toml` holds. A founder that rebuilds its directory may have received another lab's proposal in it.
- **Cost:** such a founder scans the sources that the initial amendments add, also when it rebuilds its directory.
- **Limits:** a `founders.toml` that is hand-written, from an earlier release, rewritten after `init --invite`, or read from a pipe has no comment.
  Its founders run `amend` before their first start. An earlier release's `init` ignores the comment and omits it from its copy.
- **Open:** without the comment, `init` approves no list and does not warn:
  `test_founder_with_a_hand_written_founders_file_approves_the_initial_amendments` is expected to fail.
- **Test:** `test_founder_approves_exactly_the_initial_amendments`.
