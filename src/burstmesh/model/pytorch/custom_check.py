"""Compares the staged computation of a custom model with its plain `nn.Sequential`."""

import logging
import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError
from burstmesh.model.layout import Chunk, Layout
from burstmesh.model.pytorch.autograd_stage import use_call_modes, use_eager_backend
from burstmesh.model.pytorch.custom import CustomModel
from burstmesh.model.pytorch.custom_clamps import find_clamped_parameter
from burstmesh.model.pytorch.custom_history import find_history_problem
from burstmesh.model.pytorch.factory_modules import hash_constants, hash_tensors, seed_generators
from burstmesh.model.pytorch.losses import sum_token_losses
from burstmesh.model.pytorch.private_modules import find_overlapping_tensors
from burstmesh.model.stage import Floats, OpenStage, get_loss_scale
from burstmesh.model.tensors import read_tensor, write_tensor
from burstmesh.model.weights import ChunkWeights

_LOSS_TOLERANCE = 1e-4
_GRADIENT_TOLERANCES = {"full": 1e-3, "mixed": 2e-2, "int8": 1e-3}
"""Both sides run the same operations, so only strides and the order of sums can differ."""
_PERTURBATION_GAIN = 0.1
_SAMPLED_LOGIT_COUNT = 64
_REQUIREMENTS = (
    "stages must be deterministic, exchange only one real floating-point tensor, keep no state "
    "between calls, and access parameters as registered attributes, without torch.utils.checkpoint"
)

logger = logging.getLogger(__name__)


def check_custom_model(
    run: RunConfig, layout: Layout, modules: nn.Sequential, weights: Floats
) -> None:
    """Raise InputError unless workers compute the loss and gradient of `modules` on one sequence.

    `weights` holds the parameters of `modules`, which this function overwrites.
    """
    tokens = _create_tokens(run, 0)
    prefix = f"model.factory = {run.model.factory!r}"
    if problem := _find_dtype_problem(modules):
        raise InputError(f"{prefix}: {problem}")
    for parameter in modules.parameters():
        parameter.data = parameter.data.float()
    hook_problem = _find_gradient_hook(modules)  # One that a call registers works in a worker.
    versions = {name: parameter._version for name, parameter in modules.named_parameters()}
    with _report_errors(f"{prefix}: nn.Sequential(*stages)"):
        expected_loss = _compute_plain_gradient(run, modules, tokens)
        stateful_name = _find_stateful_module(
            modules, lambda: _compute_plain_loss(run, modules, tokens)
        )
    for name, parameter in modules.named_parameters():
        values = parameter.detach().numpy()
        is_equal = np.array_equal(values, read_tensor(layout, weights, name), equal_nan=True)
        if parameter._version != versions[name] or not is_equal:
            raise InputError(f"{prefix}: {_describe_modification(name)}")
    if problem := _find_alias(modules):
        raise InputError(f"{prefix}: {problem}")
    _compare_stages(run, layout, modules, weights, tokens, expected_loss)
    if stateful_name:
        raise InputError(f"{prefix}: {_describe_state_change(stateful_name)}")

    # A layer that starts at zero hides differences in the layers before it, until it is trained.
    perturbed_weights, generator = weights.copy(), torch.Generator().manual_seed(0)
    for name, parameter in modules.named_parameters():
        initial = torch.tensor(read_tensor(layout, weights, name))
        parameter.detach().copy_(_perturb_parameter(initial, generator))
        parameter.grad = None
        write_tensor(layout, perturbed_weights, name, parameter.detach().numpy())
    try:
        expected_loss = _compute_plain_gradient(run, modules, tokens)
    except Exception:  # The perturbed parameters may be outside the model's domain.
        _check_repeated_pass(run, layout, modules, weights, tokens)
    else:
        _compare_stages(run, layout, modules, perturbed_weights, tokens, expected_loss)
        # A hook can change the state in the backward pass.
        with _report_errors(f"{prefix}: nn.Sequential(*stages)"):
            stateful_name = _find_stateful_module(
                modules, lambda: _compute_plain_gradient(run, modules, tokens)
            )
        if stateful_name:
            _refuse_new_run(run, InputError(f"{prefix}: {_describe_state_change(stateful_name)}"))
    modules.zero_grad()  # The next passes need that memory.
    ids = torch.from_numpy(tokens).long()[None, :-1]
    if problem := find_history_problem(run, modules, ids):
        _refuse_new_run(run, InputError(f"{prefix}: {problem}; {_REQUIREMENTS}"))
    if hook_problem:
        _refuse_new_run(run, InputError(f"{prefix}: {hook_problem}"))
    if clamped_name := find_clamped_parameter(run, modules, ids):
        message = f"{_describe_modification(clamped_name)}, so use a clamped copy in forward"
        _refuse_new_run(run, InputError(f"{prefix}: {message}"))


def check_memory_overlap(run: RunConfig, modules: nn.Sequential) -> None:
    """`modules` must have the factory's own memory, since a copy can separate its tensors."""
    if names := find_overlapping_tensors(modules):
        message = (
            f"model.factory = {run.model.factory!r}: {names[0]} and {names[1]} share memory; "
            "assign one nn.Parameter to both modules to tie them, or clone the values"
        )
        _refuse_new_run(run, InputError(message))


