# Halting on a finite divergence

## Problem

Only a gradient that is not finite halted a run. With a planted rate of 5, the loss rose from 3.9 to 740
and the mesh committed 465 more steps as healthy. Checkpoints thin out with age, so each such step costs
compute and may remove the best step to fork from.

## The verdict

It must be the same at every peer, also after a restart or a fetched snapshot, so it may read only records.

| Option | Verdict |
|---|---|
| A ratio to the lowest loss, as the alert has | A loss near 0 doubles by noise. A difference in nats is a ratio of perplexities at any level |
| The gradient norm | Clipping makes large norms harmless, and a collapsed model has small ones |
| The lowest median of the whole run | A restart would read the whole log on the event thread. 256 blocks are about a day at 20 s a step |
| A running median, judged at every step | Needs state or 100 reads a step. Fixed blocks of 16 are read once, and cached |
| Six high blocks in a row | Chosen. The default checkpoints reach back at least seven blocks, so that is the longest wait that keeps a good step |

A run that diverges in its first block has no good block to compare with, and a new mixture has none either.
So the baseline is at most `ln(vocab_size)`, or the loss of step 1 if that is higher: a custom model may
begin far above a uniform guess. The loss of step 1 alone is one batch, and too noisy in a fine-tune.

The limit of 1 nat is a judgement. It was tried on the synthetic series of `tests/training/test_loss_guard.py`
and on two planted faults in a model of one layer, not on a long real run:

| Planted at step 50 | Loss | Result |
|---|---|---|
| A rate of 5 from then on | Medians from 2.75 to 38.8 or more | Three peers and the reference halt after step 144. The printed fork from step 32 ends below the earlier loss |
| A rate of 1 for one step | 8.2 at step 51, 2.9 at step 72 | No halt |

A spike that stays over 1 nat high for more than 96 steps halts too, although it might have recovered.

## The halt and its override

The diverged step counts as the run's last, which reuses what a finished run does: no leader, an idle pool,
and an amendment from the next step starts it again. The override is therefore an amendment, which needs a
majority and stays in the log. A key in `peer.toml` would let labs disagree.

Peers exit, as they do for a gradient that is not finite, because the fork needs their ports. A peer that
exited at once could leave a slower member without the last step, and could never join the majority for an
override. So it waits until all members have the step, or 20 s, and stays while an override is approved.
