# The check of a custom model outlived its command

- **Found by** an independent tester (a model).
- **Symptom:** two `factory_probe` processes computed for minutes after SIGTERM had ended their `local`.
- **Cause:** nothing tied them to their parent.
- **Fix:** they ask the kernel for SIGKILL at their parent's death, as workers do.
- **Cost:** none.
- **Test:** `test_probe_ends_with_its_command`.
