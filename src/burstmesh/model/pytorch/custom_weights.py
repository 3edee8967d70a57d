"""The initial weights of a custom model, and its export."""

import logging
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import torch
from blake3 import blake3
from safetensors import SafetensorError, safe_open
from safetensors.torch import load_model, save_model
from torch import nn

from burstmesh.config.pretrained import WEIGHTS_FILE_NAME, ExportDtype, fetch_model_file
from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError
from burstmesh.memory import allocate_state_array
from burstmesh.model.factory_import import has_legacy_stages
from burstmesh.model.layout import Layout
from burstmesh.model.pytorch.custom import CustomModel
from burstmesh.model.pytorch.custom_check import (
    check_custom_model,
    check_memory_overlap,
    sample_logits,
)
from burstmesh.model.pytorch.factory_modules import seed_generators
from burstmesh.model.pytorch.private_modules import create_private_modules
from burstmesh.model.stage import Floats
from burstmesh.model.tensors import read_tensor, write_tensor
from burstmesh.model.weights_sample import WeightsSample, sample_weights

logger = logging.getLogger(__name__)

_BUFFER_TOLERANCE = 1e-4
"""A factory's buffers can differ between CPU types by rounding errors."""


def create_custom_weights(run: RunConfig, layout: Layout, is_strict: bool = True) -> Floats:
    """Return the factory's initial parameters, or those of the export `model.init_from`.

    With `is_strict`, refuse a model that workers would not compute as PyTorch does.
    """
    check_originals = partial(check_memory_overlap, run) if is_strict else None
    with create_private_modules(run, check_originals) as modules:
        return _extract_weights(run, layout, modules, is_strict)


def _extract_weights(
    run: RunConfig, layout: Layout, modules: nn.Sequential, is_strict: bool
) -> Floats:
    problem = _load_checkpoint(run, modules, run.model.init_from) if run.model.init_from else None
    weights = allocate_state_array(layout.size)
    for name, parameter in modules.named_parameters():
        if name not in layout.tensors or layout.tensors[name].shape != parameter.shape:
            raise InputError(
                f"model.factory = {run.model.factory!r}: the parameter {name} differs between calls"
            )
        write_tensor(layout, weights, name, parameter.detach().real.float().numpy())
    if is_strict:
        try:
            if problem:
                raise InputError(problem)
            with seed_generators(0):  # So that a model with dropout gets one verdict.
                check_custom_model(run, layout, modules, weights)
        except InputError as error:
            if not has_legacy_stages(run):
                raise
            # A run of an earlier numerics version must stay open to new members.
            logger.warning("this run trains another model than its factory's: %s", error)
    return weights


def sample_initial_logits(run: RunConfig) -> list[float]:
    """Return the `sample_logits` of this process, or [] for an error that the check will report."""
    try:
        with create_private_modules(run) as modules:
            if run.model.init_from:
                _load_checkpoint(run, modules, run.model.init_from)
            return sample_logits(run, modules)
    except Exception:
        return []


def describe_initial_weights(run: RunConfig) -> tuple[str, WeightsSample, list[float]]:
    """Return the weights' hash and sample, and the `sample_logits`, of one call of the factory.

    Each is empty after an error, which the check will report.
    """
    weights_hash, sample, logits = "", [], []
    with suppress(Exception):
        layout = CustomModel(run).layout
        with create_private_modules(run) as modules:
            weights = _extract_weights(run, layout, modules, is_strict=False)
            weights_hash = blake3(weights.data.cast("B")).hexdigest()
            sample = sample_weights(layout, weights)
            del weights
            logits = sample_logits(run, modules)
    return weights_hash, sample, logits


def export_custom_model(
    run: RunConfig,
    layout: Layout,
    weights: Floats,
    output_directory: Path,
    dtype: ExportDtype = "float32",
) -> None:
    """Write the file that `safetensors.torch.load_model` loads into the factory's modules."""
    with create_private_modules(run) as modules:
        _save_modules(modules, layout, weights, output_directory, dtype)


