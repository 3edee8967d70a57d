# `fork` wrote a lab's private corpus path into run.toml

- **Found by** an independent tester (a model).
- **Symptom:** a lab had `corpus` in peer.toml. Its fork's run.toml named an added source below that path, and `amend` committed it for all labs.
- **Cause:** `fork` took the tables' files after `corpus` had relocated them. The tables in the advice after a divergence had the same paths, and those of `[data.sources]`.
- **Fix:** both take the files as run.toml gives them. The fork's peer.toml still relocates them.
- **Cost:** none.
- **Test:** `test_fork_writes_no_path_below_the_private_corpus_into_its_run_config`.
