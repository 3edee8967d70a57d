# The peer's data path

## Problem

At sixteen labs a peer moves about 1.9 GB a step. On separate machines its own code took 12.7 CPU-seconds for each GB, and a peer of four cores
received 15 MB/s during an optimizer pass. `make bench SCENARIO=peer-load` repeats that load on one machine.

## Profile at c352daf4

One run of 341M on four cores, without stolen time: `perf` for the CPU time, and `py-spy --gil` for the GIL, which was held 48% of the time.

| Threads | CPU s a step | Share of the GIL's time | Largest parts |
|---|---|---|---|
| `receive` | 2.5 | 30% | Python 0.6, kernel 0.6, AES-GCM 0.5, copies and `malloc` 0.5 |
| `send` | 2.0 | 26% | Kernel 0.9, copies and `malloc` 0.4, AES-GCM 0.4, Python 0.3 |
| Event | 2.5 | 21% | Python 1.8, which is flat |
| `deltas` | 2.2 | 2% | Zstandard 1.7, of which matches and their coding 1.4 |
| `all_reduce`, `coding`, `reduce` | 2.6 | 8% | Zstandard 0.8, kernel 0.6, `malloc` 0.3 |
| `disk` | 1.7 | 2% | Clearing new pages of the page cache 0.9 |
| `state`, `direction` | 37.0 | 9% | The optimizer |
