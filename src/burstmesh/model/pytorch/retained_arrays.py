"""Counts the arrays that a custom model keeps between calls, such as a cached table."""

import functools
import gc
import re
import sys

import numpy as np
from torch import Tensor, nn

from burstmesh.config.run import RunConfig

_CACHE_TYPE = type(functools.cache(len))
_CONTAINER_TYPES = (dict, list, tuple, nn.Module, _CACHE_TYPE)


def count_retained_bytes(run: RunConfig, modules: nn.Module) -> int:
    """Return the size of the arrays in `modules`, and in globals and caches of their packages.

    Unlike a trace of the first call, this does not depend on earlier calls in this process.
    Mapped files and trained parameters do not count.
    """
    names = (run.model.factory or "", *(run.model.source_files or ()))
    packages = {re.split("[./:]", name)[0] for name in names}
    sources = (item for name, item in sys.modules.copy().items() if name.split(".")[0] in packages)
    pending: list[object] = [modules, *(getattr(source, "__dict__", None) for source in sources)]
    visited: dict[int, object] = {}
    sizes_by_address: dict[int, int] = {}
    while pending:
        if id(item := pending.pop()) in visited:
            continue
        visited[id(item)] = item
        if not issubclass(type(item), (*_CONTAINER_TYPES, np.ndarray, Tensor)):
            continue  # `isinstance` would evaluate a proxy's `__class__`, which can raise.
        if isinstance(item, _CONTAINER_TYPES):
            pending += gc.get_referents(item)
        elif isinstance(item, np.ndarray):
            pending.append(item.base)
            if item.flags.owndata:
                sizes_by_address[item.ctypes.data] = item.nbytes
        elif isinstance(item, Tensor) and _owns_memory(item):
            storage = item.untyped_storage()
            sizes_by_address[storage.data_ptr()] = storage.nbytes()
    return sum(sizes_by_address.values())


def _owns_memory(tensor: Tensor) -> bool:
    if type(tensor) is not Tensor or tensor.requires_grad or tensor.is_meta:
        return False
    try:
        return tensor.untyped_storage().resizable()
    except NotImplementedError:  # A sparse or an MKL-DNN tensor has no storage.
        return False
