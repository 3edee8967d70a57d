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

The target of three steps is missed in two runs of three. A report interval of 1 s and the minimum timeout of 2 s precede any retry; the rest of the
gap was not profiled. In a start, `UsageMeter.sample_cores` passes over all workers for each new one.

## Wrong guesses and rejected options

- **Heartbeats were taken for the whole cause.** The collapse of the handshakes alone stopped the mesh.
- **Keeping every relay once selected.** The common neighbors change during a start, and one peer ended with 19 registrations. Only a relay in use stays.
- **Pacing by the event loop's lateness** was not built. A 355M peer's loop is late because of bulk data, which would have slowed failure detection at four labs.
- **Heartbeats only to the leader, or gossip,** were not built. The plans need each link's own liveness, and the all-reduce its receipts.
- **Sending only changed fields** was not built. Decoding is 6% of a peer's time, and lost messages would need a second protocol.
