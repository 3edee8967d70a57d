# A stage with PyTorch's `scan` was refused

- **Found by** an independent tester (a model).
- **Symptom:** the first start failed with "Please convert all Tensors to FakeTensors".
- **Cause:** the measurement of a stage's memory replaces each saved tensor with a placeholder.
  `scan` traces its backward pass during the forward call, and received that placeholder.
- **Fix:** the measurement keeps the fake tensors of a trace, which have no storage.
- **Cost:** none.
- **Test:** `test_scan_operator_has_the_gradient_of_a_loop`.
