# Downloads from uneven servers, and the time of a restart

## A slow server

A download asked each server for eight chunks, within a window of 32, and a reply on a live link never expires. So it ended with its
slowest server's last chunk, and four slow servers held the whole window.

A request is now repeated on a server whose latest reply took less than half of the request's age. The rule has no absolute time in it: if
the client's own link is the limit, all replies are slow, and nothing is repeated. Gradients and records use the same fetcher.

`tests/mesh/test_fetcher.py` has 200 chunks, two servers that need 0.1 s for one, and some that need 20 s.

| Slow servers | Without repeats, s | With repeats, s | Chunks requested twice |
|---|---|---|---|
| 0 | 10 | 10 | 0 |
| 1 | 160 | 10 | 8 |
| 6 | 80 | 10 | 48 |

## A restart

A peer restores its state before it listens. 354M parameters from the page cache, on a machine at load 25, alternately:

| Pass, s | One thread | Eight threads |
|---|---|---|
| Loading the snapshot | 9.5, 5.6, 7.0, 1.7, 4.6 | 8.6, 2.6, 1.1, 5.0, 2.0 |
| Hashing the state, which happens twice | 0.92, 0.83, 1.06, 0.81, 0.98 | 0.81, 0.68, 0.41, 0.35, 0.37 |
| Replaying one step, of up to 15 | 0.44, 0.48, 0.58, 0.31, 0.51 | 0.73, 0.40, 0.36, 0.31, 0.36 |

The first two now use threads. The replay's gain was within the noise, so it does not. The load's spread is presumably that of first
touching 4.3 GB in a virtual machine. A whole restart was not timed.

In the model of six labs, whose restore takes no time, a peer was killed 5 or 14 s into a step of 17 s. After 6 or 12 s of silence its lab had a
full share in the next step. After 24 s it missed one or two more.

**Not built:** heartbeats during the restore. The peer could neither vote, own chunks nor give its workers weights until the state
exists, and the leader already plans it into the first step that begins after it has caught up. So the others would only display it sooner.
