"""The modules that a custom model's factory returns: with its parameters, or without storage."""

import gc
import os
import random
import weakref
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
from blake3 import blake3
from torch import Tensor, nn
from torch.nn.modules.module import register_module_parameter_registration_hook
from torch.utils.weak import WeakIdKeyDictionary

from burstmesh.config.model_inputs import get_model_variables
from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError
from burstmesh.model.factory_import import has_legacy_stages, import_factory
from burstmesh.model.pytorch.autograd_stage import limit_threads, reset_kernel_settings

_created_modules = weakref.WeakValueDictionary[int, nn.Module]()
"""Those of earlier calls of a factory that are still referenced, perhaps only by a cycle."""


@dataclass(frozen=True)
class MetaModules:
    modules: nn.Sequential
    """Their parameters are on the meta device."""
    parameter_bytes: int
    """The size of all parameters that the factory has created."""


def create_seeded_modules(run: RunConfig) -> nn.Sequential:
    """Return the model that the run starts from, unless it has `model.init_from`."""
    limit_threads()
    with seed_generators(run.seed):
        return _call_factory(run)


def create_meta_modules(run: RunConfig, draws_random_numbers: bool = False) -> MetaModules:
    """Call the factory without storage for its parameters, so initializing them draws nothing.

    With `draws_random_numbers`, each parameter advances the generator, as its initialization would.
    """
    is_legacy = has_legacy_stages(run)
    replacements, sizes = WeakIdKeyDictionary(), []

    def drop_storage(module: nn.Module, name: str, parameter: nn.Parameter) -> nn.Parameter:
        if parameter.is_meta:  # Tying registers the replacement again.
            return parameter
        if is_legacy or parameter not in replacements:
            replacements[parameter] = _create_meta_parameter(parameter)
            sizes.append(parameter.nbytes)
            if draws_random_numbers:
                torch.rand(1)
        replacement: nn.Parameter = replacements[parameter]
        return replacement

    if not is_legacy:
        reset_kernel_settings(run)
        with seed_generators(0):  # A module can draw constants when it is imported.
            _import_run_factory(run)
    with (
        nullcontext() if is_legacy else seed_generators(run.seed),
        # PyTorch documents the hook's return value, but its annotation says None.
        register_module_parameter_registration_hook(drop_storage),  # type: ignore[arg-type]
    ):
        return MetaModules(_call_factory(run), sum(sizes))


def create_worker_modules(run: RunConfig) -> tuple[nn.Sequential, int]:
    """Return modules with meta parameters and the constants of `create_seeded_modules`.

    A constant can depend on parameters: on their values, or on the random numbers that they draw.
    Then the factory is called with storage, and the second result is the size of that storage.
    """
    meta = create_meta_modules(run)
    if has_legacy_stages(run) or not list_constants(meta.modules):
        return meta.modules, 0
    parameter_bytes, digest = meta.parameter_bytes, hash_constants(meta.modules)
    del meta
    modules = create_meta_modules(run, draws_random_numbers=True).modules
    if hash_constants(modules) == digest and not any(t.is_meta for t in list_constants(modules)):
        return modules, 0
    del modules
    modules = create_seeded_modules(run)
    replacements = {p: _create_meta_parameter(p) for p in modules.parameters()}
    for module in modules.modules():
        for name, parameter in list(module.named_parameters(recurse=False, remove_duplicate=False)):
            setattr(module, name, replacements[parameter])
    return modules, parameter_bytes


def release_derived_tensors(module: nn.Module) -> None:
    """Free what a call has left in attributes: its parameters, and tensors computed from them."""
    for attributes in map(vars, module.modules()):
        for name, value in attributes.items():
            if isinstance(value, Tensor) and not value.is_leaf:
                attributes[name] = value.detach().to("meta")
    for submodule in module.modules():
        if isinstance(submodule, nn.RNNBase):
            # It caches its last call's weights. Dead references make the next call reload them.
            count = len(submodule._flat_weights)
            submodule._flat_weights = [None] * count
            submodule._flat_weight_refs = [weakref.ref(nn.Parameter())] * count


def list_constants(module: nn.Module) -> list[Tensor]:
    """Return the buffers and the tensors in plain attributes that no gradient reaches."""
    return [tensor for tensor in _list_tensors(module) if not tensor.requires_grad]


def hash_constants(module: nn.Module) -> bytes:
    return hash_tensors(list_constants(module))


def hash_tensors(tensors: list[Tensor]) -> bytes:
    writer = _HashingWriter()
    for tensor in tensors:  # One call would refuse views of one storage with different dtypes.
        torch.save(tensor, writer)  # type: ignore[arg-type]
    return writer.hasher.digest()


class _HashingWriter:
    def __init__(self) -> None:
        self.hasher = blake3()

    def write(self, content: bytes) -> int:
        self.hasher.update(np.frombuffer(content, np.uint8).data)
        return len(content)

    def flush(self) -> None:
        pass


def _list_tensors(module: nn.Module) -> Iterator[Tensor]:
    def flatten_values(values: Iterable[object]) -> Iterator[Tensor]:
        for value in values:
            if isinstance(value, Tensor):
                yield value
            elif isinstance(value, dict | list | tuple):
                yield from flatten_values(value.values() if isinstance(value, dict) else value)

    return flatten_values(vars(submodule) for submodule in module.modules())


def _create_meta_parameter(parameter: nn.Parameter) -> nn.Parameter:
    return nn.Parameter(parameter.detach().to("meta"), parameter.requires_grad)


@contextmanager
def seed_generators(seed: int) -> Iterator[None]:
    """Seed the global generators of PyTorch, NumPy and Python, and restore them afterwards."""
    numpy_state, python_state = np.random.get_state(), random.getstate()
    try:
        with torch.random.fork_rng(devices=[]):
            torch.default_generator.manual_seed(seed)
            np.random.seed(seed % 2**32)
            random.seed(seed)
            yield
    finally:
        np.random.set_state(numpy_state)
        random.setstate(python_state)


def _import_run_factory(run: RunConfig) -> Any:
    os.environ.update(get_model_variables(run.model))
    return import_factory(run.model.factory or "")


def _call_factory(run: RunConfig) -> nn.Sequential:
    model = run.model
    prefix = f"model.factory = {model.factory!r}"
    factory = _import_run_factory(run)
    reset_kernel_settings(run)
    if _created_modules:  # A worker's cap has room for the buffers of only one call.
        gc.collect()
    try:
        modules = nn.Sequential(*factory(model))
    except Exception as error:
        raise InputError(f"{prefix}: {error!r}") from error
    if not list(modules.parameters()):
        raise InputError(f"{prefix}: the stages have no parameters")
    for name, parameter in modules.named_parameters():
        if not parameter.requires_grad:
            raise InputError(f"{prefix}: the parameter {name} is frozen; make it a buffer")
    _created_modules.update({id(module): module for module in modules.modules()})
    # Evaluation mode turns off dropout and running statistics, which depend on scheduling.
    return modules.eval()
