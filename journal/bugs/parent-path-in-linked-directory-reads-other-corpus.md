# `..` beside a linked config named other files

- **Found by:** An independent tester (a model).
- **Symptom:** One run.toml gave different batches from inside its directory and through a link to it.
- **Cause:** `os.path.abspath` removes `..` as text.
- **Fix:** `resolve_path` follows a link that precedes `..`, as the kernel does, and keeps all other links.
- **Cost:** A config that relied on the textual meaning must be edited. The manifest refuses other files.
- **Test:** `tests/config/test_locations.py`.
