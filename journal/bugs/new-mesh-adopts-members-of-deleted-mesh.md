# A mesh that was founded again took the members of its deleted predecessor

- **Found by** an independent tester (a model), in the fix for restored backups.
- **Symptom:** labs rehearsed a change of members, deleted all but their keys, and repeated `init` or `fork`. The new peers
  waited for the rehearsal's change.
- **Cause:** the copy of `members.toml` in `/dev/shm` was matched by key, founders and run, which both commands repeat.
- **Fix:** they write a random `creation-id`, which a backup keeps, and the copy is matched by it too. A founder that joins
  again with `init --founders` gets none, and so still uses the copy.
- **Rejected:** letting `init` delete the copy, since it often runs on another machine than the peer.
- **Cost:** one file. A former lone member that repeats its founding `init` or `fork` in order to rejoin is stopped only by
  the other members' notices.
- **Test:** tests/peer/test_refounded_mesh.py.
