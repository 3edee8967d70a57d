# Going back to 4aa466f6 after a conviction erased every exclusion

- **Found by** an independent tester (a model), in [an unreleased fix](restart-forgets-only-hosts-first-fault.md).
- **Symptom.** 4aa466f6 logged that `hosts.json` was damaged, and overwrote it. The excluded host computed again, also after the next upgrade.
- **Cause.** The file had a new field, `convictions`, and that commit refuses unknown fields at the top level.
- **Fix.** Convictions are stored under `inactive_suspicions`, which it reads as suspicions, with a flag that it ignores.
- **Cost.** Going back turns a conviction into a suspicion, which one audit ends.
- **Test.** `test_file_with_a_conviction_has_only_fields_that_4aa466f6_accepts`.
