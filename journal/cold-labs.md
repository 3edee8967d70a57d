# Plans for labs that start, restart and report noise

This continues lab-rates.md, whose planner had run only in a model.

## What real runs showed

| Run | Observation |
|---|---|
| One lab, 355m, 120 cores | The pool's shard time is 30 s early in step 1 and ends at 16.5. In later steps it dips to 10.5 and ends at 12 to 13. The next plan was made during that dip |
| The same | Step 1 takes 29 s longer than later ones, and 21 s with int8: about 2.5 shard times. A restarted peer has such a pool too |
| Four labs, 355m | A link of 1,000 Mbit/s measured 200 to 340 during step 1. Its peer gave up the lead, and had no shards in step 2's plan for 7 s |
| Three labs, 30m, 100 ms | One burst in step 1 gave a healthy link 58 Mbit/s. The lab had no shards in steps 2 to 10: it sent nothing that could refute this, and its probe came in step 8 |
| 16 labs on one overloaded machine | The first plan ignored the labs that were a few seconds late |

`tests/support/lab_model.py` now has these reports, cold pools and late peers. Its 4.5 s of transfers in every assignment are back.
They had been set to 0, which hid needless repeats.

## Changes

| Change | Reason |
|---|---|
| A lab reports the throughput from the end of the previous step, scaled by its present cores. The live one counts if it differs twofold | All labs are then compared at the same point of a step |
| An unmeasured pool beside measured ones starts two shard times later, and is probed at once if that leaves it no share | No step waits for new workers and their full weights. A large pool still gets most of its share. The delay ends after one probe, or a pool whose weights take longer than a step would never start |
| A link's delay must occur in two of three assignments, or exceed a third of its assignment. Ten round trips of slow start are subtracted | The rate is only a lower bound, and a burst or a busy recipient also fills the queues |
| The weights' traffic counts as the link's unless it is twice the members' fastest tick, instead of 1.3 times | Equal labs wait for each other's inbound links, so they send at about 2/3 of the rate. The cost: a link of 500 Mbit/s beside a LAN of 1,000 may pass for 1,000 |
| A lab is probed in the first step without shards | A wrong verdict costs one step instead of up to eight |
| A plan is also revised if a share would grow by 25% | One lab of 16 gains 6%, below the threshold of 8%, so a lab that was left out stayed out |
| Step 1 waits 10 s instead of 2 while a member is absent | Peers of one launch started 6 s apart |
| A repeat's estimate adds the lab's whole excess over its pool's estimate | A repeat has few shards, but transfers a whole gradient |
| The median overrun is at least that of all recent samples | The labs that finish first lowered it |
| Only peers that have a step's weights take over shards or chunks in it | A peer that was still catching up could get them |

## Results

Four equal labs, 20% of noise, 16 steps a seed: the steps in which a healthy lab's shards were repeated.

| Planner | Steps |
|---|---|
| Before | 5 of 80 |
| With all but the floor under the median overrun | 0 of 80, but one more in another random sequence |
| With everything | 0 of 160 |

Sixteen labs in the model, with speeds within 8%, starts over 8 s and one 10 s later, and a peer killed in step 6. One seed each.
The changes were not ablated one by one.

| Planner | Labs in step 1 | Step 2 | Shares in step 4 | Longest step after the third / median |
|---|---|---|---|---|
| Before | 15 | 35 s, with a repeat | 93 to 143 | 1.17 |
| After | 16 | 26 s | 120 to 137 | 1.22 |

In two more seeds, one with int8's speed, the ratio was 1.20 and 1.32. The restarted peer had a probe, then 80 shards, and no step was longer for it.

Sixteen real peers in network namespaces (30m, 70 Mbit/s, no added latency, two workers each) committed 12 equal steps. No shard was repeated and no
running lab was left out, except the restarted one, which had its share again in the third step after its kill.

## Sixteen labs on separate machines

30m, with peers of one core, 300 Mbit/s and 100 ms, and one host of two cores a lab. In one run, a lab's workers connected 2 s before
all others. Its pool timed a stage, which ended the wait for growing pools, so it got all 192 shards and every chunk. Ten other labs
had repeated the shards after 18 s. But 14 gradients had to enter the one owner and 15 had to leave it: step 1 was open after 53 s,
where a step takes 7.

| Change | Reason |
|---|---|
| Only a finished assignment ends the wait, and a member without cores counts as absent | A throughput exists after one stage |
| On unmeasured links, all peers own chunks if the contributors are too few | An owner sends 1 + (n - 2) / c gradients |

## What failed

| Attempt | Result |
|---|---|
| A single delay counts if it exceeds the whole assignment, or half of it | A link of 150 Mbit/s waits 10 s in an assignment of 22, and kept its share for a second step of 41 s |
| Comparing the latest delay with the assignment in progress | At a step's start that has lasted 0 s, just when the plan is made. Each delay now stays with its own assignment |

## What remains

- A restarting peer opens no link until it has restored its state. Being heard would not help: it can compute nothing before that.
- A new leader takes all assignments as just begun. It gives a dead leader's shards to three labs, where an old one would choose five or six.
