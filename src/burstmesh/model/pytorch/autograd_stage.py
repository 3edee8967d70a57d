"""A stage given as a differentiable PyTorch function."""

import functools
import warnings
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from typing import Any, TypeAlias

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from burstmesh.config.run import Precision, RunConfig
from burstmesh.data.shard_rows import ShardRow, decode_row
from burstmesh.model.factory_import import has_legacy_stages
from burstmesh.model.layout import Chunk, Layout, Segment, TensorSpec
from burstmesh.model.stage import (
    EmitGradient,
    Floats,
    GetWeights,
    Memory,
    StageMemory,
    get_loss_scale,
)
from burstmesh.model.tensors import view_segment

StageFunction: TypeAlias = Callable[[Mapping[str, Tensor], Tensor, Tensor], Tensor]
"""Maps (parameters, tokens, flat inputs) to the outputs, or to the last stage's summed loss."""

_RECOMPILE_LIMIT_FACTOR = 8
"""With `fullgraph=True`, PyTorch raises at its limit, and the checks' modes multiply variants."""

# Weight buffers are immutable, and no stage writes to them.
warnings.filterwarnings("ignore", "The given NumPy array is not writable", module="burstmesh")


def decode_tokens(tokens: Tensor, context_length: int) -> ShardRow:
    """Decode the `tokens` of a StageFunction, which are a shard's row."""
    return decode_row(tokens.numpy().astype(np.int32), context_length)


def limit_threads() -> None:
    """Restrict PyTorch to the calling thread. OpenMP and MKL keep this setting per thread."""
    if torch.get_num_threads() != 1:
        torch.set_num_threads(1)


def reset_kernel_settings(run: RunConfig) -> None:
    """Select one thread and true fp32. Call it before each piece of a custom model's code.

    That code may change these global settings, and processes run its pieces in different orders.
    """
    if has_legacy_stages(run):
        return
    limit_threads()
    torch.set_float32_matmul_precision("highest")
    for name in ("conv", "rnn"):  # PyTorch has these settings from version 2.9.
        if settings := getattr(torch.backends.mkldnn, name, None):
            settings.fp32_precision = "ieee"


@functools.cache  # The override lasts as long as the result is referenced.
def _override_lstm_autocast() -> torch.library.Library:
    """Keep oneDNN's LSTM in fp32 on a CPU without its bf16 kernel, where autocast would raise."""
    library = torch.library.Library("aten", "IMPL")  # type: ignore[no-untyped-call]
    if not torch.ops.mkldnn._is_mkldnn_bf16_supported():
        with warnings.catch_warnings(action="ignore"):  # It reports the override.
            kernel = torch.library.fallthrough_kernel
            library.impl("mkldnn_rnn_layer", kernel, "AutocastCPU")  # type: ignore[no-untyped-call]
    return library


def create_autocast(precision: Precision) -> torch.autocast:
    return torch.autocast("cpu", torch.bfloat16, precision == "mixed", cache_enabled=False)


@contextmanager
def use_eager_backend(run: RunConfig) -> Iterator[None]:
    """Make `torch.compile` use the uncompiled kernels. Enclose backward passes in it too.

    The stance "force_eager" would lose gradients: `torch.cond` must trace its branches' closures.
    """
    with ExitStack() as stack:
        if run.model.factory and not has_legacy_stages(run):
            stack.enter_context(torch.compiler.set_stance(force_backend="eager"))
            limit = _RECOMPILE_LIMIT_FACTOR * torch._dynamo.config.cache_size_limit
            stack.enter_context(torch._dynamo.config.patch(cache_size_limit=limit))
        yield


@contextmanager
def use_call_modes(run: RunConfig, precision: Precision | None = None) -> Iterator[None]:
    """Enclose every call of a stage. `precision` replaces that of `run`.

    TorchScript's optimizer and `torch.compile` would make the bits depend on earlier calls.
    """
    reset_kernel_settings(run)
    _override_lstm_autocast()
    optimization = torch.jit.optimized_execution(has_legacy_stages(run))  # type: ignore[attr-defined]
    with use_eager_backend(run), create_autocast(precision or run.precision), optimization:
        yield


@contextmanager
def use_default_modes() -> Iterator[None]:
    """Enable autograd as in a new process, whatever the caller of the Python API has set."""
    with torch.inference_mode(False), torch.enable_grad():
        yield


def compute_gradients(
    outputs: Tensor, inputs: list[Tensor], output_gradient: Tensor
) -> tuple[Tensor, ...]:
    if not outputs.requires_grad:  # Such as the output of a fixed embedding table.
        return tuple(map(torch.zeros_like, inputs))
    # Passing `grad_outputs` instead of a scalar makes PyTorch import SymPy, which takes 35 MB.
    product = torch.dot(outputs.view(-1), output_gradient.view(-1))
    gradients = torch.autograd.grad(product, inputs, materialize_grads=True)
    return tuple(gradient.to_dense() for gradient in gradients)


