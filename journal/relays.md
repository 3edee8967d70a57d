# Relays for labs without an open port

## Problem

Every pair of members needs a link: any two exchange sums, and a starting peer needs replies from most others. `init` therefore
refused a second member without an address, and 15 of 16 labs had to open a port.

## Options

Only the chosen ones were built, except where there are numbers.

| Question | Chosen | Rejected |
|---|---|---|
| What a relay forwards | The bytes of one TCP stream. The members' TLS and handshake run unchanged inside it | Messages: the relay would read them, and be trusted. Streams multiplexed on the member's own link: they need their own flow control, and one slow receiver delays everybody's heartbeats. Hole punching: it fails behind proxies and random port mappings, so relays are needed anyway |
| How a relay knows a member | A TLS handshake that ends before the forwarding begins | Nested TLS throughout, which encrypts every byte twice and protects nothing more |
| How a member knows a relay | It doesn't. A relay can do nothing that a router cannot | Pinned certificates: a secret on the relay's host, and a file for every lab with each new relay |
| How a standalone relay learns of changes | It names members by their keys. One member's report admits a key, and equal reports of half of them remove one | The report with the highest step, as first built: one leaked key locked the others out. A majority for every change: the new member may be needed for that majority |
| Which relay a pair uses | Round robin by the pair's indexes, among the relays that list both: 15, 18, 15 and 18 of 66 links, and 20 to 24 after a failure | A hash of the pair, whose expected spread is 16.5 ± 3.5 |
| Who is relayed | Any pair that has had no link for 5 s. A member with an address registers only while it lacks a direct link | Only pairs without any address, as first built: two closed ports got no link. Permanent registrations: a second link between every two members |
| Which proxy | `BURSTMESH_PROXY`, at first through python-socks (bugs/proxy-handshake-fails-with-ordinary-proxies.md) | `HTTPS_PROXY`, which would redirect working meshes on hosts that set it for downloads |

## Throughput

`benchmarks/relay_throughput.py`: one bulk stream, three processes in network namespaces, alternating runs of 4 s, 32 cores at a load of about 7.

| Links | Direct, Mbit/s | Relayed, Mbit/s | The relay's CPU seconds per GB |
|---|---|---|---|
| Unlimited | 8,568, 8,604, 9,349 | 6,992, 6,259, 6,608 | 0.79, 0.82, 0.81 |
| 1,000 Mbit/s | 988, 990, 992 | 967, 990, 990 | 2.28, 1.74, 1.39 |

A plain receive and send loop fills the fastest link of the target with 17 to 28% of a core, so `splice` was not tried. In a member, that share is
taken from the peer's event thread; its effect there was not measured.

## 12 of 16 labs behind address translation

`benchmarks/firewalled.py`: a namespace and a link of 20 Mbit/s for each lab, source NAT with random ports, and a firewall that drops new inbound
connections. A relay saw only translated addresses. The kernel had no netem, so there is no latency beyond the queues. The model has 0.9M parameters
in 37 chunks, and the links set the pace. Other jobs kept the machine's load between 13 and 35, and at 221 at the end of run B's last fault.

All 66 relayed links were open 3 to 7 s after the start. Each relay was killed and restarted in turn, one was stopped, and a 17th lab joined from behind NAT.
All 17 logs equalled the reference in both runs.

Lost steps are the time from the fault until three steps after the last link is back, over the earlier step time, minus the steps made. So they include
the lower rate of three relays.

| Fault | Run A: links back, s | Longest step, s | Lost steps | Run B: links back, s | Earlier step, s | Longest step, s | Lost steps |
|---|---|---|---|---|---|---|---|
| SIGKILL, relay 0 | 1.8 (the leader) | 4.6 | 2.0 | 2.3 | 1.39 | 2.4 | 2.1 |
| SIGKILL, relay 1 | 1.8 | 1.9 | 0.5 | 2.4 | 1.96 | 10.2 | 4.1 |
| SIGKILL, relay 2 | 1.2 (the leader) | 6.6 | 4.5 | 2.3 | 3.20 | 4.3 | 0.5 |
| SIGKILL, relay 3 | 2.9 | 6.6 | 4.3 | 4.0 | 3.43 | 4.6 | 0.5 |
| SIGSTOP, relay 3 | 26.0 (the leader) | 11.4 | 15.5 | 28.8 | 3.88 | 17.2 | 4.6 |

Run A has an MTU of 9,000, and run B of 1,500. Run A divides by one step time, 1.56 s. That was a wrong guess: the coded gradient varies from 0.38 to
2.25 MB, and doubles between steps 30 and 175, so its later figures are too high. Run B times the 15 s before each fault.

In run B a kill cost 2 to 8 s, and a silent relay was noticed only by the link timeout of 20 s.

### Faster failover

A shorter timeout would close all circuits of a registration whenever it is wrong. Instead, a peer whose links through one relay have all been silent for
half of the members' timeout dials them through another, and keeps the old ones until the new ones open. It also redials a closed relayed link
without the delay of 0.5 s. These runs did not alternate with A and B, time only the 6 s before each fault, and had loads of 37 to 127.

| Run | Lost steps for each killed relay | The longest step of each, s | Stopped relay: links back, lost steps | Killed lab that relays nothing |
|---|---|---|---|---|
| C | 0.8, 2.4, 1.1, 2.3 | 2.0, 5.8, 2.7, 6.2 | 5.5 s, 1.9 | 0.1 |
| D | -0.8, 2.2, 1.9, 3.4, 1.7, 0.8 | 4.2, 2.9, 3.7, 7.6, 4.2, 4.2 | | |
| E, with early expiry | -0.7, 2.1, 1.6, 1.2, 1.6, 2.7 | 3.0, 2.9, 3.1, 3.3, 3.6, 4.8 | | |
| F, with early expiry | 0.2, 1.7, 1.3, 1.9 | 3.0, 2.7, 3.7, 3.7 | 3.2 s, -0.1 | -0.1 |

