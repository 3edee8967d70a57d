# The old `peer` command dropped `--trust-disk` after an upgrade

- **Found by** an independent tester (a model).
- **Symptom:** the new program started without that option, and waited for replies from a member that was down.
- **Cause:** a start that only executes the upgraded program was treated like the upgrade of a running peer, whose start
  has already used the option.
- **Fix:** such a start passes the option on.
- **Cost:** none. The `peer` command of ce3ffbc still drops it, so give it to the new program.
- **Test:** `test_trust_disk_is_passed_on_only_if_this_version_did_not_start`.
