# Plans that count the peer's CPU

This replaces the model's error, the merge timer, the peak of all traffic and the sustained link rate of planner.md, and the multiplied overrun of lab-rates.md.

## Problem

On sixteen uneven labs a step took 41.2 s for 12.8 s of compute. The median pool had its sum at 29 s, and the last at 79. One peer of 4 cores, a third of them
stolen, needed 20 to 33 s for its optimizer pass. The planner took the maximum of the pass and the transfers, although they share cores, and it allowed every
lab the time by which steps were late. So the delay that slow peers caused readmitted that peer. Nothing moved within a step unless a peer was gone.

## Measuring a peer

| Option | Result |
|---|---|
| Stolen time from /proc/stat, as first designed | Not built. It misses quotas and other processes, and that peer's CPU *time* for a pass was also 1.5 times the others' |
| **CPU time over wall time in the pass** | 6.1 cores on the 8-core peers of the recording, 3.2 on the 4-core ones and 2.4 on the slow one. It needs one clock, and an idle peer has it too |
| That as a decaying mean, or a median of three | In a simulated mesh with steps of 0.6 s, single stalled jobs moved chunks or shards every few steps |
| **The best of three, and passes within 0.6 s count as equal** | No change in 40 steps of that mesh |

## Each change in `replay`

Seed 1, steps 5 to 12, one run each. [Its fit](replay.md) changed in between, so compare only within a column. Differences under 5 s may be noise.

| Planner | Earlier fits | Chosen fit | Idle labs |
|---|---|---|---|
| c352daf4 | 41.0, 36.3, 34.6 | 41.7 | 0.4 to 1.6 |
| The pass and the bytes add up, no error, slow owners lose their chunks | 35.8 | | 2.5 |
| The other open step lengthens the cycle | 34.6 | | 2.0 |
| An overrun is a latency | 30.5 | | 2.5 |
| A contributor needs 0.4 of its share | | 27.7 | 5.9 |
| Repeats avoid slow peers; slow labs lose begun shards; labs leave one at a time | | 29.6 | 5.9 |

The last row precedes the final rules on link estimates.

- **My wrong guess was that the CPU term alone would do.** It removed the one slow peer, and other 4-core peers then came last, often with one shard. An overrun was a
  ratio, so a smaller share raised it: estimates of 15 s became 137 and 289 s. The lab kept one shard, and with it the whole upload and the power to delay the step.
- The design expected two idle labs. Six are idle, because the replay's 4-core peers move 10 to 20 MB/s during a pass. They return by themselves once their CPU time falls.
- A repeat went to a 4-core peer, and ended at 138 s. Repairs had only known pools.

## Within a step

The first version moved an owner's chunks whenever it needed twice the median owner's time. When all six links of a test slowed together, their estimates fell a second
apart, and five owners lost their chunks to the sixth: 43 s a step instead of 26. So nothing moves while data waits on most links. For the same reason an undelivered sum is
not repeated then: behind four full relays, such repeats made step 1 take 309 s instead of 222.

### Real processes

Eight small labs, of which always one has a quarter of its peer's CPU, or a tenth of its link. Another takes its turn every three steps. The figure is goodput over that
of a control: 0.88 is ideal, and the aim was 0.79. Four cores of a shared machine; the runs only partly alternated.

| Case | c352daf4 | Now | Runs whose control took over 4.8 s a step, under a load above 100 |
|---|---|---|---|
| Slow peer | 0.74 | 0.84, 0.78 | 1.11 before and 0.81 now, which mean nothing |
| Slow link | 0.56, 0.45 | 0.56, 0.50 | 0.59 now |

"Now" also has the other changes since c352daf4, such as the cheaper data path, so the slow peer's gain is not the planner's alone. **The slow link has gained nothing
measurable.** Moving only its chunks gave 0.51, and moving its shards too 0.60, in one run each. A turn lasts about 11 s, and the timelines show where they go:

- The collapse is measured after about 4 s, and once after 10 s, since data must wait on three quarters of the links and this model has 13 chunks.
- Labs that take over shards need another 4 s, partly to load the weights of a step that they had closed.
- Payloads for chunks that have moved stay in the slow link's queues, so that lab gets the gradient, and its next weights, several seconds late.

