# Forks that two versions write get different ids (open)

- **Found by** an independent tester (a model). Two forks of the previous release had one id.
- **Symptom:** a member left after the fork's step. One lab forks with ce3ffbc and another with this version, and their
  peers refuse each other with `fork_id differs`. Nothing is lost.
- **Cause:** [an earlier fix](late-fork-gets-another-fork-id.md) took the departed members out of the id.
- **The attempt failed:** with the old id, `test_forks_before_and_after_a_removal_are_one_run` fails. That bug needs no
  upgrade, and stays for the whole life of a run, so it is the worse one.
- **Designs that failed, on paper:**
  - A peer cannot compute the new id of an old fork, whose directory holds neither `--name` nor its parent's id.
  - A handshake that accepts both ids leaves one mesh with two. Its own forks would then differ for good, and so would
    the keys of notices and upgrade notes.
  - The old id for removals that ce3ffbc committed: a record does not name the version that committed it.
- **Workaround:** before its first start, copy an old fork's `founders.toml` into the new one and delete its `data/`.
- **Test:** `test_forks_of_two_versions_are_one_run` passes with that workaround, and is expected to fail without it.
