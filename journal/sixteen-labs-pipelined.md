# Two open steps on sixteen real labs

## The question

Do the exchange and the planner hold with 16 real peers, through a killed peer and a slowdown of all links? Four labs miss their ratios to commit 123f9b9, and
[four-labs.md](four-labs.md) says why. They cannot answer this: a chunk here waits for the slowest of 16 pools, an owner merges 16 sums, and a peer has 60 streams.
The simulator has no TCP, no GIL and no stolen time, and one machine holds three full-size peers.

The machines' CPU is known only once they run. With AVX2, twelve steps of 4,096 sequences exceed the core-hours that are left, so that case uses 2,048.