def _check_repeated_pass(
    run: RunConfig,
    layout: Layout,
    modules: nn.Sequential,
    weights: Floats,
    tokens: NDArray[np.int32],
) -> None:
    """Raise InputError unless the first pass, which had `weights`, can be repeated."""
    for name, parameter in modules.named_parameters():
        parameter.detach().copy_(torch.tensor(read_tensor(layout, weights, name)))
    subject = f"model.factory = {run.model.factory!r}: a second pass of nn.Sequential(*stages)"
    try:
        with _report_errors(subject, f"; {_REQUIREMENTS}"):
            _compute_plain_gradient(run, modules, tokens)
    except InputError as error:
        _refuse_new_run(run, error)


def _refuse_new_run(run: RunConfig, error: InputError) -> None:
    if run.numerics_version >= 6:
        raise error
    # An earlier release began this run, which must stay open to new members.
    logger.warning("this run trains another model than its factory's: %s", error)


def sample_logits(run: RunConfig, modules: nn.Sequential) -> list[float]:
    """Return some logits of each position of a fixed sequence, at perturbed parameters."""
    generator = torch.Generator().manual_seed(0)
    values = torch.from_numpy(_create_tokens(run, 0)).long()[None, :-1]
    with torch.no_grad(), seed_generators(0), use_call_modes(run):
        for module in modules:
            parameters = {
                name: _perturb_parameter(parameter, generator)
                for name, parameter in module.named_parameters()
            }
            values = torch.func.functional_call(module, parameters, values)
            values = values.float().contiguous() if values.is_floating_point() else values
    logits = values[0, :, :: math.ceil(run.model.vocab_size / _SAMPLED_LOGIT_COUNT)]
    return logits.nan_to_num(0, 0, 0).flatten().tolist()


def _create_tokens(run: RunConfig, seed: int) -> NDArray[np.int32]:
    generator = np.random.default_rng(seed)
    return generator.integers(0, run.model.vocab_size, run.model.context_length + 1, np.int32)


def _perturb_parameter(parameter: Tensor, generator: torch.Generator) -> Tensor:
    """Return `parameter` plus noise whose gain as a linear layer is independent of its width."""
    deviation = _PERTURBATION_GAIN / math.sqrt(math.prod(parameter.shape[1:]) or 1)
    return parameter.float() + deviation * torch.randn(parameter.shape, generator=generator)


def _compare_stages(
    run: RunConfig,
    layout: Layout,
    modules: nn.Sequential,
    weights: Floats,
    tokens: NDArray[np.int32],
    expected_loss: float,
) -> None:
    """Raise InputError unless the stages give `expected_loss` and the gradient in `modules`."""
    prefix = f"model.factory = {run.model.factory!r}"
    loss, gradient = _compute_staged_gradient(run, weights, tokens)
    if not np.isclose(loss, expected_loss, _LOSS_TOLERANCE, equal_nan=True):
        raise InputError(
            f"{prefix}: the loss is {loss:.6g} stage by stage, but {expected_loss:.6g} in "
            f"nn.Sequential(*stages); {_REQUIREMENTS}"
        )
    if differing_name := _find_differing_gradient(run, layout, modules, gradient):
        raise InputError(
            f"{prefix}: the gradient of {differing_name} differs between the stages and "
            f"nn.Sequential(*stages); {_REQUIREMENTS}"
        )


def _find_dtype_problem(modules: nn.Sequential) -> str | None:
    for name, parameter in modules.named_parameters():
        if not parameter.is_floating_point():
            return (
                f"the parameter {name} has dtype {parameter.dtype}; store it as pairs of floats, "
                "and use torch.view_as_complex"
            )
    return None


def _find_gradient_hook(modules: nn.Sequential) -> str | None:
    for name, parameter in modules.named_parameters():
        if parameter._backward_hooks or parameter._post_accumulate_grad_hooks:
            return (
                f"the parameter {name} has a gradient hook, which workers would not call; "
                "in forward, register it on a clone of the parameter, and use that clone"
            )
    return None


def _describe_modification(name: str) -> str:
    return (
        f"a stage modifies the parameter {name}, as nn.Embedding(max_norm=...) does; "
        "only the optimizer can change parameters"
    )


def _describe_state_change(name: str) -> str:
    return (
        f"each call changes a buffer or an attribute of the module {name}, "
        "so every worker would have another value; stages must keep no state between calls"
    )


def _find_stateful_module(modules: nn.Sequential, repeat_call: Callable[[], object]) -> str | None:
    """The first call may have filled caches, or recorded statistics."""

    def describe_states() -> dict[str, object]:
        return {name: _describe_state(module) for name, module in modules.named_modules()}

    expected = describe_states()
    repeat_call()
    return next(
        (name for name, state in describe_states().items() if state != expected.get(name)), None
    )


