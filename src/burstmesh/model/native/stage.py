"""What the native stages share: workspace, access to weights, norms, and gradient chunks."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeAlias

import numpy as np

from burstmesh.config.run import RunConfig
from burstmesh.kernels.selected import kernels
from burstmesh.model.layout import BLOCK_SIZE, Chunk, Layout, Segment
from burstmesh.model.native.workspace import Allocator, Matrix, multiply
from burstmesh.model.stage import EmitGradient, Floats, GetWeights, Memory
from burstmesh.model.weights import MATRIX_DTYPES

FillGradient: TypeAlias = Callable[[Segment, Floats], object]
"""Writes a segment's gradient to an array of the shape (rows, columns)."""


@dataclass(frozen=True)
class ModelContext:
    """The constants of one engine."""

    run: RunConfig
    layout: Layout
    loss_scale: float
    rotations: tuple[Floats, Floats] | None
    """The cosines and sines of the rotary embedding, if the family has one."""


class StageBase:
    """An open stage. Subclasses take their own scratch arrays in `take_scratch`."""

    def __init__(
        self, context: ModelContext, index: int, get_weights: GetWeights, scratch: Allocator
    ) -> None:
        self.context = context
        self.model = context.run.model
        self.layout = context.layout
        self.index = index
        self.chunks = self.layout.stage_chunks[index]
        self.dtype = MATRIX_DTYPES[context.run.precision]
        """The type of the inputs of matrix products."""
        self.shape = (self.model.context_length, self.model.width)
        self.get_weights = get_weights
        self.fills: dict[str, FillGradient] = {}
        """For each tensor, how the current backward pass computes its gradient."""
        self._gradient = scratch.take(np.float32, max(chunk.size for chunk in self.chunks))
        self._norm_gradients = scratch.take(np.float32, 2, 2, self.model.width)
        self.workspace: Memory = scratch.take(np.uint8, self.get_workspace_bytes())
        self.take_scratch(scratch)

    def get_workspace_bytes(self) -> int:
        """Return the size of the kernels' workspace."""
        return 0

    def take_scratch(self, scratch: Allocator) -> None:
        pass

    def take_saved(self, saved: Allocator) -> object:
        """Return the arrays that forward keeps for backward."""
        return None

    def get_segment(self, segment: Segment) -> Matrix:
        return self.get_weights(self.layout.chunks[segment.chunk_index]).get_segment(segment)

    def get_matrix(self, name: str) -> list[Matrix]:
        return [self.get_segment(segment) for segment in self.layout.tensor_segments[name]]

    def get_weight(self, norm: str) -> Floats:
        return self.get_matrix(f"{norm}.weight")[0]

    def get_bias(self, layer: str) -> Floats | None:
        name = f"{layer}.bias"
        return self.get_matrix(name)[0] if name in self.layout.tensors else None

    def normalize(self, norm: str, inputs: Floats, outputs: Matrix) -> None:
        weight, bias = self.get_weight(norm), self.get_bias(norm)
        kernels.normalize(outputs, inputs, weight, bias, self.model.norm_eps)

    def normalize_backward(
        self, norm: str, inputs: Floats, gradient: Floats, addend: Floats | None, result: Floats
    ) -> None:
        """Set `result` to `addend` plus the gradient of `inputs`, given that of the outputs."""
        weight_gradient, bias_gradient = self._norm_gradients[int(norm.endswith("ffn_norm"))]
        kernels.normalize_backward(
            result,
            inputs,
            gradient,
            addend,
            self.get_weight(norm),
            weight_gradient,
            None if self.get_bias(norm) is None else bias_gradient,
            self.model.norm_eps,
        )
        self.fills[f"{norm}.weight"] = lambda _, output: np.copyto(output, weight_gradient)
        self.fills[f"{norm}.bias"] = lambda _, output: np.copyto(output, bias_gradient)

    def create_matrix_fill(self, inputs: Matrix, gradient: Matrix, first_row: int) -> FillGradient:
        """Column 0 of `gradient`, that of the layer's outputs, belongs to `first_row`."""
        workspace = self.workspace

        def fill_gradient(segment: Segment, output: Floats) -> None:
            columns = gradient[:, segment.first_row - first_row :][:, : segment.row_count]
            multiply(output, columns, inputs, workspace, transpose_a=True)

        return fill_gradient

    def emit_chunk(self, chunk: Chunk, emit_gradient: EmitGradient) -> None:
        """Compute one chunk's gradient in a reused buffer, which is still in cache when emitted."""
        for segment in chunk.segments:
            end = segment.offset + segment.size
            output = self._gradient[segment.offset : end].reshape(segment.row_count, -1)
            self.fills[segment.tensor.name](segment, output)
            self._gradient[end : end + -end % BLOCK_SIZE] = 0
        emit_gradient(chunk, self._gradient[: chunk.size])
