"""A program that calls the API may reload a custom model's modules between two calls."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager
from types import ModuleType

from burstmesh.model.factory import get_factory_fields, hash_factory_source
from burstmesh.model.function_sample import compute_sample_once

_module_specs: dict[str, object] = {}
"""As of the end of the last call. Each execution of a module has a new spec."""


@contextmanager
def detect_reloads() -> Iterator[None]:
    """Discard the cached descriptions of custom models if a module has been reloaded or removed."""
    specs = _get_module_specs()
    if any(specs.get(name) is not spec for name, spec in _module_specs.items()):
        for function in (hash_factory_source, get_factory_fields, compute_sample_once):
            function.cache_clear()
    try:
        yield
    finally:
        _module_specs.clear()
        _module_specs.update(_get_module_specs())


def _get_module_specs() -> dict[str, object]:
    # Ordinary attribute access would execute a lazily loaded module.
    return {
        name: object.__getattribute__(module, "__dict__").get("__spec__")
        for name, module in sys.modules.copy().items()
        if issubclass(type(module), ModuleType)
    }
