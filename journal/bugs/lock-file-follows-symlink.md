# A lock file that was a symbolic link truncated its target

- **Found by** an independent tester (a model) that read the code; a test then reproduced it.
- **Symptom:** if `upgrade.lock` or `revocations.lock` was a symbolic link, a command emptied its target. Under `sudo` it
  also gave that file to the directory's owner.
- **Cause:** `lock_file` followed the link.
- **Fix:** it opens the file with `O_NOFOLLOW`, and does not truncate it. The command fails and names the link.
- **Test:** `test_lock_file_refuses_a_symlink`.
