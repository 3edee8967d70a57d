# A custom model with small noise or a counter in a dict was accepted

- **Found by** an independent tester (a model). Commit 4aa466f6 has it too.
- **Symptom:** a router's jitter of 1%, or a temperature that falls with the number of calls, passed the check. The mesh then differed from `reference`, and no step could be recomputed.
- **Cause:** the check has tolerances, the exact comparisons seed the generators, and the search for state reads only direct attributes.
- **Fix:** two passes of one sequence, in fp32 at the perturbed weights, must give the same bits. That includes the gradients, after another tester (a model) had shown stochastic rounding of one.
  If a pass advances a global generator, 64 forward passes must agree too. The search for changed buffers also covers a backward pass. A run of an earlier numerics version gets a warning.
- **Rejected, on paper:** refusing every draw. Some libraries draw a number for LayerDrop in evaluation mode too, and ignore it.
- **Open:** an effect that begins only after many calls, that is rarer than about one pass in 64, or that is rare and drawn from the model's own generator.
  The cases `late_counter` and `rare_private_noise` are expected to fail.
- **Cost:** four forward and backward passes at a first start, and 64 forward passes for a model that draws numbers.
- **Test:** `test_noise_or_a_counter_within_the_tolerances_is_refused`.