def load_segment(get_weights: GetWeights, layout: Layout, segment: Segment) -> Tensor:
    """Return a bf16 or fp32 view of `segment`, waiting for its chunk if necessary."""
    values: NDArray[Any] = get_weights(layout.chunks[segment.chunk_index]).get_segment(segment)
    tensor = torch.from_numpy(values)
    return tensor.view(torch.bfloat16) if values.itemsize == 2 else tensor


def emit_chunk(
    chunk: Chunk,
    buffer: Floats,
    fill_segment: Callable[[Segment, Tensor], object],
    emit_gradient: EmitGradient,
) -> None:
    """Emit `chunk` from `buffer`, after `fill_segment` has written each zeroed segment."""
    gradient = buffer[: chunk.size]
    gradient.fill(0)
    for segment in chunk.segments:
        fill_segment(segment, torch.from_numpy(view_segment(gradient, segment)))
    emit_gradient(chunk, lambda: gradient)


class AutogradStage:
    """Saves no inner activations: `backward` evaluates `function` again under autograd.

    A retained graph would reference the weights and allocate outside the caller's arena.
    """

    def __init__(
        self,
        run: RunConfig,
        layout: Layout,
        stage_index: int,
        function: StageFunction,
        output_size: int,
        unplanned_bytes: int,
    ) -> None:
        self.run = run
        self.layout = layout
        self.function = function
        self.chunks = layout.stage_chunks[stage_index]
        self.tensor_offsets: dict[TensorSpec, int] = {}
        self.gradient_offset = 0
        for tensor in dict.fromkeys(s.tensor for chunk in self.chunks for s in chunk.segments):
            self.tensor_offsets[tensor] = self.gradient_offset
            self.gradient_offset += -(-tensor.row_count * tensor.column_count // 16) * 16
        scratch_size = self.gradient_offset + max((chunk.size for chunk in self.chunks), default=0)
        self.memory = StageMemory(output_size, 0, 4 * scratch_size, unplanned_bytes)

    def open(
        self, get_weights: GetWeights, scratch: Memory, settings: RunConfig
    ) -> "_OpenAutogradStage":
        limit_threads()
        workspace = scratch.view(np.float32)
        parameters = {}
        for tensor, offset in self.tensor_offsets.items():
            size = tensor.row_count * tensor.column_count
            rows = torch.from_numpy(workspace[offset : offset + size]).view(tensor.row_count, -1)
            for segment in self.layout.tensor_segments[tensor.name]:
                values = load_segment(get_weights, self.layout, segment)
                rows.narrow(0, segment.first_row, segment.row_count).copy_(values)
            parameters[tensor.name] = rows.view(tensor.shape).requires_grad_()
        gradient_buffer = workspace[self.gradient_offset :]
        return _OpenAutogradStage(self, parameters, gradient_buffer, get_loss_scale(settings))


@dataclass
class _OpenAutogradStage:
    stage: AutogradStage
    parameters: dict[str, Tensor]
    gradient_buffer: Floats
    loss_scale: float

    def forward(
        self, tokens: NDArray[np.int32], inputs: Floats, outputs: Floats, saved: Memory
    ) -> float:
        with torch.no_grad():
            result = self._evaluate_function(tokens, torch.from_numpy(inputs))
        if not outputs.size:
            return result.item()
        torch.from_numpy(outputs).copy_(result)
        return 0.0

    def backward(
        self,
        tokens: NDArray[np.int32],
        inputs: Floats,
        saved: Memory,
        output_gradient: Floats,
        input_gradient: Floats,
        emit_gradient: EmitGradient,
    ) -> None:
        input_tensor = torch.from_numpy(inputs).requires_grad_()
        if not output_gradient.size:
            loss_weight = decode_row(tokens, self.stage.run.model.context_length).loss_weight
            output_gradient = np.array([self.loss_scale * loss_weight], np.float32)
        with use_eager_backend(self.stage.run):
            input_result, *results = compute_gradients(
                self._evaluate_function(tokens, input_tensor),
                [input_tensor, *self.parameters.values()],
                torch.from_numpy(output_gradient),
            )
        torch.from_numpy(input_gradient).copy_(input_result)
        gradients = dict(zip(self.parameters, results, strict=True))

        def fill_segment(segment: Segment, target: Tensor) -> None:
            rows = gradients[segment.tensor.name].reshape(segment.tensor.row_count, -1)
            target.copy_(rows.narrow(0, segment.first_row, segment.row_count))

        for chunk in reversed(self.stage.chunks):
            emit_chunk(chunk, self.gradient_buffer, fill_segment, emit_gradient)

    def _evaluate_function(self, tokens: NDArray[np.int32], inputs: Tensor) -> Tensor:
        with use_call_modes(self.stage.run):
            result = self.stage.function(self.parameters, torch.from_numpy(tokens).long(), inputs)
        return result.float().reshape(-1)