Earlier steps took 1.4 to 3.8 s; the negative figures follow slow ones. The silent relay's gain is clear. That of the earlier redial is within the noise.

**The target of two steps for any killed relay is still missed**, in 6 of these 20 kills. Two causes remain:

- The relays' links are the bottleneck here, so three of four relays lose one step in the three that are counted, whatever the failover does.
- A member that dies with an open hold makes the leader wait a link timeout, and then repeat the step: the 2.4 of C and the 3.4 of D.

*Early expiry* cut that wait to a tenth once no member heard the lab. In the simulation the new epoch began after 0.5 to 0.7 s instead of 2.3 to 2.5 s. But a
21 s step with a killed peer then took 32.6 s instead of 30.0 s, for a reason that was not found, and such steps are the target. No relay of E or F died with a hold, so they show
no gain from it. The commit "Expire a dead lab's hold without a second timeout" has it, and the next one removes it.

Early expiry is back, since holds.md found that reason. One run at commit 1bbc5cd2, on 8 shared cores with steps of 1.3 to 1.7 s, then lost 2.1, 4.1, 1.2 and 3.1 steps.
The links alone took 1.4 to 2.6 s to return. In the second kill the hold expired at once, but three chunks on one direct link then took 2 s more, for an unknown reason.

### Standby links, named holds and CUBIC

The merged timelines of all labs showed three causes.

| Cause | Change | Rejected |
|---|---|---|
| A new circuit takes about ten round trips through a saturated link. Meanwhile three members campaigned at once | Each link has an open standby through a second relay, which both ends activate without a round trip | An immediate redial saves only a tick. Circuits without the members' handshake save six round trips of ten, and need their own keepalives |
| A hold's owner was learned only at ticks, and these holds last 0.1 s. So a dead lab's hold waited 3 s, by when the gradient was complete, and the whole step was computed again | A hold's id has its owner's name | Sampling each heartbeat: a killed lab's last one may never leave its queue |
| Single flows delivered one chunk in 0.5 s, also steps after the kill. `ss` showed BBR with least round trips of 0.03 ms and windows down to 4 segments, on links with a standing queue | A mesh that needs relays selects CUBIC, as [pools do](pool-congestion.md) | CUBIC in every mesh: long, lossy paths are faster with BBR |

Each row below is 12 kills, three of each relay, in separate meshes on 8 cores of a quiet machine. The rows did not alternate. The first two changes were not timed apart,
and the runs of the older code on that machine ended at a timeout that was too short.

| | Lost steps | Beyond the later steps' time | Longest step, s | Earlier steps, s |
|---|---|---|---|---|
| Standbys and named holds | -0.1, 0.1, 0.2, 0.4, 1.1, 1.7, 1.7, 1.8, 2.5, 2.7, 3.1, 4.6 | Up to 3.6 | 7.4 | 1.1 to 1.6, mean 1.36 |
| Also CUBIC | 0.1, 0.5, 1.0, 1.0, 1.1, 1.2, 1.3, 1.4, 1.5, 1.5, 1.8, 2.2 | Up to 1.2 | 3.7 | 1.2 to 1.7, mean 1.41 |

Seven kills with CUBIC on busy cores lost at most 2.0 steps. The one miss, 2.2, has 1.7 steps of the three relays' lower rate.
In a complete run on three saturated cores, a stopped relay cost 3.9 steps of 1.7 s, which was not examined. A 17th lab joined, and all logs equalled the reference.

**Wrong guess:** that the links' return was the whole cost. With standbys alone the worst kill was as bad as before. These links have no delay, which is BBR's
worst case; CUBIC's effect on relays across a real distance was not measured. A lab without the right to select CUBIC gets Reno only on short paths.

## A relay that knows only the inviter

`init --invite` writes a relay's directory before the other founders have keys. If the inviter was down at its first start, it admitted nobody.
The inviter now signs the founders' keys, and any founder delivers that list as a guest with a public secret.

| Rejected | Why |
|---|---|
| The founding waits for every relay | One dead relay would block it |
| A secret for all founders, without a signature | A removed founder could give a new relay a false list |

Runs that were founded earlier have no signature, so there a member's `members.toml` must still be copied.

## Members that relay as the only owners

An owner behind a relay costs that relay's link twice what owning the chunk would. With 4 relays among 16 labs, each should move 5.5 gradients in each
direction instead of 7.0. Commit 4c58a39 does that in about 15 lines, and b1ea714 removes it. The first three runs of each row alternated.

| Owners | Seconds for steps 2 to 21 | Mean |
|---|---|---|
| Any lab | 40.5, 63.6, 62.0, 44.8 | 52.7 |
| Members that relay | 58.8, 35.8, 44.4, 90.8 | 57.5 |

The best run was faster, but three parts of the planner assume that most labs own chunks:

- Probed labs own none. With three of four relays probed, one owned all 37 chunks. That commit exempts them.
- An unmeasured link counts as unlimited, so two relays got all chunks while the two measured ones got none.
- `DeliveryMonitor` sees a majority that waits only for the owners. It excluded one relay after another at 6 s each, and step 13 took 26 s instead of 4 to 10.

A planner that gains from this must charge relayed bytes to the relay's link, and must know that excluding a relay frees nothing.
`LinkReport.relay_names` gives it the routes.
