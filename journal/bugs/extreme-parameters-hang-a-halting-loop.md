# The check of a custom model hung in a halting loop

- **Found by** an independent tester (a model). No release has it.
- **Symptom:** with `while total.min() < 0.99` over a learned sigmoid, a first start never ended, and grew by over 100 MiB a second.
- **Cause:** to find a clamp of a parameter, the check ran the model with all parameters at -128. The halting probability was then 0.
- **Fix:** those passes are removed. [The clamp](gradient-hook-on-a-parameter-is-dropped.md) is now found by its operator.
- **Rejected, on paper:** refusing every in-place operator on a parameter would also refuse a write without an effect, such as a masked convolution's `weight.data *= mask`.
- **Test:** the case `halting_loop` of tests/model/test_custom_stages.py.
