# The dashboard

**Problem.** Only someone with a login on the peer's machine could see a run. The page must load nothing from other servers,
and must not slow the peer, whose event thread shares the GIL with the HTTP threads.

## The chart library

| Option | Result |
|---|---|
| Matplotlib in the peer, as `report` uses it | Not built: each refresh would draw under the peer's GIL, and the charts could not zoom |
| A small JavaScript library, copied into the tree | Not built: the project would carry and update somebody else's code |
| Plotly's bundle, read from its own Python package | **Chosen.** The peer imports no plotting code. The package takes 65 MB, so workers should not install it |

## The history

The curves come from `metrics.jsonl`, which is read once and then followed. A decoder with six fields skips the rest of each line.
One run on a loaded machine, with 100,000 steps of 16 labs (314 MB, in the page cache):

| | |
|---|---|
| First request | 0.34 s |
| Later requests | 9 ms |
| The curves in a response | 48 KB |
| Chromium, from the request to the first chart, in a run of 100 steps | 1.6 s |

The log would also give the losses of steps that a peer skipped by a snapshot, but it has no durations. A lab that joins late
therefore sees the curves from its joining on.

## Links

The first version showed TCP's round trip. That ends at a relay or a proxy, so it now shows that of the heartbeats.
The rates are traffic, not capacity. The Grafana example's metric names are tested, but it was not loaded into Grafana.
