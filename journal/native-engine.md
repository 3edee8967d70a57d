# The native engine: why, and how its bits stay equal

Unless a line says otherwise: 30m model, one sequence of 512, one core of an AMD Zen 5 virtual
machine that other jobs shared. The tuning is in [native-kernels.md](native-kernels.md).

## Profile of the baseline

One task on the torch engine with NumPy numerics took 1.95 s (four runs: 1.95 to 2.73). The times are
`torch.profiler`'s self times in one 1.96 s run, with a timer around `quantize_gradient`.

| Hot spot | ms | Native function that answers it |
|---|---|---|
| Fixed point and packing in NumPy | 827 | `quantize_gradient` and the codec |
| `addmm`, `mm` | 463 | `multiply` |
| Attention, forward and backward | 325 | `attend`, `attend_backward` |
| `copy_`: casts between bf16 and float32 | 117 | None: packing and epilogues convert on the way |
| GELU and its backward | 46 | The epilogue of `multiply`; `apply_swiglu` for Llama |
| `sum` (bias gradients, softmax) | 11 | `sum_rows`, `sum_token_losses` |
| `exp_` (cross-entropy) | 10 | `exponentiate_logits`, `differentiate_logits` |
| LayerNorm and its backward | 11 | `normalize`, `normalize_backward` |
| `index` (embeddings) | 4 | `add_rows` |

The last four are small. They are native because they contain a reduction or an `exp`, whose bits a
library doesn't promise. `rotate` is native because NumPy has no bf16.

Limiting PyTorch's instruction set stands in for other CPUs. The hash is that of the packed gradient:

| Precision | No limit | oneDNN without BF16 | AVX2 only |
|---|---|---|---|
| mixed | `80145f32`, 1.95 s | `8211650e`, 5.0 s | `3b149b12`, **35.7 s** |
| full | `759c117d`, 6.3 s | | `c4242807`, 4.3 s |

The limited runs are single, first runs. So three CPU types give three results, and mixed precision is
unusable on AVX2. I measured this for the whole task, not for each operator.

## Build: one module for each instruction set

The options were one module with a dispatch table, or the same `module.c` compiled into several
modules. The second needs no dispatch code: a kernel is a function, and the choice is an import. Tests
load all modules side by side. It costs about 17 CPU-seconds to build, so `setup.py` builds in parallel.

Vector types have the native width. One fixed 16-lane type would give one reduction order for free, but
GCC is known to lower comparisons of oversized vectors lane by lane, so I didn't try it. `RowSum` fixes
the order instead.

## Subnormal values

`VDPBF16PS` flushes subnormal inputs and results.

| Option | Verdict |
|---|---|
| Run the other instruction sets in flush-to-zero mode | Rejected on paper. x86 decides to flush after rounding and Arm before, so a sum just under 2^-126 would differ. AdamW in the same module needs the default mode, too. |
| Treat inputs below 2^-56 as zero while packing | Chosen. A bf16 value of at least 2^-56 is a multiple of 2^-63, so every product and sum is a multiple of 2^-126. Three instructions a packed vector, and no mode. |

With 2M tokens a step, a logit's gradient falls below 2^-56 at a probability of 2^-35.

For the same reason a chain always starts at zero, and bias and addend are added afterwards.

## The head

| Option | Cost |
|---|---|
| Recompute the logits in backward | One more product: 4.4% of the FLOPs for 30m, 4.5% for 355m (computed) |
| Keep float32 logits | 196 MiB for 355m, and a second `exp` |
| Keep bf16 logits, as autocast does | A logit of 100 is then off by up to 0.25 |
| Keep bf16 `exp(logit - slice maximum)`, and the target's logit in float32 | Chosen: 98 MiB, backward only scales, and `p - 1` doesn't cancel |

Above 100 MiB the remaining slices are recomputed, so a larger vocabulary doesn't raise the least cap
by more than its weights.

## What a block saves

The first version saved every input of a weight gradient, and GELU's derivative: 32 MiB a block for
355m. In a 2 GB worker that holds all weights, 9 of 24 blocks were then recomputed, about 10% of the
FLOPs. Saving only what needs a product to recompute gives 20 MiB, and all 24 fit. For 30m it costs
about 5 ms a sequence: GELU in the backward epilogue (8.7 to 10.6 ms for three blocks) and two more norms
a block. I accepted that, since the target is the large model.

## A bug that the property tests missed

Packing reads 16 rows at a fixed stride when it can. It decided that by comparing the first and the last
row's addresses. With segments of a few rows in separate buffers, those two can match by chance while the
rows between lie elsewhere. I found it by reading the code; it now asks whether the rows are in one
segment, and a test permutes segments inside one array.

## Checks of equal bits

| Check | Result |
|---|---|
| 200 steps, both families and precisions: scalar, AVX2, AVX-512, AVX-512 BF16 | One checksum each |
| The same on a second machine, an AMD Zen 3 with AVX2 only | The same four |
| The same with NEON under qemu-user | The same four |
| 3 peers and 3 workers, each worker on another set than its peer | The same |
| The known-answer digest from GCC 11, GCC 12 and Clang 14, four sets each | One digest |
| ASan and UBSan over the kernel, stage, codec and optimizer tests | Clean; about 13 CPU-minutes, so it is a script and not in `make test` |

No Intel or Arm hardware was available. The known-answer test (0.7 ms; 7 ms for scalar) guards those.
