# `plan --simulate` was reported as twice too slow (not reproduced)

- **Found by** our own check in [roofline.md](../roofline.md): 31 to 40 s, where 19.4 s were measured.
- **Result:** neither commit ce3ffbc nor today's code gives that, so the docs' warning was false, and is removed. The
  command is `plan run.toml --workers 200 --hosts 15 --host-cores 8 --worker-memory 2GB --worker-mbit 10000 --gflops 207
  --simulate 6`, with 355m:

| Sequences | Mean simulated step, s | Measured median in roofline.md, s | Measured at commit 4b93719, s |
|---|---|---|---|
| 32 | 7.7 | 11.4 | |
| 128 | 15.5 | 19.4 | 15.3 to 18.0 |
| 200 | 22.2 | 34.5 | |

The simulation is 20 to 36% faster than the older code was, and matches the one run of the newer. No test has a real step's time.
