# A fork lost a relative `launcher.command`

- **Found by** an independent tester (a model).
- **Symptom:** the fork's peer launched no worker. The fix that made the program relative to peer.toml had caused this.
- **Cause:** `fork` made only the paths of `[data]` absolute.
- **Fix:** it resolves the program too.
- **Cost:** none.
- **Test:** `test_fork_keeps_the_program_of_a_relative_launch_command`.
