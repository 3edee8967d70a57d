# A custom model's gradient hook on a parameter was dropped, and a clamp of a parameter was accepted

- **Found by** an independent tester (a model).
- **Symptom:** embedding rows that a hook froze moved by 0.76 in 16 steps. With `scale.data.clamp_(...)` in `forward`, the master weight drifted beyond its bound. Neither gave a warning.
- **Cause:** stages run on other tensors than the factory's parameters. The check refused both only if they changed a value for its one sequence and its weights.
- **Fix:** a hook that the factory registers on a parameter is refused. A run of an earlier numerics version gets a warning.
  For the clamp, one more forward pass records, in a dispatch mode, which storages hold the result of a clamping operator. A parameter in such a storage is refused.
  That covers `clamp_`, `out=`, `copy_` and `p.data = ...`. Other writes stay accepted, since `weight.data *= mask` trains as in PyTorch.
- **Failed attempt:** two more passes with all parameters at 128 and at -128 found the clamp, but [hung a halting loop](extreme-parameters-hang-a-halting-loop.md), and were removed.
- **Open:** a clamp under an `if`, or through a mask, which looks like a harmless one. Also a clamp after `torch.cond` or `scan`, which can raise in that pass.
- **Cost:** one forward pass at a first start, not timed. A hook that only logs is refused too; workers never called it. So is a clamp whose bounds training would never reach.
- **Tests:** the cases `inactive_hook`, `accumulation_hook`, `upper_bound`, `lower_bound` and `hook_on_a_clone` of tests/model/test_custom_stages.py,
  `test_clamp_of_a_parameter_within_its_bounds_is_refused` and `test_write_that_does_not_change_the_training_is_accepted`.
  The cases `indexed` and `conditional`, and `test_clamp_of_a_parameter_after_a_conditional_operator_is_refused`, are expected to fail.
