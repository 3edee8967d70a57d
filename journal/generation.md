# Text from a committed step, without PyTorch

A lab could read its model's text only through `export`, PyTorch and transformers.

| Option | Verdict |
|---|---|
| Run the training stages for each token | They have no cache of keys and values, and a fixed length: 0.7 TFLOP for each token of the recipe's model. Rejected by that count |
| Give the stages a cache | It would put a second mode into the code that decides every checksum |
| A decoder of 100 lines on the same kernels, with NumPy for the attention of one row | Chosen |

It uses views of the float32 weights, so its logits are the export's: for GPT-2 at positions 1,000 to 1,024, they differed from those of transformers by at most 0.0004, in values of up to 327.
A token of the 341M Llama took 0.23 s on one core and 0.13 s on three, and a prompt of 100 tokens 0.88 and 0.35 s, in one run each on a loaded machine. NumPy reads those weights once in 0.085 s.
The kernel packs them again for each token, which is enough for reading a sample. llama.cpp is the way to serve a model.

The tokenizer comes from the export's own function, through a temporary directory, so the start and stop tokens have one rule.
