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

## A slow client

**"Nothing is repeated" was wrong.** Up to 12 TCP streams share the client's link unfairly, and items differ in size, so one reply often takes
twice as long as another. On a link that carried 1.5 gradients a step, 36% of a snapshot's bytes and 24% of the gradients' were duplicates. A snapshot
then took as long as the interval between two, and a restarted peer was still behind after 160 steps.

| Option | Verdict |
|---|---|
| No repeats | Gives up the table above |
| Repeat only on an idle server | Not built: at the end of each gradient all servers but one are idle |
| Repeat only while the client receives less than its link's rate | Not built: it needs an estimate of that rate, which a restarted peer lacks |
| Detect a spurious repeat afterwards, as TCP does, and back off | Chosen. It bounds the waste whatever the cause |

A repeat is spurious if the first server replies within four times the age at which it was repeated. That doubles the required age ratio, and every
other reply lowers it by 1%. With replies in a random order, 1,000 chunks took 1,291 transfers before, and at most 1,050 now. The slow servers above
are still replaced as before, and the real peer catches up.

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
