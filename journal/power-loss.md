# Power loss on separate machines

## Problem

Killing a process keeps the page cache, so no test on one machine shows that the fsyncs are in the
right places. There is also a trap: training is deterministic, so a peer that loses a committed step
simply computes it again, and the final checksums agree anyway.

## Method

Five virtual machines with 2 cores each ran one peer and two workers on the demo model, with 11
sequences a step and about 14 steps a second. A power loss killed the processes without closing their
connections, and dropped every write to the data disk that had not been synced. The witness in tmpfs
was deleted each time, as a reboot would. In the middle three rounds the disks were limited to 300
operations a second, to widen the windows between writes.

Each peer printed its committed steps to another disk. After each loss, before any restart, `burstmesh
log` and `burstmesh verify` read the data disk. After a loss on all peers, they were first started with
`--workers 0`, so that nothing could be computed again.

## Results

| Machines that lost power | Last step printed | Last step on disk | Reached without workers |
|---|---|---|---|
| 2 of 5 | 476, 477 | 476, 477 | |
| all | 693 | 693 | 693 |
| 2 of 5, slow disks | 852, 853 | 852, 853 | |
| all, slow disks | 1,120 | 1,120 | 1,120 |
| all, slow disks | 1,207 | 1,207 | 1,207 |
| all | 1,278 | 1,278 | 1,278 |

`verify` found every directory intact. The majority went on during both minority losses. All five logs
equalled the reference run at every step, up to 1,382 or more.

No loss on all peers happened to fall between a vote and its commit. The simulator covers that
window, with unsynced writes dropped or torn at named points.
