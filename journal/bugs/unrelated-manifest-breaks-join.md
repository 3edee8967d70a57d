# `init --founders` took an unrelated manifest

- **Found by** an independent tester (a model).
- **Symptom:** another corpus's `manifest.bin` lay beside `founders.toml`. `init` took it without a message.
- **Cause:** an [earlier fix](joining-lab-needs-deleted-first-files.md) found the file by its path, and has no digest to compare.
- **Fix:** `init` takes a member's manifest only from `--manifest` or `data.manifest`.
- **Cost:** one option.
- **Test:** `test_init_ignores_a_manifest_beside_the_founders_file`.
