# The first step of a much larger batch had an inflated norm

- **Found by** an independent tester (a model).
- **Symptom:** after an amendment from 4 to 1,024 sequences, that step's `gradient_norm` was 17% too high.
- **Cause:** a step's quantum is part of the previous state, which must not depend on a later amendment. It suits the
  previous batch size, so the rounding noise of that one step grew by the square root of the ratio.
- **Fix:** in numerics version 4, shards lower every exponent by half the logarithm of that ratio, and the optimizer reads
  the finished gradient accordingly. The shift travels in `ShardSettings`.
- **Left in versions 4 and 5:** the noise follows Adam's denominator. A gradient that is pure sampling noise shrinks 16 times with that
  amendment, and its norm is 29% too high until the second moment has followed. The update's error is the usual one.
  Three facts kept it open there:
  1. The norm sets the clipping factor, and the quantum sets the rounding. Changing either changes the checksums of existing configs.
     That also rules out lowering the exponents further, which would cure only the first of those steps.
  2. No function of the sums gives the exact norm. A gradient and its own rounded form have equal terms in every shard, while
     their norms differ 2.8 times (`test_gradients_of_different_norms_can_have_equal_terms`). Subtracting the usual variance, a sixth of
     a squared quantum for each shard, is right only for dense terms above one quantum. It would report 0 for a gradient that few shards carry.
  3. Each shard could send its squared rounding error with every chunk. By 1, that could correct only the logged number, which would
     then not be the one that was compared with `clip_norm`. This is possible, and was not built: it adds work to every term of every step.

  So `gradient_norm` stays the norm of the gradient that is applied. The noise is inversely proportional to `optimizer.gradient_resolution`.
- **Fix in version 6:** the first step of a batch that is r times as large lowers the exponents by all of log2(r), and that of a new context length by 4.
  After any step whose norm is under half of what the state's quanta suit, `clip_factor` rises to that ratio. It is already part of the state, and the
  exponents give the expected norm, so no format changes. The table has the norm's error in the first three steps, on random gradients.

  | Drop | Version 5 | Version 6 |
  |---|---|---|
  | 16-fold, from 2 to 512 sequences | 29%, 26%, 25% | 0.02%, 0.11%, 0.08% |
  | 64-fold, from 1 to 4,096 sequences | 227%, 231%, 223% | 0.14%, 0.09%, 0.05% |
  | 16-fold, without an amendment | 26%, 30%, 30% | **26%**, 0.18%, 0.23% |
  | 64-fold, without an amendment | 178%, 174%, 185% | **178%**, 0.62%, 0.23% |

- **Failed attempt:** a shift from the ratio of the context lengths. The reference trainer's engine has a config without the first length,
  so its checksums differed from a mesh's. `tests/peer/test_model_amendments.py` showed that.
- **Failed attempt:** subtracting the expected rounding variance from each block's sum of squares, which needs no further value. The table has the norm's error
  in a NumPy model of both roundings, with 64 shards. It is right only for dense gradients at a sixteenth, and a norm that is too low would also clip too little.

  | Gradient | At 1/16: as it is | Corrected | At 1/64: as it is | Corrected |
  |---|---|---|---|---|
  | Dense | +15% | 0% | +140% | -17% |
  | In one shard | +8% | -9% | +79% | -95% |
  | In a tenth of each block | +2% | -15% | +22% | -97% |
  | Each block in 5% of the shards | +8% | -8% | +77% | -84% |

- **Built, and not adopted:** a shard whose chunk is under about 2 quanta adds a digit that is 4,096 times finer, as level 0 of a [wide sum](../../docs/internals/numerics.md#wide-sums).
  Any ordinary term drops that digit, so the order of addition still cannot matter. It cured both expected failures:

  | | Version 6 | With the finer digit |
  |---|---|---|
  | The first norm's error after a drop of 16; 64; 1,024 | 26%; 178%; 1,197% | Under 0.1% |
  | After a drop of 65,536 | 9,861% | 16% |
  | Muon's directions after the small gradient below | 12.6% | 3.9% |
  | A small term of 524,288 values: time; bits a value; temporary memory | 0.4 ms; 2.4; under 1 MiB | 9.7 ms; 15.6; 12 MiB |
  | Adding it to a sum | 0.2 ms | 1.3 ms |

  But a shard cannot tell a drop from ordinary data, such as a chunk of the head in which it has no target. One such term makes the whole sum wide, since the
  dropped digit's checksum must stay. In 16 steps without a drop, of an untied Llama with 16,384 tokens and 256 sequences, 74% of AdamW's sums and 28% of Muon's were wide.
  The workers took 77% and 14% more CPU time, on a loaded machine, for equal checksums. Wide sums also get no entropy coding, and another CPU type's audit may
  find a term on the other side of the threshold. Every run would so depend on a path that is now rare.
- **Failed attempt:** a complete form of that, which stored the whole finer value. For drops from 4 to 16,384 the norm's error was at most 4.2%, all pinned checksums stayed,
  and the tests of pools and workers passed. It left 16% at a drop of 65,536, and 12% if one shard of 256 stayed ordinary. No threshold spares ordinary steps:
  a shard of 256 equal gradients has one quantum, as does a shard of uncorrelated ones after a 16-fold drop. An independent tester (a model) then found three new bugs, all worse than the noise:

  | New bug | Measured |
  |---|---|
  | The outlier test read the ordinary digit, and the optimizer applied the fine one | With a fault in the second rounding, a norm of 175 committed instead of 0.046 |
  | So did audits between CPU types with the torch engine | Norms of about 1,000 instead of 0.004 committed at `audit_fraction = 1` |
  | Ordinary steps of 2,048 sequences, or with a low `gradient_resolution`, stayed fine and exceeded `plan`'s estimates | With default AdamW a lab sent 992 kB a step instead of 464, against 536 planned. At resolution 1, stored gradients took 376 MiB instead of 89, against 105 |

  Not tried: comparing the two digits in each worker, and thresholds that follow the resolution and the batch size. The attempt also showed that [a wide addition was unchecked](wide-sum-hides-wrong-addition.md).
- **Rejected:** a quantum that is always four times finer. It costs two bits a value in every step, and only moves the drop at which the noise shows.
- **Still open:** the first step of a drop that no amendment announces, or the first two with a gradient delay. Its quantum is fixed before its
  gradient exists. Option 3 remains, and version 6 could clip by its result. It needs a further value in every gradient chunk, sum and audit.
  It would also leave the noise in the update, which matters for Muon: its quantum suits the unclipped norm. At resolution 16, after steps that are clipped 20-fold,
  one gradient of 1/200 of the norm left the next directions 12% away from PyTorch's instead of 4.5%.
  A case of `test_clipped_steps_after_one_small_gradient_equal_those_of_pytorch` is expected to fail.
- **Cost:** 15 ms a step at 355M parameters, to count the exponents. A Llama of 0.24M parameters kept its 7.5 bits a parameter and its losses over 300 steps. Its first step
  after a growth from 1 to 1,024 sequences had 15.7 bits instead of 8.7. Runs of earlier versions keep the bug with their checksums.
- **Tests:** `tests/training/test_batch_growth.py`, and `test_first_step_of_a_much_larger_batch_has_the_noise_of_the_next`.
  For version 6: `test_norm_of_a_much_smaller_gradient_is_accurate`, `test_norm_stays_accurate_after_a_batch_that_lowers_it_64_times` and
  `test_quantum_follows_an_unannounced_drop_of_the_norm`. `test_first_norm_of_an_unannounced_drop_is_accurate` is expected to fail.
