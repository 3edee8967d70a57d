"""What the native stages share: workspace, access to weights, norms, and gradient chunks."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property, partial
from typing import TypeAlias

import numpy as np

from burstmesh.config.run import RunConfig
from burstmesh.kernels.selected import kernels
from burstmesh.model.layout import BLOCK_SIZE, Chunk, Layout, Segment
from burstmesh.model.native.workspace import (
    Allocator,
    Matrix,
    OperandCache,
    ReusedOperand,
    multiply,
)
from burstmesh.model.stage import EmitGradient, Floats, GetWeights, Memory
from burstmesh.model.tensors import view_segment
from burstmesh.model.weights import MATRIX_DTYPES

FillGradient: TypeAlias = Callable[[Segment, Floats], object]
"""Writes a segment's gradient to an array of the shape (rows, columns)."""


@dataclass(frozen=True)
class ModelContext:
    """The constants of one engine, or of one open stage."""

    run: RunConfig
    """In an open stage: the settings of its step."""
    layout: Layout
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
        self.quantize = context.run.precision == "int8"
        """Whether products with weight matrices, and their gradients, have integer operands."""
        self.shape = (self.model.context_length, self.model.width)
        self._get_weights = get_weights
        self.fills: dict[str, FillGradient] = {}
        """For each matrix, how the current backward pass computes its gradient."""
        self.temporary = scratch.take(np.float32, self.get_temporary_size())
        """Holds a chunk's gradient while it is emitted, and is free at other times."""
        last_chunk = self.chunks[-1]  # It holds all of the stage's vectors.
        self._vector_gradients = scratch.take(np.float32, last_chunk.size - last_chunk.matrix_size)
        self.workspace: Memory = scratch.take(np.uint8, self.get_workspace_bytes())
        product = partial(multiply, workspace=self.workspace, quantize=self.quantize)
        has_7_bits = context.run.numerics_version >= 7
        self.multiply_backward = partial(product, has_7_bits=has_7_bits)
        # In the forward pass, 7 bits double the error of a pretrained model's gradient.
        has_7_bits &= not self.model.init_from
        self.multiply_forward = partial(product, transpose_b=True, has_7_bits=has_7_bits)
        self.cache = OperandCache(scratch.take(np.uint8, self.get_cache_bytes()))
        self.take_scratch(scratch)

    def get_temporary_size(self) -> int:
        return max(chunk.size for chunk in self.chunks)

    def get_workspace_bytes(self) -> int:
        """Return the size of the kernels' workspace."""
        return 0

    def get_cache_bytes(self) -> int:
        """Return the size of the largest packed operand that several products use."""
        return 0

    def take_scratch(self, scratch: Allocator) -> None:
        pass

    def take_saved(self, saved: Allocator) -> object:
        """Return the arrays that forward keeps for backward."""
        return None

    @cached_property
    def weights(self) -> dict[str, list[Matrix]]:
        """Each tensor's segments, in row order."""
        weights: dict[str, list[Matrix]] = {}
        for chunk in self.chunks:
            chunk_weights = self._get_weights(chunk)
            for segment in chunk.segments:
                values = chunk_weights.get_segment(segment)
                weights.setdefault(segment.tensor.name, []).append(values)
        return weights

    @cached_property
    def vector_gradients(self) -> dict[str, Floats]:
        """The arrays that hold the vectors' gradients until their chunk is emitted."""
        chunk = self.chunks[-1]
        self._vector_gradients.fill(0)
        return {
            segment.tensor.name: self._vector_gradients[segment.offset - chunk.matrix_size :][
                : segment.size
            ]
            for segment in chunk.segments
            if not segment.tensor.is_matrix
        }

    def get_bias(self, layer: str) -> Floats | None:
        segments = self.weights.get(f"{layer}.bias")
        return segments[0] if segments else None

    def normalize(self, norm: str, inputs: Matrix, outputs: Matrix) -> None:
        weight, bias = self.weights[f"{norm}.weight"][0], self.get_bias(norm)
        kernels.normalize(outputs, inputs, weight, bias, self.model.norm_eps)

    def normalize_backward(
        self, norm: str, inputs: Matrix, gradient: Matrix, addend: Floats | None, result: Matrix
    ) -> None:
        """Set `result` to `addend` plus the gradient of `inputs`, given that of the outputs."""
        kernels.normalize_backward(
            result,
            inputs,
            gradient,
            addend,
            self.weights[f"{norm}.weight"][0],
            self.vector_gradients[f"{norm}.weight"],
            self.vector_gradients.get(f"{norm}.bias"),
            self.model.norm_eps,
        )

    def create_matrix_fill(
        self, inputs: ReusedOperand, gradient: Matrix, first_row: int
    ) -> FillGradient:
        """Column 0 of `gradient`, that of the layer's outputs, belongs to `first_row`."""
        multiply_backward = self.multiply_backward  # A reference to `self` would be a cycle.

        def fill_gradient(segment: Segment, output: Floats) -> None:
            columns = gradient[:, segment.first_row - first_row :][:, : segment.row_count]
            multiply_backward(output, columns, inputs, transpose_a=True)

        return fill_gradient

    def emit_chunk(self, chunk: Chunk, emit_gradient: EmitGradient) -> None:
        emit_gradient(chunk, partial(self._compute_gradient, chunk))

    def _compute_gradient(self, chunk: Chunk) -> Floats:
        """Compute one chunk's gradient in a reused buffer, which is still in cache when emitted."""
        gradient = self.temporary[: chunk.size]
        for segment in chunk.segments:
            if not segment.tensor.is_matrix:
                gradient[chunk.matrix_size :] = self._vector_gradients
                break
            self.fills[segment.tensor.name](segment, view_segment(gradient, segment))
            if (end := segment.offset + segment.size) % BLOCK_SIZE:
                gradient[end : end + -end % BLOCK_SIZE] = 0
        return gradient
