# A custom model's gradient hook on a parameter was dropped, and a clamp of a parameter was accepted

- **Found by** an independent tester (a model).
- **Symptom:** embedding rows that a hook froze moved by 0.76 in 16 steps. With `scale.data.clamp_(...)` in `forward`, the master weight drifted beyond its bound. Neither gave a warning.
- **Cause:** stages run on other tensors than the factory's parameters. The check refused both only if they changed a value for its one sequence and its weights.
- **Fix:** a hook that the factory registers on a parameter is refused. A run of an earlier numerics version gets a warning.
- **Open:** the clamp. Two more passes with all parameters at 128 and at -128 found it, but [hung a halting loop](extreme-parameters-hang-a-halting-loop.md), and were removed.
- **Cost:** a hook that only logs is refused too; workers never called it.
- **Tests:** the cases `inactive_hook`, `accumulation_hook`, `upper_bound`, `lower_bound` and `hook_on_a_clone` of tests/model/test_custom_stages.py. The two bounds are expected to fail.
