"""A factory can return tensors that outlive its call, such as a module-level table."""

import gc
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from types import SimpleNamespace

import numpy as np
import torch
from numpy.lib.array_utils import byte_bounds
from numpy.typing import NDArray
from torch import Tensor, nn

from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError
from burstmesh.model.pytorch.factory_modules import create_seeded_modules, list_constants

_ALIGNMENT_BYTES = 64
_MAX_OVERLAP_WORK = 10**6
"""The exact test for overlap can take exponential time in the number of dimensions."""


@contextmanager
def create_private_modules(
    run: RunConfig, check_originals: Callable[[nn.Sequential], None] | None = None
) -> Iterator[nn.Sequential]:
    """Yield `create_seeded_modules(run)`, whose parameters may be overwritten or rebound.

    With `model.init_from`, that also holds for the buffers. An earlier call of the factory, as for
    the layout, must have filled its caches. `check_originals` gets the modules before the copy.
    """
    old_ids = {id(item) for item in gc.get_objects() if issubclass(type(item), Tensor)}
    modules = create_seeded_modules(run)
    if names := [name for name, parameter in modules.named_parameters() if parameter.is_meta]:
        raise InputError(
            f"model.factory = {run.model.factory!r}: the parameter {names[0]} is on the meta "
            "device; create every module in each call, without a cache, and on the CPU"
        )
    if check_originals:
        check_originals(modules)
    written = [*modules.parameters(), *(modules.buffers() if run.model.init_from else ())]
    tensors = {id(tensor): tensor for tensor in (*written, *list_constants(modules))}
    # Keeping the new tensors' storage too would take 4 more bytes a parameter.
    originals = [(t, t.data, t.grad) for key, t in tensors.items() if key in old_ids and t.is_leaf]
    try:
        _copy_storages(written, list(tensors.values()))
        modules.zero_grad()
        yield modules
    finally:
        for tensor, values, gradient in originals:
            tensor.data, tensor.grad = values, gradient


def find_overlapping_tensors(modules: nn.Sequential) -> list[str]:
    """Return the names of a parameter and another parameter or a buffer with a common byte, or [].

    It compares addresses, since each call of `torch.from_numpy` creates another storage.
    """
    parameters = dict(modules.named_parameters())
    tensors = {**parameters, **dict(modules.named_buffers())}
    keys = {name: _get_storage_key(tensor) for name, tensor in tensors.items()}
    views = {name: _view_bytes(t) for name, t in tensors.items() if keys[name] and t.data_ptr()}
    bounds = {name: byte_bounds(view) for name, view in views.items()}
    earlier_names: list[str] = []
    for name in sorted(bounds, key=bounds.__getitem__):
        earlier_names = [other for other in earlier_names if bounds[other][1] > bounds[name][0]]
        for other in earlier_names:
            parameter_count = (name in parameters) + (other in parameters)
            # A call may replace a buffer, so `_find_alias` judges one in a parameter's storage.
            if parameter_count == 2 or (parameter_count and keys[name] != keys[other]):
                with suppress(np.exceptions.TooHardError):
                    if np.shares_memory(views[name], views[other], _MAX_OVERLAP_WORK):  # type: ignore[arg-type]
                        return [item for item in tensors if item in (name, other)]
        earlier_names.append(name)
    return []


def _view_bytes(tensor: Tensor) -> NDArray[np.uint8]:
    """`tensor.numpy()` refuses bf16, and makes the storage's size permanent."""
    size = tensor.element_size()
    interface = {
        "version": 3,
        "data": (tensor.data_ptr(), True),
        "typestr": "|u1",
        "shape": (*tensor.shape, size),
        "strides": (*(size * stride for stride in tensor.stride()), 1),
    }
    return np.asarray(SimpleNamespace(__array_interface__=interface))


def _copy_storages(written: list[Tensor], tensors: list[Tensor]) -> None:
    """Move `written` to new storages, with those of `tensors` that share theirs."""
    groups = defaultdict(list)
    for tensor in tensors:
        groups[_get_storage_key(tensor)].append(tensor)
    for key in dict.fromkeys(filter(None, map(_get_storage_key, written))):
        # The tensors may be a few rows of a large table. A margin keeps such a view partial.
        starts, ends = zip(*map(_get_byte_range, groups[key]), strict=True)
        start = max(min(starts) // _ALIGNMENT_BYTES - 1, 0) * _ALIGNMENT_BYTES
        storage = groups[key][0].untyped_storage()[start : max(ends) + _ALIGNMENT_BYTES].clone()
        for tensor in groups[key]:
            offset = tensor.storage_offset() - start // tensor.element_size()
            tensor.data = tensor.data.set_(storage, offset, tensor.shape, tensor.stride())


def _get_byte_range(tensor: Tensor) -> tuple[int, int]:
    start, dimensions = (
        int(tensor.storage_offset()),
        zip(tensor.shape, tensor.stride(), strict=True),
    )
    span = 1 + sum((size - 1) * stride for size, stride in dimensions) if tensor.numel() else 0
    return start * tensor.element_size(), (start + span) * tensor.element_size()


def _get_storage_key(tensor: Tensor) -> tuple[int, int] | None:
    is_plain = type(tensor).__torch_dispatch__ is Tensor.__torch_dispatch__ and not tensor.is_nested
    if not is_plain or tensor.layout != torch.strided or tensor.is_inference():
        return None
    return tensor.untyped_storage().data_ptr(), tensor.untyped_storage().nbytes()
