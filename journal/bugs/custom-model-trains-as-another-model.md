# A custom model trained as another model than its `nn.Sequential`

**Found by** independent testers (models). Unless stated, the command exited with status 0.

| Symptom | Cause | Fix |
|---|---|---|
| A random buffer had other values in every worker: logged loss 0.003, the export's 8.5 | Workers called the factory unseeded, and meta parameters draw no random numbers | Workers seed the call. If a second call that draws at each parameter gives other constants, they call it with real parameters |
| A buffer made from a parameter gave uninitialized memory, and "the run has diverged" | It stayed on the meta device | The same call with real parameters |
| One parameter passed to two modules was untied, its second copy began at zero, and the export dropped it | Each registration got its own meta parameter | One replacement for each object. An earlier run's export has both copies |
| `init_from` dropped the checkpoint's buffers | Only parameters reach workers | A buffer that differs from the factory's is refused by name |
| Two stages with equal `repr` got one output shape | The cache's key was `repr(module)` | The key has all attributes and a digest of the constants |
| `nn.TransformerEncoderLayer` with a float mask had a wrong loss | Under `no_grad` it takes a fused path that makes the mask boolean | The forward pass runs with autograd, like the backward pass |
| A complex parameter lost its imaginary part | `.float()` | Refused by name |
| `nn.Embedding(max_norm=...)` differed from step 2 on | It modified a private copy | A stage that writes to a parameter is refused |
| `sparse=True` or `torch.utils.checkpoint` made `local` relaunch workers without end | Only the forward pass was tried | Sparse gradients are made dense; an error in the backward pass is refused |
| `torch.nn.utils.weight_norm` gave a traceback | `deepcopy` refuses its derived tensor | Stages call the factory's modules themselves, under a lock |
| A lambda that calls its stage's layers, as in minGPT, gave uninitialized memory | In a deep copy, it kept the original's meta parameters | The same |
| Layers created from a set had another order in each process: logged loss 0.0006, the export's 6.8 | No process compared its layout | The fingerprint has the parameters' names in order. That alone made `local` relaunch workers without end, so a first start also compares it with two new processes |

PyTorch has more such cases than a list can hold. So the first start also compares the stages' loss and
gradients with the plain model's on one sequence, and refuses a difference. It interleaves a second
sequence, as workers do. Writing that check showed one
more: distinct parameters that share memory, which are now refused.

- **Failed attempts**, shown by an independent tester (a model):

  | Symptom | Cause | Second fix |
  |---|---|---|
  | With 48 `nn.LSTM` stages, every worker exceeded its cap at start-up: a regression | The new cache key had the addresses of weak references, so each stage was measured, and each kept that call's weights | A call releases the weights that a recurrent layer caches, and the key omits the references |
  | Activations from a set were accepted, and each process computed another function; so were buffers from `hash(str)` | The new processes compared only the parameters' names and shapes | They also compare logits, and the fingerprint has the layers' class names |
  | A head that starts at zero hid a tensor that bypasses a stage: loss 0.752 instead of 0.600 at step 31 | At the initial weights, all other gradients were zero | The comparison is repeated with noise added to every parameter |

- **Rejected.** Sending buffers to workers would miss plain attributes, and make every peer store them.
  Supporting `checkpoint` would hide its inner tensors from the memory estimate, which counts saved tensors.
- **Cost.** The fixes change checksums, so they apply from numerics version 4; earlier runs keep their
  computation and log the check's result. A first start takes about seven more shards' time and plain PyTorch's
  memory. A worker calls the factory up to four times, and its cap must hold all parameters if a
  constant depends on them. One sequence at two sets of weights cannot show every later difference. Three
  processes can agree by chance, so [every process now compares its function](processes-compute-different-functions.md).
- **Tests.** `tests/model/test_custom_stages.py`, `test_factory_whose_buffer_depends_on_the_process_is_refused`.
