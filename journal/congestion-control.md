# Congestion control between labs

## Problem

Since [relays](relays.md), two members without an address put every link of the mesh on CUBIC. That choice came from links without delay, where BBR
starved flows. At 100 ms and 100 Mbit/s it left 0.73 and 0.63 of the goodput at 0.1% of loss, and 0.19 and 0.15 at 1%. A mesh with open ports, on BBR, lost nothing.

All figures below are from 4 cores of a shared machine, on which equal controls took 2.0 to 2.6 s a step. So differences under 0.2 are noise, and shares above 1 are too.

## The algorithm

Each connection now selects by its own least round trip: BBR from 5 ms, and otherwise CUBIC. The 5 ms is a judgement between the
starved flows at 0.03 and 2 ms and the good ones at 18 ms; no path in between was measured.

| `benchmarks.cliffs` | Before | Now |
|---|---|---|
| `loss-0.1` | 0.73, 0.63 | 1.12 |
| `loss-1` | 0.19, 0.15 | 1.19 |

The earlier runs were on another occasion, and had one relayed link, which is now punched.

## Streams, where only CUBIC is allowed

Four labs, 100 ms apart at 100 Mbit/s. The seconds are those of a step without loss, and then at 0.1%.

| Bulk streams | `loss-0.1-cubic`: 4 layers, so a few large chunks on each link | 64 layers: many small chunks |
|---|---|---|
| 4 | 2.07, 2.64 | 3.05, 3.49 |
| Always 12 | 2.64, 2.65 | |
| **4, doubled while loss limits the link** | 2.19, 2.48 and 2.59, 2.69: shares of 0.88 and 0.96 | 2.86, 2.58, with 8 or 16 streams |

**Wrong guess:** that more streams would help the first case. A chunk takes one stream, and that case waits for single chunks of about 0.7 MB. Only splitting
a payload over streams would shorten it, which was not built, since a full-size model has dozens of chunks on each link.

Replacing a link by one with more streams was rejected: a punched link would have lost its standby. Opening many streams at once costs every mesh their handshakes.

## A relay's own chunks

In the run with 12 relayed labs, the leader dropped three relays, mostly for the links between them. Such a flow crosses two links that circuits fill.
A circuit now pauses after every 32 KiB while payloads wait on most of the relay's own links.

Seven labs, five of them behind symmetric NATs, at 60 Mbit/s and 100 ms, in the order with, without, without, with:

| | Seconds a step | Verdicts of no delivery |
|---|---|---|
| Without the pause | 8.4, 9.3 | 0, 0 |
| With it | 7.4, 7.6 | 2, 0 |

So it shortens steps, and does not by itself keep the leader from taking a busy link for a lost one.
