# A relative `launcher.command` started at the working directory

- **Found by** an independent tester (a model).
- **Symptom:** a peer that was started outside its directory committed nothing, with "cannot start ./launch.sh".
- **Cause:** the program was not resolved against `peer.toml`, as every other path is.
- **Fix:** a program with a "/" is resolved when the peer creates its launcher.
- **Cost:** a path that was written relative to another working directory must be corrected.
- **Test:** tests/launch/test_relative_command.py.