def _save_modules(
    modules: nn.Sequential,
    layout: Layout,
    weights: Floats,
    output_directory: Path,
    dtype: ExportDtype,
) -> None:
    parameters = dict(modules.named_parameters())
    for name in layout.tensors:
        values = torch.from_numpy(read_tensor(layout, weights, name)).to(getattr(torch, dtype))
        if name in parameters:
            parameters[name].data = values
        else:  # Up to numerics version 3, each module had its own copy of a parameter passed to it.
            logger.warning(
                "%s was trained untied; load the export into a model that unties it", name
            )
            module_name, _, attribute = name.rpartition(".")
            setattr(modules.get_submodule(module_name), attribute, nn.Parameter(values))
    if omitted_names := _restrict_state(modules):
        logger.warning(
            "safetensors cannot store %s, so the factory must supply it; "
            "load the export with modules.load_state_dict(load_file(path), strict=False)",
            ", ".join(omitted_names),
        )
    save_model(modules, str(output_directory / WEIGHTS_FILE_NAME))


def find_narrow_parameters(modules: nn.Sequential) -> dict[str, nn.Parameter]:
    """Return, by name, the parameters whose dtype would round an fp32 value."""
    return {
        name: parameter
        for name, parameter in modules.named_parameters()
        if parameter.is_floating_point() and parameter.element_size() < 4
    }


def _restrict_state(modules: nn.Sequential) -> list[str]:
    """Let `modules` save and load only what safetensors can store. Return the names of the rest."""
    _clone_partial_views(modules)
    unsupported_names, alias_names = [], []
    for name, value in modules.state_dict().items():
        if not _is_dense_tensor(value) or value.dtype == torch.complex128:
            unsupported_names.append(name)
        elif _is_lazy_view(value):  # It was not cloned, so another entry has its storage.
            alias_names.append(name)
    omitted_names = {*unsupported_names, *alias_names}

    def remove_entries(module: nn.Module, state: dict[str, Any], *_: object) -> None:
        for name in omitted_names:
            del state[name]

    def accept_absence(module: nn.Module, result: Any) -> None:
        result.missing_keys[:] = [name for name in result.missing_keys if name not in omitted_names]

    modules.register_state_dict_post_hook(remove_entries)  # type: ignore[no-untyped-call]
    modules.register_load_state_dict_post_hook(accept_absence)  # type: ignore[no-untyped-call]
    return unsupported_names


def _is_dense_tensor(value: object) -> bool:
    return isinstance(value, torch.Tensor) and value.layout == torch.strided


def _is_lazy_view(tensor: torch.Tensor) -> bool:
    """Safetensors would write its storage, without the conjugation or negation."""
    return tensor.is_conj() or tensor.is_neg()


def _clone_partial_views(modules: nn.Sequential) -> None:
    """Safetensors refuses a slice or an expanded tensor, unless another covers its storage.

    It also refuses any tensor that shares storage and is not contiguous, such as a transpose.
    """
    tensors = list(filter(_is_dense_tensor, modules.state_dict(keep_vars=True).values()))
    covered_addresses = {
        tensor.data_ptr()
        for tensor in tensors
        if not tensor.storage_offset() and tensor.nbytes == tensor.untyped_storage().nbytes()
        if tensor.is_contiguous() and not _is_lazy_view(tensor)
    }
    for tensor in tensors:
        is_covered = tensor.untyped_storage().data_ptr() in covered_addresses
        if not (is_covered and tensor.is_contiguous()):
            tensor.data = tensor.detach().clone(memory_format=torch.contiguous_format)


def _load_checkpoint(run: RunConfig, modules: nn.Sequential, source: str) -> str | None:
    """Load `source`, and describe a buffer in it that workers, which call the factory, lack."""
    path = fetch_model_file(source, WEIGHTS_FILE_NAME)
    buffers = {name: value.clone() for name, value in modules.named_buffers(remove_duplicate=False)}
    if run.numerics_version >= 6:
        for parameter in find_narrow_parameters(modules).values():
            parameter.data = parameter.data.float()
    _restrict_state(modules)
    try:
        load_model(modules, path)
    except (RuntimeError, SafetensorError) as error:
        raise InputError(f"{path}: {error}") from error
    with safe_open(path, "pt") as checkpoint:
        for name in sorted(buffers.keys() & checkpoint.keys()):
            stored = checkpoint.get_tensor(name)
            tolerance = (
                _BUFFER_TOLERANCE if stored.is_floating_point() or stored.is_complex() else 0
            )
            expected = buffers[name].to(stored.dtype)
            if not torch.allclose(stored, expected, tolerance, tolerance / 10, equal_nan=True):
                return (
                    f"{path}: the buffer {name} differs from the factory's, and model.init_from "
                    "supplies only parameters; make the factory load the buffer's values"
                )
    return None