def _describe_state(module: nn.Module) -> object:
    """Return the numbers and the constant tensors of `module`, without those of its children."""
    values = [*vars(module).values(), *module.buffers(recurse=False)]
    numbers = [repr(value) for value in values if isinstance(value, int | float)]
    tensors = [
        value.clone() for value in values if isinstance(value, Tensor) and not value.requires_grad
    ]
    return numbers, tensors and hash_tensors(tensors)


def _find_alias(modules: nn.Sequential) -> str | None:
    """Find tensors that share memory, by writing each parameter's index into it."""
    parameters, digest = dict(modules.named_parameters()), hash_constants(modules)
    for index, parameter in enumerate(parameters.values()):
        parameter.detach().fill_(index)
    for index, (name, parameter) in enumerate(parameters.items()):
        if (last_index := int(parameter.detach().max())) != index:
            return (
                f"the parameters {name} and {list(parameters)[last_index]} share memory; "
                "assign one nn.Parameter to both modules to tie them, or clone the values"
            )
    if hash_constants(modules) != digest:
        return "a buffer or an attribute shares memory with a parameter; clone it"
    return None


def _compute_plain_gradient(
    run: RunConfig, modules: nn.Sequential, tokens: NDArray[np.int32]
) -> float:
    """Return the mean loss, and leave the gradient in the parameters of `modules`."""
    loss = _compute_plain_loss(run, modules, tokens)
    with use_eager_backend(run):
        torch.autograd.backward(loss * get_loss_scale(run))
    return loss.item() / run.model.context_length


def _compute_plain_loss(
    run: RunConfig, modules: nn.Sequential, tokens: NDArray[np.int32]
) -> Tensor:
    ids = torch.from_numpy(tokens).long()
    values: Tensor = ids[None, :-1].clone()
    with use_call_modes(run):
        for module in modules:
            values = module(values)
            if values.is_floating_point():  # Under autocast too, stages exchange fp32.
                values = values.float().contiguous()
        return sum_token_losses(values[0], ids[1:], run.z_loss)


def _compute_staged_gradient(
    run: RunConfig, weights: Floats, tokens: NDArray[np.int32]
) -> tuple[float, Floats]:
    """Return the mean loss and the flat gradient, from the stages that a worker creates."""
    stages = CustomModel(run).create_stages()
    scratch = np.empty(max(stage.memory.scratch_bytes for stage in stages), np.uint8)
    saved, gradient = np.empty(0, np.uint8), np.zeros_like(weights)
    boundaries = [np.empty(0, np.float32)]
    boundaries += [np.empty(stage.memory.output_size, np.float32) for stage in stages]
    # Workers interleave sequences, which breaks stages that pass values through a shared object.
    other_tokens = _create_tokens(run, 1)
    other_inputs = boundaries[0]

    def get_weights(chunk: Chunk) -> ChunkWeights:
        values = weights[chunk.offset : chunk.offset + chunk.size]
        matrices, vectors = values[: chunk.matrix_size], values[chunk.matrix_size :]
        return ChunkWeights(matrices, vectors, np.empty(0, np.int8))

    def add_gradient(chunk: Chunk, compute_gradient: Callable[[], Floats]) -> None:
        gradient[chunk.offset : chunk.offset + chunk.size] += compute_gradient()

    @contextmanager
    def open_stage(index: int) -> Iterator[OpenStage]:
        subject = f"model.factory = {run.model.factory!r}: stage {index}"
        with _report_errors(subject, f"; {_REQUIREMENTS}"):
            yield stages[index].open(get_weights, scratch, run)

    loss, output_gradient = 0.0, boundaries[-1]
    for index in range(len(stages)):
        with open_stage(index) as stage:
            loss += stage.forward(tokens, boundaries[index], boundaries[index + 1], saved)
            other_outputs = np.empty_like(boundaries[index + 1])
            stage.forward(other_tokens, other_inputs, other_outputs, saved)
            other_inputs = other_outputs
    for index in reversed(range(len(stages))):
        inputs, input_gradient = boundaries[index], np.empty_like(boundaries[index])
        with open_stage(index) as stage:
            stage.backward(tokens, inputs, saved, output_gradient, input_gradient, add_gradient)
        output_gradient = input_gradient
    return loss / run.model.context_length, gradient


def _find_differing_gradient(
    run: RunConfig, layout: Layout, modules: nn.Sequential, gradient: Floats
) -> str | None:
    tolerance = _GRADIENT_TOLERANCES[run.precision]
    # A gradient that is zero in exact arithmetic, such as a key bias's, is all rounding error.
    min_norm = tolerance * float(np.linalg.norm(gradient))
    for name, parameter in modules.named_parameters():
        actual = read_tensor(layout, gradient, name)
        expected = 0 * actual if parameter.grad is None else parameter.grad.to_dense().numpy()
        norm = float(np.linalg.norm(expected))
        error = float(np.linalg.norm(actual - expected))
        if np.isfinite(norm) and not error <= tolerance * max(norm, min_norm):
            return name
    return None


@contextmanager
def _report_errors(subject: str, hint: str = "") -> Iterator[None]:
    try:
        yield
    except Exception as error:
        raise InputError(f"{subject} raised {error!r}{hint}") from error
