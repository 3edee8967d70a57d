# An expected failure times out only in CI

**Found by** CI, at commit a2cd6d29. `.ci/run` had passed in a fresh clone of that commit.

**Symptom.** `test_repair_of_the_initial_weights_stores_the_first_result`, a strict xfail, exceeded its timeout inside `difflib`.

**Cause.** It compared the bytes of two files. If the variable `CI` is set, pytest explains a failed comparison with a full diff, also when the failure is expected.
For many similar lines, that diff's time grows at least quadratically. Only CI set the variable, so no local run showed it.

**Fix.** The test compares the files' SHA-256 digests, which is as strict. `.ci/run` sets `CI` itself, so that a local run shows any such test.

**Test.** With `CI=true`, the old test had not ended after 120 s. Without it, it took 16 s.

**Cost.** None for the product.
