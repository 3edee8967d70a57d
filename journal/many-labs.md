# 64 labs

## Problem

`scale` gives each peer one worker and one shard of a model with 43,392 parameters, so it measures overhead alone. All runs here are on
three Zen 3 vCPUs that other work sometimes shared, and each figure is of one run. At 64 peers, one has 47 ms of CPU time a second.

| Before | 4 peers | 16 | 32 | 64 |
|---|---|---|---|---|
| CPU ms a peer and step | 38 | 103 | 389 | |
| TCP segments a peer and step | 40 | 173 | 1,084 | |
| kB a peer and step | 76 | 185 | 1,246 | |
| Step, s | 0.08 | 0.64 | 4.4 | No majority within the run's three minutes |
| Idle: CPU ms a second | 24 | 59 | 93, which is all | |

Receipts already went only to their sender and the leader. The causes were others:

- Every link carried five heartbeats a second each way, at 0.6 ms an exchange. A slower step had more of them, which slowed it further.
- A change of a peer's live members went to all members, so a start sent n³ heartbeats.
- Each vote made a pass over the members, for the election and the next step.
- A peer began 126 TLS handshakes at once. They shared its CPU time until all timed out, and then began again.
- A link that was missing for 2.5 s made both ends register with every other member as a relay. One dead member thus cost n² links.

## Changes

| Change | Result at 64 peers |
|---|---|
| The tick's interval follows its wall time. A link follows its slower end, and timeouts follow the announced interval. Two followers exchange fewer heartbeats. Live members go at once only to the leader. A vote is only counted | Still no majority: 2,911 dials had timed out after four minutes, and libcrypto had 40% of the cores |
| Also four handshakes at a time, dial delays in ticks, and at most four relays for a missing link | The first commit after 117 s, and steps of 2.9 s at 122 ms a peer |
| Also one heartbeat built for a follower's update, and no system call in the router for a direct link | 91 s, 2.2 s and 96 ms. The load differed, so this may overstate the gain |

The changes within a row were not timed apart. [The results](../docs/benchmarks.md#scale) are of the last row.

A later run with the delay, on three cores, had 61 ms a peer and step at 16 peers and 154 ms at 64, and a gap of 6.0 s after the leader's death.

**An idle peer is not nearly free.** It takes 3% of a core at 16 peers, instead of 6%. It takes the same at 64, but only with longer ticks;
64 peers with spare cores were not measured. The monitor's samples and the links' keepalives do not follow the ticks.

## 1,000 workers

500 one-worker hosts on three cores had not finished step 1 after two minutes. Most samples of twelve workers were in dials and handshakes,
probably those of path probes, which timed out and were repeated. At most 16 such retries now run at once, and a machine finds its partners without
copying the ring. The run on three cores was not repeated. On eleven shared cores, 500 workers then had steps of 5.6 s, and a gap of 9.2 s.

| 1,000 workers on 32 quiet cores, alternating | Before | With these two changes, and the last row above |
|---|---|---|
| Step 1, s | 31, 26, 22 | 22, 22, 19 |
| Later steps, s | 2.4, 2.2, 2.1 | 2.4, 2.5, 2.1 |
| The gap when 500 stop, s | 10.1, 10.6, 8.3 | 6.3, 9.6, 7.1 |

That missed the target of three steps in two runs of three. The step's timeline showed why: the stopped workers were found in up to three rounds of 3 s.

- An idle worker owes no report. So the stopped idle ones looked like the best spares and reducers, and were silent only 3 s after getting a role.
- Each of the first retries was split into three parts, as if no other were about to move. 600 to 890 parts used up the live spares.
- A retry waited 1 s for a checkpoint on a stopped holder.

Now the silence of an eighth of the workers, on 16 hosts or more, is an *outage*. Every worker that has not been heard since then counts as silent until it answers
a probe. Roles move after half the timeout, retries leave spares for each other, and they ignore silent holders. Smaller pools behave as before, since
a few late hosts are usual there, and moving their roles loses totals.

| 128 simulated workers, reports every second, stopped at 10%, 50% and 90% of a step | Gap, s |
|---|---|
| Before | 3.4, 4.4, 3.3 |
| Probes, half the timeout and fewer parts, not timed apart | 3.3, 3.3, 3.1 |
| Also no silent holders | 2.4, 2.3, 2.3 |

| 1,000 workers on 32 quiet cores, alternating, without the reference | Before | After |
|---|---|---|
| Step, s | 2.7, 2.1, 2.5 | 2.7, 2.2, 2.3 |
| The gap, s | 7.2, 7.5, 9.1 | 5.4, 5.7, 5.5 |
| In steps | 2.7, 3.6, 3.7 | 2.0, 2.5, 2.4 |

**Wrong guess:** that the allowance for a delay of most hosts' reports hid the outage. Counting idle hosts against it gave 3.9, 4.0 and 3.4 steps instead of
4.1, 3.5 and 3.9, and was dropped. A profile of the simulated peer had no single hot spot. Reconciliations still come about 1.5 s apart at this size.

## Control bytes

Heartbeats listed the live members, the relays, the incarnations, the backlogs and the awaited senders, and each vote listed the incarnations. Now a link omits such a list while it is
unchanged (`FieldHistory`). That needs no acknowledgements, since it happens below the protocol, on one ordered stream. A follower hears only of its own backlog, awaited senders are bits, and
a sparse set of chunks is a list of indices. These were not timed apart.

One simulated step of `tests/support/lab_model.py`, with 128 chunks and names of three letters. Steps lasted 1.2 to 2.9 s, so the sizes of messages are the firmer figures.

| Before / after | 16 members | 32 | 64 |
|---|---|---|---|
| A follower's mean heartbeat, bytes | 990 / 600 | 1,240 / 630 | 1,730 / 760 |
| A follower sends, kB a second | 32 / 21 | 46 / 27 | 90 / 33 |
| The leader receives, kB a second | 97 / 60 | 292 / 137 | 928 / 323 |
| A peer sends until step 2, kB | 442 / 293 | 1,433 / 772 | 7,625 / 2,744 |
| Real processes on two cores, idle, with TCP: kB a second | 60 / 46 | 98 / 75 | |

Each figure is one run. A step of the real processes took 0.61 / 0.58 s at 16 members, but 1.7 / 2.3 s at 32, on a loaded machine; that was not repeated.
**128 members were not measured:** the simulation had not finished two steps after eight CPU-minutes. The leader's bytes, and those of a start, still grow faster than the members.

Its profile showed that during a fence every heartbeat causes a pass over the members. From 32 members on, those are now collected for 20 ms for each 32. That took their share of the
samples from 70% to 48%, at different moments of the start.

## Wrong guesses and rejected options

- **Heartbeats were taken for the whole cause.** The collapse of the handshakes alone stopped the mesh.
- **Keeping every relay once selected.** The common neighbors change during a start, and one peer ended with 19 registrations. Only a relay in use stays.
- **Pacing by the event loop's lateness** was not built. A 355M peer's loop is late because of bulk data, which would have slowed failure detection at four labs.
- **Heartbeats only to the leader, or gossip,** were not built. The plans need each link's own liveness, and the all-reduce its receipts.
- **Sending only changed fields** was not built at first. Decoding is 6% of a peer's time, and lost messages would need a second protocol.
