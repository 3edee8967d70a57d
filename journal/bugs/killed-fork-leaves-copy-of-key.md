# A killed `fork` left a hidden copy of the key

- **Found by** an independent tester (a model).
- **Symptom:** `.fork-*/fork/key.pem` remained after SIGTERM, SIGHUP or SIGKILL.
- **Cause:** the key was written first, into a directory with a random name.
- **Fix:** the key is written last, SIGTERM cleans up, and the directory is named after the target, so the next attempt
  removes it.
- **Cost:** none.
- **Test:** `test_killed_fork_leaves_no_copy_of_the_key`.
