"""A user's own model: a factory that returns one `torch.nn.Module` for each stage.

The stages compose as in `torch.nn.Sequential`, from token ids of shape (1, context_length) to
logits of shape (1, context_length, vocab_size).
"""

import copy
import math
import threading
from collections.abc import Mapping
from pathlib import Path

import numpy as np
import torch
from safetensors import SafetensorError
from safetensors.torch import load_model, save_model
from torch import Tensor, nn
from torch.nn.modules.module import register_module_parameter_registration_hook

from burstmesh.config.pretrained import WEIGHTS_FILE_NAME, fetch_model_file
from burstmesh.config.run import ModelConfig, RunConfig
from burstmesh.errors import InputError
from burstmesh.model.factory import import_factory
from burstmesh.model.layout import Layout, TensorSpec
from burstmesh.model.pytorch.autograd_stage import AutogradStage, create_autocast, limit_threads
from burstmesh.model.stage import Floats, Stage
from burstmesh.model.tensors import read_tensor, write_tensor


class CustomModel:
    """The factory's modules, without storage for their parameters."""

    def __init__(self, run: RunConfig) -> None:
        self._run = run
        # PyTorch documents the hook's return value, but its annotation says None.
        with register_module_parameter_registration_hook(_drop_storage):  # type: ignore[arg-type]
            self._modules = _call_factory(run.model)
        specs = {
            parameter: TensorSpec(name, tuple(parameter.shape))
            for name, parameter in self._modules.named_parameters()
        }
        self._stage_specs = [
            {name: specs[parameter] for name, parameter in module.named_parameters()}
            for module in self._modules
        ]
        self.layout = Layout([list(stage_specs.values()) for stage_specs in self._stage_specs])

    def create_stages(self) -> list[Stage]:
        """Return the stages. One forward call on each distinct module gives shapes and memory."""
        stages: list[Stage] = []
        measurements: dict[str, tuple[tuple[int, ...], int]] = {}
        shape: tuple[int, ...] = (0,)
        for index, (module, specs) in enumerate(zip(self._modules, self._stage_specs, strict=True)):
            is_last = index == len(self._modules) - 1
            function = _ModuleFunction(self._run.model, module, specs, shape, is_last)
            key = repr((module, [spec.shape for spec in specs.values()], shape, is_last))
            if key not in measurements:
                measurements[key] = self._measure_stage(index, function)
            shape, unplanned_bytes = measurements[key]
            output_size = 0 if is_last else math.prod(shape)
            stages.append(
                AutogradStage(self._run, self.layout, index, function, output_size, unplanned_bytes)
            )
        return stages

    def _measure_stage(
        self, index: int, function: "_ModuleFunction"
    ) -> tuple[tuple[int, ...], int]:
        """Return the output shape, and a bound on what forward and backward allocate."""
        specs = self._stage_specs[index].values()
        parameters = {spec.name: torch.zeros(spec.shape, requires_grad=True) for spec in specs}
        tokens = torch.zeros(self._run.model.context_length + 1, dtype=torch.long)
        inputs = torch.zeros(function.input_shape, requires_grad=True)
        sizes = [inputs.nbytes]

        def record_size(tensor: Tensor) -> Tensor:
            sizes.append(tensor.nbytes)
            return inputs

        hooks = torch.autograd.graph.saved_tensors_hooks(record_size, lambda tensor: tensor)
        try:
            with hooks, create_autocast(self._run.precision):
                outputs = function(parameters, tokens, inputs)
            sizes.append(outputs.nbytes)
        except Exception as error:
            raise InputError(
                f"model.factory = {self._run.model.factory!r}: stage {index} raised {error!r}"
            ) from error
        gradient_bytes = sum(parameter.nbytes for parameter in parameters.values())
        return tuple(outputs.shape), 2 * (sum(sizes) + max(sizes) + gradient_bytes)


class _ModuleFunction(threading.local):
    """The StageFunction of a module. Each thread has its own copy, which calls mutate."""

    def __init__(
        self,
        model: ModelConfig,
        module: nn.Module,
        specs: Mapping[str, TensorSpec],
        input_shape: tuple[int, ...],
        is_last: bool,
    ) -> None:
        self.input_shape = input_shape
        self._logits_shape = (1, model.context_length, model.vocab_size) if is_last else None
        self._module = copy.deepcopy(module)
        self._specs = specs

    def __call__(self, parameters: Mapping[str, Tensor], tokens: Tensor, inputs: Tensor) -> Tensor:
        outputs: Tensor = torch.func.functional_call(
            self._module,
            {name: parameters[spec.name] for name, spec in self._specs.items()},
            # The clone protects the boundary from a module's in-place operations.
            inputs.view(self.input_shape).clone() if inputs.numel() else tokens[None, :-1],
        )
        if not self._logits_shape:
            return outputs
        if outputs.shape != self._logits_shape:
            raise ValueError(f"logits of shape {tuple(outputs.shape)}, not {self._logits_shape}")
        return nn.functional.cross_entropy(outputs[0].float(), tokens[1:], reduction="sum")


def create_custom_weights(run: RunConfig, layout: Layout) -> Floats:
    """Return the factory's initial parameters, or those of the export `model.init_from`."""
    modules = _create_seeded_modules(run)
    if run.model.init_from:
        path = fetch_model_file(run.model.init_from, WEIGHTS_FILE_NAME)
        try:
            load_model(modules, path)
        except (RuntimeError, SafetensorError) as error:
            raise InputError(f"{path}: {error}") from error
    weights = np.zeros(layout.size, np.float32)
    for name, parameter in modules.named_parameters():
        write_tensor(layout, weights, name, parameter.detach().float().numpy())
    return weights


def export_custom_model(
    run: RunConfig, layout: Layout, weights: Floats, output_directory: Path
) -> None:
    """Write the file that `safetensors.torch.load_model` loads into the factory's modules."""
    modules = _create_seeded_modules(run)
    for name, parameter in modules.named_parameters():
        parameter.data = torch.from_numpy(read_tensor(layout, weights, name))
    save_model(modules, str(output_directory / WEIGHTS_FILE_NAME))


def _create_seeded_modules(run: RunConfig) -> nn.Sequential:
    limit_threads()
    with torch.random.fork_rng(devices=[]):
        torch.manual_seed(run.seed)
        return _call_factory(run.model)


def _call_factory(model: ModelConfig) -> nn.Sequential:
    prefix = f"model.factory = {model.factory!r}"
    factory = import_factory(model.factory or "")
    try:
        modules = nn.Sequential(*factory(model))
    except Exception as error:
        raise InputError(f"{prefix}: {error!r}") from error
    if not list(modules.parameters()):
        raise InputError(f"{prefix}: the stages have no parameters")
    for name, parameter in modules.named_parameters():
        if not parameter.requires_grad:
            raise InputError(f"{prefix}: the parameter {name} is frozen; make it a buffer")
    # Evaluation mode turns off dropout and running statistics, which depend on scheduling.
    return modules.eval()


def _drop_storage(module: nn.Module, name: str, parameter: nn.Parameter) -> nn.Parameter:
    """Replace a new parameter by one on the meta device. Tying registers that one again."""
    if parameter.is_meta:
        return parameter
    return nn.Parameter(parameter.detach().to("meta"), parameter.requires_grad)
