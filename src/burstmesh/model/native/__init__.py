"""The native engine: GPT-2 and Llama over the C kernels, with the same bits on every CPU."""
