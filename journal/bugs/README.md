# Bugs

Each file has one bug, or several with one cause: who found it, how it showed, its cause, the fix, the attempts that
failed, the cost and the test. The open ones are in the README's [known issues](../../README.md#known-issues).

## What the fixes cost together

`python -m benchmarks.box --parts fault-free --steps 4 --warmup-steps 1 --skip-reference`, alternately, on a quiet
32-core EPYC whose speed drifted between the rounds:

| Commit | Tokens/s |
|---|---|
| ce3ffbc | 4,748 / 4,948 / 5,238 |
| 8943164 | 4,476 / 4,595 / 5,319 |
| Ratio | 0.94 / 0.93 / 1.02 |

The likely cause is that [a pool now delivers its sums together](outlier-gradient-partly-commits.md); it was not isolated.
Nothing was tuned.
