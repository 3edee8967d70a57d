# A read-only remount, or `lost+found`, ended a peer

- **Found by** independent testers (models).
- **Symptom:** status 2 after three seconds of EROFS, one EMFILE or a failed unlink; and at every start of an
  unprivileged peer whose `data/` was an ext4 mount point.
- **Cause:** only EIO and a full disk were repeated. A start opened every name in `data/`.
- **Fix:** every failed change is repeated, except after ENOENT, EACCES and EPERM. Subdirectories are not listed.
  A running peer [now repeats the last two](write-without-permission-ends-peer.md).
- **Cost:** none.
- **Test:** `test_failed_change_can_be_repeated`, `test_subdirectory_of_the_data_directory_is_never_opened`.
