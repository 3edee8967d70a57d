# An LSTM in mixed precision raised on CPUs without bf16 kernels

- **Found by** an independent tester (a model), as a lead.
- **Symptom:** with AVX2 only, a custom stage with `nn.LSTM` raised "could not create a primitive descriptor".
- **Cause:** PyTorch selects oneDNN's LSTM for fp32 inputs, and autocast then casts that operator's arguments to bf16.
- **Fix:** on such a CPU, autocast skips that operator. Only calls that raised are affected, so no checksum changes.
- **Rejected:** PyTorch's own LSTM, which casts the weights at every position and would keep each copy for the backward pass.
- **Cost:** on such a CPU the layer's activations are fp32, twice the size that a peer with bf16 kernels measures.
- **Test:** `test_lstm_has_the_gradient_of_fp32_on_a_cpu_without_bf16_kernels`.
