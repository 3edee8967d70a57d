# With the torch engine, audits excluded healthy hosts and passed small errors

- **Found by** an independent tester (a model).
- **Symptom.** In `"mixed"` precision, a host with AVX2 beside a peer with AVX-512 was excluded after 24 to 40 steps at `audit_fraction = 1`.
  And a gradient that was a tenth too large passed every audit.
- **Cause.** One [tolerance](../gradient-projections.md), measured at step 1, served all pairs of hosts. With trained weights, a small chunk's rounding
  error does not shrink with its norm. Between AVX-512 and emulated AVX2 or SSE, over 8 shards of GPT-2 and Llama models at steps 40 and 400:

  | Chunk's norm, of the largest | 2^-7 | 2^-6 | 2^-5 | 2^-4 and more |
  |---|---|---|---|---|
  | Largest relative distance | 0.53 | 0.13 | 0.23 | 0.05 |

- **Fix.** Workers report a [CPU type](../../docs/internals/pool.md#cpu-types). Within one, audits require equal bits, and a repetition prefers that type.
- **Undone.** Across types in mixed precision, a chunk could for a while also differ by 1/16 of the largest one's norm, four times the largest measured difference. That ended
  the false exclusions. But an independent tester (a model) committed a negated small chunk with it. Capped at 0.9 of the chunk's own norm, it still passed a doubled one, which commit 4aa466f6 finds.
  A wrong step is worse than a stall, so the tolerance across types is that of 4aa466f6, and **the exclusion of a healthy host is still open.** Untried: a second host of that type as the only judge.
- **Limits.** The tolerance remains for a host that no independent repeater of its type audits. If only two hosts have the type and differ slightly, both
  become suspect, and the verifier's tolerance then confirms both. A model that is deterministic in only some runs can get a healthy host excluded.
  Deep models, experts with trained routers and Arm were not measured.
- **Cost.** A model that is not deterministic needs three results for each audit. In the [pool simulator](../cost-of-correctness-fixes.md#audits-in-the-pool-simulator) at
  `audit_fraction = 1`, its steps took 44.3 s instead of 18.4. Those of a deterministic one took 18.4 s with and without the fix.
- **Checked** on real processes at `audit_fraction = 1`, once: 120 steps of two equal hosts with 6 kills had no mismatch.
- **Test.** `tests/pool/test_torch_audits.py`, `tests/pool/test_negated_gradients.py`.
