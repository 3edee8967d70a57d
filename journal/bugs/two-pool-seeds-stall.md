# Two of 10,000 pool seeds exceed the stall limit (open)

- **Found by** `burstmesh simulate --pool --seeds 10000` at commit 321a595. No fix has been tried yet.
- **Seed 4711** is [fixed](throttled-auditor-is-never-replaced.md).
- **Seed 7362:** a pool of three workers, with lifetimes of 10 steps and a slow link, delivers nothing for 769 s. Its attempts wait
  for weights from their host's aggregator until their workers are killed. The cause has not been traced further.
- **Tests:** `tests/pool/test_stalled_seeds.py`. That of seed 7362 is expected to fail.
