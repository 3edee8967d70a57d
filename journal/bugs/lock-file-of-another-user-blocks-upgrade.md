# Another user's lock file blocked an upgrade

- **Found by** an independent tester (a model), as a lead; a test then reproduced it.
- **Symptom:** in a directory that a group may write, `upgrade.lock` or `revocations.lock` of one user gave the others
  `Permission denied`. After `sudo`, the directory's owner was not affected.
- **Cause:** the file had its creator's umask and group, and only root could give it to the directory's owner.
- **Fix:** it also gets the directory's group, and its read and write permissions.
- **Cost:** none. The directory's owner must be in that group to open another user's file.
- **Test:** `test_lock_file_of_another_user_blocks_no_writer_of_its_directory`, which needs root.
