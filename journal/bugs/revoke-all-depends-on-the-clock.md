# Revocations depended on the wall clock

- **Found by** a model that read the code; a test then reproduced it.
- **Symptom:** after `revocations.json` was restored, `--revoke-all` left credentials valid if the clock had been ahead
  at the previous `--revoke-all`, or had been set back since. With a clock that was ahead, `--revoke` dropped earlier
  revocations as expired.
- **Cause:** the generation was the time, and only lower ones were revoked.
- **Fix:** the generation grows by a random number, and every other one is revoked. Expired entries are dropped only
  when the list is full.
- **Cost:** a restored file refuses the credentials from after a `--revoke-all` that it lacks, unless
  it has none at all. A credential issued with `--revoke-all` is refused for up to a second, until the peer reads the file.
- **Later:** [copies of the file](restored-revocations-admit-credentials.md) remove the first cost.
- **Test:** `test_revoke_all_after_a_restore_does_not_depend_on_the_clock`, `test_clock_that_is_ahead_drops_no_revocation`.
