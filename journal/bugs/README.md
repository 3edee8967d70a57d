# Bugs

Each file has one bug, or several with one cause: who found it, how it showed, its cause, the fix, the attempts that
failed, the cost and the test. The open ones are in the README's [known issues](../../README.md#known-issues).

## What the fixes cost together

`python -m benchmarks.box --parts fault-free --steps 4 --warmup-steps 1 --skip-reference`, alternately, on a quiet
32-core EPYC whose speed drifted between the rounds:

| Commit | Tokens/s |
|---|---|
| ce3ffbc | 4,443 / 4,744 / 5,793 |
| With the fixes of the pool's audits, storage and consensus | 4,320 / 4,430 / 5,360 |
| Ratio | 0.97 / 0.93 / 0.93 |

The likely cause is that [a pool now delivers its sums together](outlier-gradient-partly-commits.md); it was not isolated.
Nothing was tuned.
