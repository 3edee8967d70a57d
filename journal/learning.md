# What Muon, the delay and a lower resolution cost in tokens

## Problem

A change of the arithmetic counts only net of the tokens that it needs for the same held-out loss. `benchmarks/learning` measures that.

Every trial is the reference trainer on Debian's English dictionaries and documentation (`corpus.py` has the credits), with 5% warm-up and a
linear decay over the last 40%. Losses are of 1,024 held-out sequences. A run of 1,300 steps instead of 2,000, with its own decay, gives the
loss for each factor of tokens. *Pipelined* is Muon with the predicted delay from the end of the warm-up.

## 2.2M parameters, 15 tokens a parameter

| Loss | Rate 0.002 | 0.004 | 0.008 | 0.004, seed 2 | 0.004, 1,300 steps |
|---|---|---|---|---|---|
| AdamW | 2.4426 | 2.4397 | 2.7480 | 2.4363 | |
| Muon | | 2.3614 | 2.3606 | | |
| Pipelined | | 2.3772 | 2.3778 | 2.3803 | 2.4721 |

With seed 1, pipelined needs **0.75** times AdamW's tokens (target 0.8), and **1.08** times synchronous Muon's, which **misses** the target of 1.05.
I had expected 1.01 from an earlier probe. The gap is 0.07 at step 500, 0.03 at 1,000 and 0.016 at the end, so a later start of the delay is the
next thing to try. Both Muon arms tie at two rates, and have no third one. AdamW's best rate is probably near 0.003, and 0.013 lower would take the 0.75 to 0.8.

## 0.24M parameters, 17 tokens a parameter

`model=240k,sequences=16`. Two seeds differ by up to 0.013, or 5% of the tokens.

| Loss | Rate 0.004 | 0.008 | 0.016 | 0.008, seed 2 | 0.008, 1,300 steps |
|---|---|---|---|---|---|
| AdamW | 3.8407 | 3.8308 | 3.9697 | 3.8441 | |
| AdamW with the predicted delay | 3.8746 | 3.8597 | | | |
| Muon | 3.7522 | 3.7527 | 3.7794 | 3.7585 | |
| Pipelined | 3.7564 | 3.7629 | 3.7923 | 3.7635 | 3.8718 |

| One change, at rate 0.008 | Loss | Tokens, against pipelined |
|---|---|---|
| No prediction | 3.7922 | +12% |
| Predicting half of the last update; twice it | 3.7666; 3.7648 | +1%; +1% |
| The delay from step 1 | 3.7574 | -2% |
| Resolution 8: 6.5 bits a value instead of 7.6 | 3.7698 | +3% |
| Resolution 4: 5.3 bits | 3.7775 | +6% |
| int8 | 3.7627 | 0% |

| AdamW with the delay, at rate 0.008 | Loss | Tokens, against synchronous AdamW |
|---|---|---|
| No prediction | 3.9552 | +64% |
| **Prediction** | 3.8597 | +12% |
| Predicting twice the last update | 3.8602 | +12% |
| Prediction and beta1 = 0.8 | 3.8715 | +17% |
| Prediction and beta1 = 0.97 | 4.3810 | Far more |

A quadratic model had suggested that more momentum widens the delay's stable range. For AdamW that guess was wrong.

### The resolution again

With the rules of [clipped-muon-steps.md](clipped-muon-steps.md). A cell has the loss of each seed.

| Pipelined | Resolution 16 | 8 | 4 |
|---|---|---|---|
| 0.24M, 2,000 steps of 16 sequences | 3.763, 3.761, 3.756 | 3.772, 3.772, 3.766 | 3.779, 3.770, 3.765 |
| 0.24M, 500 steps of 128 | 3.710, 3.699 | 3.697, 3.699 | 3.707, 3.721 |
| 2.2M, 500 steps of 32, int8 | 3.256 | 3.263 | 3.233 |

The first row gives 4% and 4.5% more tokens. In the short runs, the differences have both signs. Resolution 4 saves 22% of a peer's bytes, so it pays wherever those set the pace.

## Choices

- **The correction** stays the last update, once, for both optimizers. It removes most of AdamW's loss, so that pair is not refused.
- **The recipe's rate** is 0.002: half of the low end at width 192, since wider models usually need less. That is a judgment, not a measurement.
- **Its resolution** stays 16. Each halving costs about 3% of the tokens, and pays only where the links set the pace.

## Not measured

- Anything larger. No GPU was available. `pytorch.py` has run only on a CPU, with a tiny shape and without compilation.
- At 2.2M: int8, the resolutions, other corrections and AdamW with the delay. A trial took an hour on the loaded machine.
