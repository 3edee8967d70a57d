# A function's package had stale bytecode

- **Found by** an independent tester (a model).
- **Symptom:** after `unzip`, 1,491 of 1,832 files of bytecode were stale, and a worker's imports took twice as long.
- **Cause:** pip's bytecode holds its source's modification time, which a zip file rounds to 2 s.
- **Fix:** `build-package` compiles with checked hashes. Unchecked ones would ignore an edit of a deployed file.
- **Cost:** each import hashes its source: [3.5 ms](../cost-of-correctness-fixes.md#single-operations) for the 179 modules of a native worker outside the standard library.
- **Test:** `test_bytecode_in_a_functions_package_stays_valid`.
