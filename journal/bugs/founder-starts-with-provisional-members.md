# A waiting founder started with the member list of its `join`

- **Found by:** An independent tester (a model).
- **Symptom:** It started as soon as `founders.toml` was copied, and refused the later founders until a restart. A founder's first `doctor` likewise omitted and refused them.
- **Cause:** `join` writes the founders so far into `members.toml`, and nothing compared that with the final ones. `doctor` read it before it fetched them.
- **Fix:** While `join.toml` exists, a founder's `members.toml` of step 0 is derived from `founders.toml`. A later provisional reply is not saved, so it replaces
  no final list. `doctor` reads the members after the fetch.
- **Cost:** None is known.
- **Test:** `test_copied_founders_replace_the_provisional_members`, `test_provisional_reply_replaces_no_members`.
