# The torch engine

**Problem.** Run GPT-2, Llama and a user's own modules one stage at a time, with bits that don't
depend on the memory plan, and with a peak that a planner can state in advance. The figures come
from one core of an AMD Zen 5 that other jobs shared, with PyTorch 2.13.

## Keeping autograd's graph, or recomputing

| Option | Outcome |
|---|---|
| Keep the graph from forward to backward | Not built. The graph references the stage's weights, which the worker must be able to drop, and its tensors are outside the arena. |
| Copy saved tensors into the arena with `saved_tensors_hooks` | Not built. The hooks would have to tell weights and their casts from activations, and the graph objects would still live outside the plan. |
| Hand-written backward passes | Not built. That is the native engine, and it would not serve custom modules. |
| **Save nothing; backward evaluates the stage again** | Chosen. One class serves both families and custom modules, and every plan runs the same code. It costs a second forward pass, a third more FLOPs. |

The embedding and the head are written by hand, one vocabulary segment at a time. Under autograd
the 355M model would hold 206 MB each for the matrix's gradient, the logits and their gradient.

## bf16 logits

A bf16 matrix product in PyTorch returns bf16. Pretrained GPT-2's logits average -105, where bf16
has a spacing of 0.5. On 256 tokens of English text:

| Logits | Relative error of softmax minus one-hot |
|---|---|
| bf16 product, as under autocast | 3.6% |
| `addmm` with minus the target's logit as the addend, which oneDNN adds before rounding | 0.12% |

The loss hides the problem: autocast's was 3.2317 against 3.2331 in fp32. An fp32 product would
also be right, but is several times slower. A test now imports a model with logits near -1,000.

## Imports that cost memory

- `torch.autograd.grad` with `grad_outputs` imports SymPy during the first task. Differentiating
  the scalar `dot(outputs, output_gradient)` instead gives the same gradient. A worker's RSS after
  one task fell from 297 MB to 264 MB.
- A custom factory runs with its parameters moved to the meta device as they are registered, so a
  worker never holds the whole fp32 model, and buffers stay real. Building the example that way
  imports `torch._dynamo`, which took 93 MB and up to 3 s. That is accepted, and the plan has an
  allowance for it.

## Initial weights

NumPy's and PyTorch's normal generators call libm, whose last bit differs between systems. The sum
of four 16-bit integers from one PCG64 output needs only one correctly rounded multiplication. It is
also faster: 4.7 ns a value against 10.6 ns for `standard_normal` in fp32. Its tails end at 3.5
standard deviations.

## Agreement with other software

Ten steps in full precision through the command line, against transformers and `torch.optim.AdamW`:

| | Largest loss difference | Relative difference of the total update |
|---|---|---|
| GPT-2: native, torch | 8.1e-7, 7.8e-7 | 2.9e-6, 2.8e-6 |
| Llama: native, torch | 7.5e-7, 7.3e-7 | 1.5e-6, 1.5e-6 |
| One of 70 shards dropped | 0.62 | 2.1e-2 to 2.7e-2 |
| One of 70 shards counted twice | 0.62 | 1.7e-2 to 1.9e-2 |

Loss of imported models on 256 tokens of English text:

| | transformers, fp32 | torch, full | native, full | torch, mixed | native, mixed |
|---|---|---|---|---|---|
| openai-community/gpt2 | 3.23313 | 3.23314 | 3.23314 | 3.22537 | 3.22441 |
| SmolLM2-135M-Instruct | 3.20084 | 3.20085 | 3.20085 | 3.20328 | 3.20307 |

Exporting either and loading it again gave transformers' own loss in every digit.
