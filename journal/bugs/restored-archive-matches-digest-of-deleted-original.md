# A restored archive matched the vote digest of its deleted original

- **Found by** an independent tester (a model).
- **Symptom:** a peer moved by an archive, and voted on the new machine with `--trust-disk` after its original was deleted.
  The archive was later restored on the old machine, which had not rebooted. It voted at once, and committed a second history.
- **Cause:** the digest in `/dev/shm` outlives the files, and identified them only by their path and their last vote.
- **Fix:** the digest is stored with the inode number and ctime of the empty file `data/data-id`, and is removed if they
  differ. For a digest of an earlier release, `vote-location` decides.
- **Rejected:** the ctime of `identity`, which a start rewrites after an amendment; a kill during that start would then
  have cost a recovery. `vote-location` alone misses a restore of only `data/`.
- **Cost:** one file. A `chown`, `chmod` or hard link of it, as in `cp -al`, makes the next start recover.
- **Test:** `test_restored_files_do_not_inherit_the_digest_of_deleted_ones`.
