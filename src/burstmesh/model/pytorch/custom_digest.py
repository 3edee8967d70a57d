"""Digests of what a custom model computes, by which processes compare their models."""

import functools
import inspect
import math
from collections.abc import Callable
from contextlib import suppress

import numpy as np
import torch
from blake3 import blake3
from torch import Tensor, nn

from burstmesh.config.run import Precision, RunConfig
from burstmesh.errors import InputError
from burstmesh.model.pytorch.autograd_stage import (
    compute_gradients,
    use_call_modes,
    use_default_modes,
    use_eager_backend,
)
from burstmesh.model.pytorch.custom import CustomModel
from burstmesh.model.pytorch.factory_modules import seed_generators


@use_default_modes()
def hash_function(run: RunConfig) -> str:
    """Hash each stage's output and gradients at pseudorandom parameters and inputs.

    The result is exact, so it is comparable only on one machine. It takes one stage's memory.
    """
    hasher, model = blake3(), CustomModel(run)
    with suppress(InputError):  # A first call may fill a cache or import a module, as for a worker.
        model.create_stages()
    # bf16 can round a small difference away, but a model may need autocast.
    precisions: list[Precision] = ["mixed", "full"] if run.precision == "mixed" else ["full"]
    for precision in precisions:
        shape: tuple[int, ...] = (0,)
        for index in range(len(model.modules)):
            try:
                with seed_generators(index), use_eager_backend(run):
                    arguments = (run, model, index, shape, precision)
                    shape = _hash_results(hasher, draw_stage_call(*arguments)())
            except Exception as error:  # The values can be outside the stage's domain.
                hasher.update(type(error).__name__.encode())
    return hasher.hexdigest(16)


def draw_stage_call(
    run: RunConfig,
    model: CustomModel,
    index: int,
    input_shape: tuple[int, ...],
    precision: Precision,
    value_scale: int = 1,
) -> Callable[[], tuple[Tensor, ...]]:
    """Draw arguments for stage `index`. The returned function computes its output and gradients."""
    specs = model.list_specs(index)
    parameters = {spec.name: _draw_parameter(spec.shape) for spec in specs}
    tokens = torch.randint(run.model.vocab_size, (run.model.context_length + 1,)) * value_scale
    inputs = torch.randn(input_shape)
    variables = [item.mul_(value_scale).requires_grad_() for item in (inputs, *parameters.values())]

    def call_stage() -> tuple[Tensor, ...]:
        with use_call_modes(run, precision):
            outputs = model.create_function(index, input_shape)(parameters, tokens, inputs)
        outputs = outputs.float().contiguous()
        return outputs, *compute_gradients(outputs, variables, torch.randn(outputs.shape))

    return call_stage


def _hash_results(hasher: blake3, results: tuple[Tensor, ...]) -> tuple[int, ...]:
    """Add a stage's `results` to `hasher`, and return the shape of its output."""
    for result in results:
        hasher.update(result.detach().reshape(-1).contiguous().numpy().view(np.uint8).data)
    return tuple(results[0].shape)


def _draw_parameter(shape: tuple[int, ...]) -> Tensor:
    """Vectors are positive, as scales must be. Matrices have a gain below 1."""
    bound = 1 / math.sqrt(math.prod(shape[1:]) or 1)
    bounds = (-bound, bound) if len(shape) > 1 else (0.25, 0.75)
    return torch.empty(shape).uniform_(*bounds)


def hash_settings(modules: nn.Module) -> str:
    """Hash the layers' functions, and the constructor arguments that they keep as attributes.

    The result is equal on all machines. It omits defaults, since PyTorch's versions add arguments.
    """
    hasher = blake3()
    for module_name, module in modules.named_modules():
        arguments = _get_default_arguments(type(module))
        for name, value in sorted(vars(module).items()):
            is_setting = name in arguments or (callable(value) and not name.startswith("_"))
            description = _describe_setting(value) if is_setting else None
            if description not in (None, _describe_setting(arguments.get(name))):
                hasher.update(repr((module_name, name, description)).encode())
    return hasher.hexdigest(16)


def _get_default_arguments(module_type: type[nn.Module]) -> dict[str, object]:
    """Include those of base classes, to which a constructor may pass its own."""
    constructors = [vars(base).get("__init__") for base in reversed(module_type.__mro__)]
    return {
        name: argument.default
        for constructor in filter(inspect.isfunction, constructors)
        for name, argument in inspect.signature(constructor).parameters.items()
    }


def _describe_setting(value: object) -> object:
    """Return None for other types, and for strings, which can be a machine's paths."""
    if isinstance(value, int | float):
        return f"{value:.6g}"  # The last digits of libm's results depend on the platform.
    if isinstance(value, list | tuple):
        return [_describe_setting(item) for item in value]
    if isinstance(value, functools.partial):
        keywords = [item for _, item in sorted(value.keywords.items())]
        return _describe_setting([value.func, value.args, keywords])
    return value.__name__ if inspect.isroutine(value) else None
