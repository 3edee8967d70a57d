# A new founder of a fork needed a dropped source

- **Found by** an independent tester (a model).
- **Symptom:** `init --founders` exited with "no file matches", also with `--manifest`.
- **Cause:** its approval of the fork's first step needs the digest of each added source, and `run.toml` had none, so it
  scanned them all.
- **Fix:** a fork's `run.toml` has the digests of the sources that no later step uses, and `init` checks the sources from
  the fork's step on. Saving no approval was rejected: a fork of two members would wait for a further command. The lab still
  needs the sources that the fork reads.
- **Cost:** none measured.
- **Test:** `test_founder_of_a_fork_approves_its_list_without_a_dropped_source`.
