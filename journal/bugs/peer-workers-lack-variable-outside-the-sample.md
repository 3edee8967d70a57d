# Workers lacked a variable that the sample did not show (partly open)

- **Found by** an independent tester (a model).
- **Symptom:** a variable changed only a gradient, or only large logits. Steps of another model committed.
- **Cause:** a worker compared only a forward sample at values near 1. Only `local` made the exact comparison of environments.
- **Fix:** a peer that launches local workers makes it too. The sample has each stage's gradients, in which every tensor has the
  same weight. A second backward pass starts from zeros, so an auxiliary loss's gradient shows however small it is.
  Stages with equal attributes and equal sampled outputs share their backward passes.
- **Tolerance:** as for outputs. With the kernels of SSE4.1, AVX2 and AVX-512, 41 kinds of stage used at most 16% of theirs.
  A gradient that is not finite or cannot be allocated is not compared, since either can differ between healthy machines.
- **Rejected:** a backward pass in bf16, whose kernels accumulate differently between CPU types.
- **Still open:** workers on other hosts have only the sample, since exact results differ between CPU types.
  No finite sample covers every range of values, so a cap on large logits can differ unnoticed.
- **Cost:** a peer with local workers starts two more processes at each start. Every process's sample adds two forward and backward
  passes of each distinct stage: two shards' operations if all stages differ, and six on a peer. In a mixed run, those fp32 passes
  can [raise the smallest cap](sample-exceeds-accepted-cap.md).
- **Reproductions.** Those of faulty hosts scale a gradient by a variable, which this check now refuses. Their adapted copies
  leave the sample's gradients unchanged.
- **Tests:** `test_peer_refuses_a_variable_that_its_own_workers_lack`, `test_sample_shows_a_difference_in_the_gradient`,
  `test_sample_names_the_stage_whose_gradient_differs`. `test_sample_shows_a_difference_at_large_values` is expected to fail.
