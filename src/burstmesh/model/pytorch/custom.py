"""A user's own model: a factory that returns one `torch.nn.Module` for each stage.

The stages compose as in `torch.nn.Sequential`, from token ids of shape (1, context_length) to
logits of shape (1, context_length, vocab_size).
"""

import math
import threading
from collections.abc import Mapping

import torch
from torch import Tensor, nn

from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError
from burstmesh.model.factory_import import has_legacy_stages
from burstmesh.model.layout import Layout, TensorSpec
from burstmesh.model.matrices import list_muon_sizes
from burstmesh.model.pytorch.autograd_stage import AutogradStage, decode_tokens, use_call_modes
from burstmesh.model.pytorch.factory_modules import (
    create_worker_modules,
    hash_constants,
    release_derived_tensors,
)
from burstmesh.model.pytorch.losses import sum_token_losses

_CALL_LOCK = threading.Lock()
"""A call puts its parameters into the module. In a copy, closures would keep the original's."""


class CustomModel:
    """The factory's modules, without storage for their parameters."""

    def __init__(self, run: RunConfig) -> None:
        self._run = run
        self.modules, self.factory_peak_bytes = create_worker_modules(run)
        specs = {
            parameter: TensorSpec(name, tuple(parameter.shape))
            for name, parameter in self.modules.named_parameters()
        }
        if empty_names := [spec.name for spec in specs.values() if 0 in spec.shape]:
            raise InputError(
                f"model.factory = {run.model.factory!r}: the parameter {empty_names[0]} has no "
                "elements; remove it, or make it a buffer"
            )
        self._stage_specs = [
            {name: specs[parameter] for name, parameter in module.named_parameters()}
            for module in self.modules
        ]
        self.layout = Layout([list(stage_specs.values()) for stage_specs in self._stage_specs])
        if run.optimizer.name == "muon" and not any(list_muon_sizes(run, self.layout)):
            raise InputError(
                'optimizer.name = "muon" updates the matrices that neither the first nor the last '
                f"stage uses, and model.factory = {run.model.factory!r} has none; "
                "return each block as its own stage"
            )
        self.input_shapes: dict[int, tuple[int, ...]] = {}
        """By stage index, once `create_stages` has measured them."""
        self.first_equal_indices: dict[int, int] = {}
        """Likewise, the first stage that has the same classes, attributes and shapes."""

    def list_specs(self, index: int) -> list[TensorSpec]:
        return list(self._stage_specs[index].values())

    def create_function(
        self, index: int, input_shape: tuple[int, ...], returns_loss: bool = True
    ) -> "_ModuleFunction":
        """Without `returns_loss`, the last stage returns its logits."""
        module, specs = self.modules[index], self._stage_specs[index]
        is_last = returns_loss and index == len(self.modules) - 1
        return _ModuleFunction(self._run, module, specs, input_shape, is_last)

    def create_stages(self) -> list[AutogradStage]:
        """Return the stages, without `unplanned_bytes`. It calls each distinct module once."""
        stages: list[AutogradStage] = []
        output_shapes: dict[str, tuple[int, ...]] = {}
        first_indices: dict[str, int] = {}
        shape: tuple[int, ...] = (0,)
        for index, (module, specs) in enumerate(zip(self.modules, self._stage_specs, strict=True)):
            is_last = index == len(self.modules) - 1
            self.input_shapes[index], function = shape, self.create_function(index, shape)
            description = module if has_legacy_stages(self._run) else _describe_module(module)
            key = repr((description, [spec.shape for spec in specs.values()], shape, is_last))
            self.first_equal_indices[index] = first_indices.setdefault(key, index)
            if key not in output_shapes:
                output_shapes[key] = self._measure_output_shape(index, function)
            shape = output_shapes[key]
            output_size = 0 if is_last else math.prod(shape)
            stages.append(AutogradStage(self._run, self.layout, index, function, output_size, 0))
        return stages

    def _measure_output_shape(self, index: int, function: "_ModuleFunction") -> tuple[int, ...]:
        specs = self._stage_specs[index].values()
        parameters = {spec.name: torch.zeros(spec.shape, requires_grad=True) for spec in specs}
        tokens = torch.zeros(self._run.model.context_length + 1, dtype=torch.long)
        inputs = torch.zeros(function.input_shape, requires_grad=True)
        try:
            with use_call_modes(self._run):
                return tuple(function(parameters, tokens, inputs).shape)
        except Exception as error:
            raise InputError(
                f"model.factory = {self._run.model.factory!r}: stage {index} raised {error!r}"
            ) from error


class _ModuleFunction:
    """The StageFunction of a module."""

    def __init__(
        self,
        run: RunConfig,
        module: nn.Module,
        specs: Mapping[str, TensorSpec],
        input_shape: tuple[int, ...],
        is_last: bool,
    ) -> None:
        model, self.input_shape = run.model, input_shape
        self._is_legacy = has_legacy_stages(run)
        self._logits_shape = (1, model.context_length, model.vocab_size) if is_last else None
        self._run = run
        self._module = module
        self._specs = specs

    def __call__(self, parameters: Mapping[str, Tensor], tokens: Tensor, inputs: Tensor) -> Tensor:
        if self._is_legacy:
            return self._call_module(parameters, tokens, inputs)
        # Without autograd, a module can compute another function than the one that the backward
        # pass differentiates, as the fused inference path of nn.TransformerEncoderLayer does.
        needs_gradient = torch.is_grad_enabled()
        with torch.enable_grad():
            inputs = inputs if needs_gradient else inputs.detach().requires_grad_()
            outputs = self._call_module(parameters, tokens, inputs)
        return outputs if needs_gradient else outputs.detach()

    def _call_module(
        self, parameters: Mapping[str, Tensor], tokens: Tensor, inputs: Tensor
    ) -> Tensor:
        row = decode_tokens(tokens, self._run.model.context_length)
        ids = torch.from_numpy(row.ids).long()
        with _CALL_LOCK:
            outputs: Tensor = torch.func.functional_call(
                self._module,
                {name: parameters[spec.name] for name, spec in self._specs.items()},
                # The clone protects the boundary from a module's in-place operations.
                inputs.view(self.input_shape).clone() if inputs.numel() else ids[None, :-1],
            )
            release_derived_tensors(self._module)
        if not self._logits_shape:
            return outputs
        if outputs.shape != self._logits_shape:
            raise ValueError(f"logits of shape {tuple(outputs.shape)}, not {self._logits_shape}")
        targets = torch.from_numpy(row.targets).long()
        return sum_token_losses(outputs[0].float(), targets, self._run.z_loss)


def _describe_module(module: nn.Module) -> object:
    """Return all that can determine an output's shape. `repr(module)` omits most attributes."""
    ignored_names = ("_parameters", "_flat_weight_refs")  # The repr of a weakref has addresses.
    attributes = [
        (name, type(item), {k: v for k, v in vars(item).items() if k not in ignored_names})
        for name, item in module.named_modules()
    ]
    return attributes, hash_constants(module)
