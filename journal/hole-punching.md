# Direct links between labs without an open port

## Problem

With 12 of 16 labs behind NAT at 200 Mbit/s, four [relays](relays.md) carried 66 of the 120 links. A step took 83 s, against 39 s with open ports
and 27 s for the links alone. Even the best use of four relays needs about 54 s, so only direct links could close the gap.

## Options

A separate probe compared ways to open a TCP connection between six kinds of router, in network namespaces, at 0 and 100 ms and with
start times 0 to 500 ms apart. The figures are the successes of 10 in the worst pairing and skew.

| Method | Dropping routers | A router that answers an early SYN | A symmetric NAT |
|---|---|---|---|
| One `connect` at each end | 10 | 0 | 0 |
| `connect` again every 0.1 s | 10 | 0 | 0 |
| **First SYNs with a low TTL** | 10 | 10 | 0 |

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Which end lowers its TTL | The callee alone, so one value must lie between two hop counts | Both, as in the probe: the value must then suit both labs |
| How the ICMP error is ignored | A least TTL of 255 until `PunchReady` | The probe's 2. Linux compares the quoted header for IPv4, but the error's own for IPv6 |
| A path without a firewall, as behind one NAT | Each port also listens | Only `connect`: the other host resets every SYN that does not cross its own |
| Where offers travel | A circuit of their own, which `doctor` can use too | Messages on the members' link: a second of set-up less, but the mesh's protocol would know about ports |
| How sockets are watched | `connect` every 0.1 s, which reports progress and repeats after a refusal | A task for each `connect` and `accept`, and their cancellation |
| The relayed link afterwards | It hands over its queue, keeps delivering, and is the standby | Closing it, as a second dial did: the member was unreachable for a round trip, and its unconfirmed chunks were sent again |
| When a punched link is broken | TCP has moved no byte on any stream for the heartbeats' timeout | Missing heartbeats: each paused peer would lose its links, and wait for the back-off. The link's own timeout of 20 s is most of a step |
| Symmetric NATs | They stay relayed | Guessing ports takes thousands of SYNs for each stream, which looks like a port scan |

Between namespaces without delay, a pair has its punched link about 2 s after its start. One second of that is the kernel's wait before it repeats a SYN.

**Wrong guess:** that a lab whose links are all silent has lost its NAT's state. In a mesh of two, that is also what one blocked direct path looks like,
and the lab then closed its working standby. It now falls back first, and dials everything again only if the standbys are silent too.

## Results

Single runs of `benchmarks.cliffs` on 4 shared cores, where equal controls took 4.8 to 6.1 s a step:

| Case | Share of the control's goodput | Ideal |
|---|---|---|
| `nat` through relays, on another occasion | 0.39, 0.38 | 1 |
| `nat`, punched, still on CUBIC | 0.896 | 1 |
| `nat`, punched, with [BBR](congestion-control.md) | 1.23, after a slow control | 1 |
| `symmetric-nats`: 9 of 28 links stay relayed, at 8 Mbit/s | 0.48; the cause of this gap was not examined | 0.72 |

An attempt first began when its relayed link had opened, eight at a time. It now begins with that dial, 16 at a time. With 16 nodes in one process, 100 ms
apart, all 66 pairs were direct after 10.3, 9.8 and 9.7 s instead of 11.6, 10.9 and 11.6 s. The relayed links opened about 1 s later for it.

## An independent check

A model that had not written the code ran four labs and two relays as processes behind real NATs, with IPv4 and with IPv6, on an overloaded machine.
It restarted NATs, killed and paused relays and peers during attempts, paused peers for 5 and 28 s, and had a router corrupt one packet in 30.
Both runs equalled the reference, without a traceback. In a third, routers counted SYNs: a lab with `hole_punching = false` sent them only to the relays,
a proxied lab only to its proxy, and a removed member to no other lab. On loopback, 114 failed attempts and over 120 faults on links with growing streams
leaked no descriptors or objects.

| Fault found | Cause | Now |
|---|---|---|
| After one restart of a NAT, its lab's links stayed relayed for 30 s | The relays refuse that lab until it has registered again. Five refusals, 0.1 s apart, counted as a round of attempts | A dial that fails before any offer is repeated after 1 s, and does not count |
| After all NATs had restarted, three steps took 21 s | One link that had been dialled again disproved "all links are silent", so the dead ones stayed until their timeout | Only links from before the silence count. Three steps took 4.8 and 5.9 s, and all pairs were direct after 5.8 and 7.6 s |

