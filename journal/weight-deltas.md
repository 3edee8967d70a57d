# Weight deltas

**Superseded in part:** small differences now take a nibble ([peer-data-path.md](peer-data-path.md)).

A host needs 710 MB of bf16 weights for each step of 355m, and its peer's link carries 125 MB/s. Most
weights change by a few units in the last place, so the peer sends the exact difference to the copy that
the host already has.

## The coder

One chunk of 1 MB of normally distributed weights, after an Adam step at two learning rates. One core,
one run each. Sizes are in bits for each weight.

| Coder | Rate 3e-4 | Rate 3e-5 | Encoding, ms |
|---|---|---|---|
| None | 16 | 16 | 0 |
| Differences in byte planes, zstd level 1 | 4.10 | 2.06 | 2.6 |
| The same with zstd's fastest match search (chosen) | 4.06 | 1.98 | 1.2 to 3.0 |
| Differences sorted by the old exponent, then zstd | 3.56 | 1.55 | 12.6 to 16.8 |

Decoding the chosen form takes 0.65 ms. Conditioning on the exponent saves 22 MB of a step's 180, which
is 0.2 s on the peer's link, and costs 8 CPU-seconds on the path between two steps. It was rejected.
Coders for the sums were not compared: they keep their packed form.

In `hosts`, a delta was 172 MB, and the peer sent 200 to 205 MB a step against 842 MB in `lab` before.

## The threads

**Superseded** by [step-start.md](step-start.md), with three threads of each kind.

The first version computed the differences with NumPy on three threads, beside four optimizer threads.
In `hosts` the weights then did not leave the peer for 4 to 5 s: every short NumPy call released the GIL
and took it back, and the event thread rarely got it. One pass over 355m on an 8-core virtual machine:

| Optimizer threads, encoding threads | Pass, s | Operations a second on the event thread |
|---|---|---|
| 4, 2 | 2.2 to 2.4 | 3,800 |
| 2, 1 (chosen) | 2.4 to 2.5 | About 10,000 |
| 1, 1 | 3.8 | 11,500 |

A shorter switch interval gained nothing. The differences are now one native call for each chunk. With
that, fewer threads, rarer reports and a window on the aggregators' requests, steps 2 to 4 of `hosts`
went from 27.3, 26.3 and 27 s to 25.9, 21.9 and 21.5 s. These four changes were not measured apart.

## Within a host

A Unix socket costs 0.25 to 0.39 CPU-seconds a GB, so 13 workers would spend over 2 CPU-seconds on
whole weights in each step, or each apply the delta. They map the aggregator's copy instead. Sums
go to the aggregator over the socket, at 0.1 CPU-seconds an attempt by the same rate; shared memory was
not built for them.