Late binding would shorten the second. It can use `find_slow_contributors` as the test for whom to grant nothing, and a lab's `Cycle` as its expected share.

## Relays

Sixteen labs with one host each at 200 Mbit/s, twelve without an address, in `replay` with fast peers and the first steps' wide sums. One run each, of steps 3 and 4.

```sh
make bench SCENARIO=replay ARGS="--host-divisor 25 --mbit 200 --addresses 4 --direct-share 0.7 --wide-start --warmup-steps 2 --steps 2 \
    --pass-cpu-s 10 --cpu-s-per-gb 3 --pass-path-ratio 1 --path-stolen-exponent 0"
```

| Direct pairs among the twelve | c352daf4: step 1, later steps | Now | The model's exchange, before and now |
|---|---|---|---|
| 0% | 221, 86.5 s | 222, 70.4 s | 73.5, 73.9 s |
| 70% | 148, 56.9 s | 120, 52.7 s | 48.5, 40.8 s |
| 100% | 91, 31.6 s | 93, 31.6 s | 28.9, 28.9 s |

The runs at 0% and 70% precede the last rules on measured shares. At 0%, one lab still had no shards in step 1 for that reason, and the rule that should
prevent it has only a unit test.

- The old solver never gave relays less than their direct share. The new one minimizes a norm of all resources' times, in at most 100 iterations and 16 ms, and is within
  1.2% of 3,000 more. With a fixed exponent of 32 it left 18% of the chunks behind relays. It is plain Python, since each NumPy product would wait for the GIL.
- On real machines the leader dropped three busy relays as lost links. Now no link stalls while the mesh receives chunks. The replay's fair flows never showed that drop
  for relays, only for the slow peer, so real machines must confirm the fix.
- A lab with four direct links measured its share of those relays: 4.7 of 25 MB/s on real machines, which cost it its shards. Testing whether the other end was full
  failed, since a relay that sends its first weights has no estimate yet. Shares are also uneven, at 0.55 to 0.7 of the mean. So the rule now counts partners.

## Faults on real processes

A model that had not written the planner ran these once each, with tiny models and `gradient_delay`. Every checksum equals `reference`'s, and no log has a traceback.
Only the fourth run has the fix of [the stall](bugs/slow-lab-loses-every-repeat.md) that it found in the source. None of them had shown that stall.

| Recorded load | Steps | Peer exits, pauses, cuts, slow links | Worker faults, wipes, changes of members | Violations | Slowest convergence |
|---|---|---|---|---|---|
| 3 peers, pilots | 808 | 49, 5, 9, 2 | 2, 5, 4 | 0 | 3.9 s |
| 5 peers | 678 | 48, 28, 9, 0 | 7, 11, 3 | 0 | 5.2 s |
| 3 peers, Muon, 4.3M parameters | 57 | 30, 18, 0, 9 | 8, 0, 2 | 0 | 7.7 s |
| 4 peers, pilots | 659 | 11, 16, 2, 18 | 7, 1, 2 | 0 | 3.1 s |

In three further meshes of three labs, one peer was stopped for 90 of every 100 ms, and later for 3 of every 4 s.

| Labs with workers | Steps | In 40 s at a tenth of its CPU | In the next 20 s |
|---|---|---|---|
| Only that one, without the delay | 86 | 13 steps | 20 steps |
| Only that one | 110 | 16 steps | 24 steps |
| All three | 238 | 93 steps; its pool finished 2 assignments | 22 steps; its pool finished 9 |

With the fix, 42 simulated meshes with eight random slowdowns, losses of workers and restarts each had no stall and no exception.

## Obsolete payloads

A link now drops queued sums and finished chunks that its recipient has, or that the plan has moved. A simulated link at a twentieth of its rate then holds none for a former owner.
`slow-link` gained nothing: 0.53, against 0.50 and 0.56. Its model has under two chunks for each link, and the sockets take a whole step's bytes at once.

Parts of 32 KiB with 16 KiB of unsent bytes in each socket made those bytes cancellable, and gave 0.47 in one run. **So the queues were a wrong guess for this case.** The aim of 0.79 leaves about 1 s
of loss for each turn of 11 s, while the slow lab's own sum needs 4 s and its detection as long. It needs shards that move before the link is known to be slow.
