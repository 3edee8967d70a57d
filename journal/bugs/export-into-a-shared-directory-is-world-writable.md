# An export into a directory with mode 1777 was writable by every user

- **Found by** an independent tester (a model).
- **Symptom.** With umask 077, the weights and the tokenizer had mode 666.
- **Cause.** safetensors creates its file with mode 600, so `export` gave every file the directory's mode.
- **Fix.** The other files keep the mode that the umask gives them, and the weights get the same.
- **Cost.** A group that shares exports needs a umask or a default ACL that says so.
- **Test.** `test_modes_follow_the_umask_in_a_shared_directory`.
