# `torch.cond` lost its branches' gradients

- **Found by** an independent tester (a model). It was an unreleased regression of [another fix](compiled-blocks-are-refused.md).
- **Symptom:** steps committed without the gradient of either branch. With operands, the model was refused.
- **Cause:** the stance `force_eager` disabled `torch.compile`, which `torch.cond` calls to turn its closures' tensors into operands.
  The check of a new run had the same stance on both sides.
- **Fix:** `force_backend="eager"`. PyTorch traces as usual, and runs the graph with the uncompiled kernels.
  The recompile limit is at least 64, since `fullgraph=True` raises at it, and the checks' modes multiply a model's variants.
- **Cost:** a compiled module is traced at its first calls in each process.
- **Test:** `test_conditional_operator_has_the_gradient_of_an_if_statement`, `test_checks_do_not_exhaust_the_recompile_limit_of_a_full_graph`.
