"""Assembly of the torch engine's stages."""

import gc
from collections.abc import Sequence
from dataclasses import replace

from burstmesh.config.run import ModelConfig, RunConfig
from burstmesh.memory import read_resident_bytes, trim_heap
from burstmesh.model.architecture import build_layout
from burstmesh.model.layout import Layout
from burstmesh.model.pytorch.autograd_stage import AutogradStage, limit_threads
from burstmesh.model.pytorch.blocks import BlockFunction
from burstmesh.model.pytorch.custom import CustomModel
from burstmesh.model.pytorch.custom_memory import measure_stage_bytes
from burstmesh.model.pytorch.factory_modules import list_constants
from burstmesh.model.pytorch.vocabulary import EmbeddingStage, HeadStage
from burstmesh.model.stage import Stage

_BASE_BYTES = 240 << 20
"""The private memory of a worker that has run PyTorch's kernels, without its threads' stacks."""
_FACTORY_BYTES = 160 << 20
"""The documented allowance for a custom model's imports and buffers."""
_META_DEVICE_BYTES = 90 << 20
"""PyTorch's imports for the meta device. They are within that allowance if buffers are small."""
_FIRST_CALL_BYTES = 80 << 20
"""The part of `_BASE_BYTES` that the import of PyTorch leaves for the first calls."""
_KEPT_UNIT_BYTES = 32 << 20
"""The resident size varies by about 1 MiB, which should not change the smallest cap."""

_kept_bytes: dict[ModelConfig, int] = {}
"""What each model's first calls have left in the heap. Later ones find their caches filled."""


class TorchEngine:
    def __init__(self, run: RunConfig, measures_memory: bool = True) -> None:
        limit_threads()
        self.base_bytes = _BASE_BYTES
        if run.model.family == "custom":
            is_first = measures_memory and run.model not in _kept_bytes
            initial_bytes = _read_heap_bytes() if is_first else 0
            model = CustomModel(run)
            constants = {id(tensor): tensor for tensor in list_constants(model.modules)}.values()
            buffer_bytes = sum(tensor.numel() * tensor.element_size() for tensor in constants)
            # A larger buffer can be a view or a file's mapping, which takes none of the cap.
            needed_bytes = _META_DEVICE_BYTES + min(buffer_bytes, _FACTORY_BYTES)
            self.layout = model.layout
            stages = model.create_stages()
            for index, size in enumerate(
                measure_stage_bytes(run, model) if measures_memory else ()
            ):
                stages[index].memory = replace(stages[index].memory, unplanned_bytes=size)
            if is_first:
                kept_bytes = _read_heap_bytes() - initial_bytes - _FIRST_CALL_BYTES
                _kept_bytes[run.model] = kept_bytes + -kept_bytes % _KEPT_UNIT_BYTES
            factory_bytes = max(_FACTORY_BYTES, needed_bytes, _kept_bytes.get(run.model, 0))
            self.base_bytes += factory_bytes + model.factory_peak_bytes
            self.stages: Sequence[Stage] = stages
        else:
            self.layout = build_layout(run.model)
            self.stages = _create_family_stages(run, self.layout)


def _read_heap_bytes() -> int:
    """Mapped files and untouched pages take none of a worker's cap, and do not count here."""
    gc.collect()
    trim_heap()
    return read_resident_bytes("RssAnon")


def _create_family_stages(run: RunConfig, layout: Layout) -> list[Stage]:
    model = run.model
    output_size = model.context_length * model.width
    up_width = model.ffn_width * (1 if model.family == "gpt2" else 2)
    parameter_count = sum(chunk.size for chunk in layout.stage_chunks[1])
    attention_count = max(model.width, model.attention_width) * (16 if model.qk_norm else 8)
    activation_count = model.context_length * (8 * model.width + attention_count + 4 * up_width)
    unplanned_bytes = 8 * parameter_count + 4 * activation_count
    blocks = [
        AutogradStage(
            run,
            layout,
            index + 1,
            BlockFunction(model, f"blocks.{index}"),
            output_size,
            unplanned_bytes,
        )
        for index in range(model.layers)
    ]
    return [EmbeddingStage(run, layout), *blocks, HeadStage(run, layout)]