A NAT that forgot only one stream of a link cost that link's timeout of 20 s. The link now closes once TCP has timed out four times in a row on one stream while another works.
A stream without progress would be no sign of that, since a receiver may pause.

It then repeated `benchmarks.cliffs` at commit 35566fc3, where long paths start on BBR. Each case had 4 cores of a machine whose load was 30 to 110,
and every run equalled the reference. Equal controls differ by up to 28%, so shares above 1 are noise.

| Case | Control, s a step | Disturbed | Share | Ideal |
|---|---|---|---|---|
| `nat` | 5.43, 4.26, 4.58 | 4.52, 4.01, 4.70 | 1.20, 1.06, 0.98 | 1 |
| `symmetric-nats` | 4.35, 4.37 | 6.84, 7.88 | 0.64, 0.56 | 0.61, 0.62 |
| `loss-1` | 2.11, 2.16, 2.41 | 1.71, 1.89, 2.03 | 1.24, 1.15, 1.19 | 0.99 |
| `loss-0.1-cubic` | 2.32, 2.21, 2.83 | 2.91, 2.83, 2.81 | **0.80, 0.78,** 1.01 | 1 |

- `loss-0.1-cubic` misses its target of 0.9: its third share comes from a slow control. In that run all six links got more streams, and steps still waited for single chunks.
- Each control precedes its loss in the same mesh, and `loss-1` was always faster than it. So the controls are probably too slow, and both lossy cases' shares too high.
- The ideal of `symmetric-nats` grows with its control's step time, so the earlier 0.72 came from a slower control.
- In one `symmetric-nats` run, the leader reassigned the shards of the other relay during step 1, although that lab was healthy. That relay had just
  lost its leader, presumably behind its saturated link of 8 Mbit/s. A lab that others still hear now has 8 s to return if either end has a backlog.
  A simulated silence of 6 s reproduced the reassignment before that change; the real cause was not confirmed.

## On separate machines

The question that one machine cannot answer: with the recipe's 341M model, sixteen peers and 200 Mbit/s, do all 66 pairs of the twelve labs without an address
connect directly before step 1 ends, and does the step then reach the link's limit? `cooperative --setup nat`, with one host a lab, is the smallest run that shows it.

They do. Each row is one run under the standard faults, on 16 peers and 16 hosts whose cores also ran their network tunnels. The twelve labs had a firewall that drops inbound
connections, and only the sending side of a link was limited. All but the last row ran on the same machines, in this order. All peers have equal checksums at each step, and
so do all runs with the int8 Muon; no reference ran. The limit is 23.3 s, for the 582 MB that the median peer receives from the others.

| Source | Congestion control | Step 1, s | Measured steps, s | Mean | Against c352daf4 |
|---|---|---|---|---|---|
| c352daf4, relayed | CUBIC | 325 | 64, 72, 53, 47 | 59.0 | 1 |
| **With audits, plans, the fence and the data path** | **BBR** | **102** | 34, 35, 34, 33, 22, 30, 26, 29 | **30.5** | **1.94** |
| The same, with commit 3cb5dafc | [Mixed](congestion-control.md#on-a-saturated-link) | 91 | 20, 45, 36, 47, 32, 26, 28 | 33.5 | 1.76 |
| 8be7e5fb: only punching and the int8 Muon | CUBIC | 112 | 28, 25, 25, 26, 29, 25 | 26.4 | 2.24 |
| 409419b5, with BBR disabled for this run | CUBIC | 99 | 23, 31, 22, 24, 26, 22, 27, 24 | 24.9 | 2.37 |
| 8be7e5fb, on other machines | CUBIC | 123 | 29, 21, 22, 22, 26, 25 | 24.2 | |

- The targets of 2.6 times, 1.2 times the limit and 90 s for step 1 are missed. The baseline took 83 s on earlier machines and 59 s on these, where 2.6 times is below the link's limit. It needs fewer bytes.
- Step 1's first plan came after 22 s, and its exchange then took 63 s, since the sums of the initial weights are far wider than later ones.
- In the last row, the first three plans were made while some pairs were still relayed. The four relays owned 118 chunks each instead of 50, and one healthy lab had no shards. Plans are
  now divided again when routes change, and in the second and fifth rows every lab had shards in every step.
- The run with three symmetric NATs was stopped before its first step, to examine BBR. That figure is not measured.
- These runs found a `KeyError` in the estimate of a starting lab's link, which no simulation had.
