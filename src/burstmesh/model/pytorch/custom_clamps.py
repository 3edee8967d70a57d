"""Finds a stage's clamp of a parameter, which changes no value while that is within the bounds.

Other writes are no evidence: with `weight.data *= mask`, workers compute what PyTorch does.
"""

from contextlib import suppress
from typing import Any

import torch
from torch import Tensor, nn
from torch.multiprocessing.reductions import StorageWeakRef
from torch.utils._python_dispatch import TorchDispatchMode

from burstmesh.config.run import RunConfig
from burstmesh.model.pytorch.autograd_stage import use_call_modes

_CLAMP_OPERATORS = frozenset(
    ("abs", "clamp", "clamp_max", "clamp_min", "hardtanh", "maximum", "minimum", "relu", "renorm")
)


def find_clamped_parameter(run: RunConfig, modules: nn.Sequential, ids: Tensor) -> str | None:
    """Return the name of a parameter that holds the result of a clamp after a forward pass."""
    recorder, values = _ClampRecorder(), ids.clone()
    # A stage may fail in these modes, as `torch.cond` does. That is no reason to refuse it.
    with (
        suppress(Exception),
        use_call_modes(run),
        torch.compiler.set_stance("force_eager"),
        recorder,
    ):
        for module in modules:
            values = module(values)
            values = values.float().contiguous() if values.is_floating_point() else values
    for name, parameter in modules.named_parameters():
        if _get_storage_reference(parameter) in recorder.clamped_storages:
            return name
    return None


class _ClampRecorder(TorchDispatchMode):
    """Unlike a version counter, it sees writes through `.data`."""

    supports_higher_order_operators = True

    def __init__(self) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.clamped_storages: set[StorageWeakRef | None] = set()

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = func(*args, **(kwargs or {}))
        name = func.__name__.partition(".")[0].removesuffix("_")
        if name == "copy" and _get_storage_reference(args[1]) not in self.clamped_storages:
            self.clamped_storages.discard(_get_storage_reference(result))  # It may undo a clamp.
        elif name == "copy" or name in _CLAMP_OPERATORS:
            self.clamped_storages |= {_get_storage_reference(result)} - {None}
        return result


def _get_storage_reference(value: object) -> StorageWeakRef | None:
    """Unlike an address, the result equals that of no later storage."""
    if not isinstance(value, Tensor) or value.layout != torch.strided:
        return None
    return StorageWeakRef(value.untyped_storage())  # type: ignore[no-untyped-call]
