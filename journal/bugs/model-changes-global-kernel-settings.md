# A model that changed PyTorch's global settings had two functions

- **Found by** an independent tester (a model). Commit ce3ffbc has none of these symptoms.

| In the model's file | Symptom |
|---|---|
| `torch.set_float32_matmul_precision("medium")` | Workers with another hash seed committed other steps than `reference`. `export` and `verify --recompute` refused the run |
| `torch.set_num_threads(2)` | The same refusals |
| A constant from `torch.linalg.qr` | The first start refused the model |
| `torch.backends.cuda.matmul.fp32_precision = "tf32"` | Every start failed |

- **Cause:** the digests set these once, and restored the precision afterwards. So the model's setting applied or was undone,
  depending on where a process first imported it. Reading the precision raises once PyTorch's newer interface has been used.
- **Fix:** from numerics version 4, one thread and true fp32 are set before the import, each call of the factory and each call
  of a stage. Nothing is read or restored.
- **Rejected:** obeying the model's precision. It has an effect only on some CPUs, so their samples would differ.
- **Cost:** a lower fp32 precision is ignored, and a caller of the Python API loses its own, as it loses its thread count.
  A digest takes one more forward pass of each distinct stage.
- **Test:** `tests/model/test_kernel_settings.py`.
