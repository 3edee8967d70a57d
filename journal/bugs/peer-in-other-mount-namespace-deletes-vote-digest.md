# A peer in a container deleted another peer's vote hash

**Found by** an independent tester, which was a model.

**Symptom.** Two containers shared `/dev/shm`, each with only its own directory. After one peer had started, the other's
restart needed a recovery, and two of three members did not resume.

**Cause.** A starting peer removed the hashes of deleted directories, and took every path that it could not see for deleted.

**Fix.** Each hash has the devices and inodes of its path's ancestors. It is an orphan only if the path is missing and the
ancestors that exist are the same ones. The id of a mount namespace would not do, since the kernel reuses it.

**Cost.** Hashes that earlier releases left for deleted directories stay until a reboot.

**Test.** `test_digest_of_a_hidden_directory_is_no_orphan`.
