# One finish-time estimate for a lab

**Superseded in part:** [lab-rates.md](lab-rates.md) replaces the rounds and the filling rule. The noise filter, repeats and probes remain.

## Problem

The planner divided shards by `shard_seconds`, which is compute alone, and had a special case for each
fault seen so far: a hedge at three times the shortest recent step, a limit for empty pools, a replan
when the workers multiplied by 1.2, a ramp for new links, and a floor under the pools' speeds. A lab with
a slow link to its own workers looked fast and kept its shards. Each hedged step then raised the
"shortest recent step", and with it the next hedge's delay.

## Method

`tests/support/lab_model.py` runs the real mesh nodes on simulated links of 1 Gbit/s and 100 ms, with the
355M model's ratios. Its pools are a formula: 200 workers on 120 cores, 11.7 s a shard and 4.5 s of
transfers, times log-normal noise (sigma 0.1 unless stated). It has no back-pressure from a receiver. Each
figure is one seed; the mean of 20 equal steps differs by about 1 s between seeds. "Old" is the parent of
the commit "Plan by one finish-time estimate for each lab".

| Case, 8 labs and 1,024 shards unless stated | Old, s | New, s |
|---|---|---|
| Equal labs; seven of them alone | 20.0; 22.2 | 20.4; 21.2 |
| One lab's link to its workers adds 700 s | 70, 227, 226, 225, 227, 692 | 39, 38, then 19 to 25 |
| The step in which a pool loses 190 of 200 workers | 69 | 37 |
| 16 labs with filling pools, step 1 three times as slow: step 1 | 89; 80 to 199 shards; 216 assignments | 64; 128 shards; 16 assignments |
| A link falls to 0.15 for steps 4 to 11 | Still excluded at step 30 | Back at step 26 |
| Sigma 0.25, steps 1 and 20 three times as slow everywhere: mean of 40 | 27.1; 1 step with repeats | 28.1; none |
| One lab is 1.4 times as slow: mean of 20 | 22.4 | 22.7 |
| A 25 Mbit/s link among eight of 500 | 226, then 26 to 38 | 226, then 22 to 35 |

## The estimate

It is one number, the time of a round. A model with a fixed part and a part for each shard was not built:
one assignment a step cannot fit both, and either kind of slowness makes a lab useless at one round a step.

| Mechanism removed | Result |
|---|---|
| The noise ratios | Equal labs take 24.7 s, not 20.4, and 35.1 s, not 28.1, at sigma 0.25: the slowest lose their shards |
| Filling pools count as equal | Step 1 takes 93 s, not 64, with 80 to 199 shards and 141 assignments |
| Repeats | The lost workers' step takes 94 s, not 37, and the slow link's first step 717 s, not 39 |
| The confirmation and the margin of a repeat | 9 of 40 noisy steps have repeats, not 0. Their mean is lower, 26.3 s against 28.1, since the model's links have room and its pools know their remaining time exactly |
| Probes | The recovered link is still excluded at step 30 |
| Probes, with a half-life of 4 steps instead | The slow lab returns in steps 15 and 16: a mean of 26.1 s, not 22.9 |

Decay alone makes the mesh pay a slow step to learn that a lab is still slow. A probe costs the mesh one
gradient on its links, and nobody waits for it. So probes refresh the estimates, and the decay is only a
slow fallback for a pool whose probes never finish. Its gain was not measured.

## What failed

- **Samples compared with the latest median.** The long samples of steps 1 and 2 then confirmed any slow
  third one, and an equal lab lost its shards twice in eight steps. Samples are compared by age now.
- **The open assignment in its own estimate.** It must count for the next step's plan. When it also counted
  for the repeat, the expected time grew with the elapsed time, and one step took 689 s.
- **An overtaken assignment as its elapsed time.** That is two to three times the median, within the noise
  of one sample, so the lab returned for a step of 92 s. It counts double now.
- **Probes as large as the contributors' shares.** They ended after the step about as often as before it. A probe of
  one shard, as before, would not show a pool that is slow only when all its workers fetch weights.
- **The configured pool size for step 1** was rejected unbuilt: pools of pilots have none.

## On real sockets

Nine peers with two workers each and a model of three layers, one peer at 25 Mbit/s and the others at 500,
beside other load. With 72 sequences the old code never measured the link, and took 3.18 s a step. The new code took 0.67 s,
but the slow peer then lagged, which excludes it anyway. With 162 sequences, where it keeps up, it lost its shards
and chunks in step 5 in all four runs, and steps fell from about 4 s to about 1.1 s.

**Wrong guess:** I expected that socket buffers hid the backlog, and now count unacknowledged bytes too. That
measured the link in only one of those runs, and the lowest round-trip time in place of the smoothed one
did not help. A log of every tick showed the link full of weights for the lab's own workers, with at most two ticks in a row of backlog
to most members. The round time caught the lab.

Three labs on two cores, one run each. With one lab's link to its worker at 8 Mbit/s, the mesh made 5.1 to 6.4 steps
a second, against 5.0 before the fault and 6.8 with that lab stopped. A lab whose uplink was throttled lost its
shards within 12 s, and had them back within 20 s of the link's recovery.

`uneven --workers 1 --sequences 12` on four cores of a busy machine, in tokens a second, without the reference.
The first new run had 14 steps; the others had 8, and alternated with the old code.

| Part | Old | New |
|---|---|---|
| `without` | 2,243, 2,406 | 2,724, 2,751, 2,685 |
| `slow-workers` | 2,263, 2,433 | 2,296, 2,865, 2,147 |
| `slow-link` | 2,317, 2,276 | 2,258, 2,322, 2,161 |

The new code misses the target of 0.97 in five of six comparisons. In a further run of `slow-workers`, the slow lab had
no shards from step 3 on, so the plan was that of `without`, and the fourth peer's use of the same cores or other load must explain
the rest. In `slow-link` the link stayed unmeasured and the lab kept a full share. The full size was not run.

## What remains

- Step 1 is planned blind, and chunks never move away from a live owner within a step.
- A lab that is 1.4 times as slow is near the noise. It had shards in 8 of 20 steps, which cost 7% against the
  mesh without it. At sigma 0.25, some equal lab is out in a third of the steps.
- Where fixed costs dominate a round, a lab with more rounds looks faster. Two equal labs with steps of 0.2 s
  were seen at 2 and 4, and at 1 and 5 shards.
- A backlog of under a second measures no link.
- The planning package has 21 tuned numbers where it and the probes had 23, and 840 lines where it had 610.
