"""The last stage: the final norm, the logits and the cross-entropy, a matrix chunk at a time.

Forward keeps each slice's exponentiated logits, so backward needs only to scale them. Slices beyond
a fixed budget share one array, and backward computes them again with the same bits.

In int8, a target's entry of the logits' gradient would set the scale of its 512 neighbors, and most
of them would round to zero, which is a bias. So those entries bypass the int8 products.
"""

from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from burstmesh.data.shard_rows import decode_row
from burstmesh.kernels.selected import kernels
from burstmesh.model.layout import Chunk, Segment
from burstmesh.model.native.stage import FillGradient, StageBase
from burstmesh.model.native.workspace import (
    Allocator,
    Matrix,
    ReusedOperand,
    get_cache_bytes,
    get_product_bytes,
)
from burstmesh.model.stage import EmitGradient, Floats, Memory, get_loss_scale

MAX_KEPT_BYTES = 100 << 20
"""Enough for all slices of GPT-2's vocabulary at context 1,024 in mixed precision."""


class _Slice(NamedTuple):
    chunk: Chunk
    segment_indices: slice
    first_row: int
    row_count: int


class _TargetEntries(NamedTuple):
    """The entries of one slice of the logits' gradient that belong to a token's target."""

    positions: NDArray[np.int32]
    rows: NDArray[np.int32]
    """Counted from the slice's first row."""
    values: Matrix


class _Activations(NamedTuple):
    normalized: Matrix
    summaries: Floats
    normalizers: Floats
    powers: list[Matrix]
    """One array for each of the first slices."""


class Head(StageBase):
    def get_workspace_bytes(self) -> int:
        return get_product_bytes(self.model.width, self.model.context_length // 2)

    def get_cache_bytes(self) -> int:
        return max(get_cache_bytes(*self.shape), get_cache_bytes(*self.shape[::-1]))

    def get_temporary_size(self) -> int:
        row_count = max(part.row_count for part in self._slices)
        return max(super().get_temporary_size(), self.model.context_length * row_count)

    @cached_property
    def _slices(self) -> list[_Slice]:
        slices, end = [], 0
        for chunk in self.chunks:
            if segments := [segment for segment in chunk.segments if segment.tensor.is_matrix]:
                indices = slice(end, end := end + len(segments))
                row_count = sum(segment.row_count for segment in segments)
                slices.append(_Slice(chunk, indices, segments[0].first_row, row_count))
        return slices

    def take_scratch(self, scratch: Allocator) -> None:
        self._matrix_name = self.chunks[0].segments[0].tensor.name
        length = self.model.context_length
        kept_rows = MAX_KEPT_BYTES // (length * self.dtype.itemsize)
        self._kept_count = sum(p.first_row + p.row_count <= kept_rows for p in self._slices)
        row_count = max((part.row_count for part in self._slices[self._kept_count :]), default=0)
        self._shared_powers = scratch.take(self.dtype, length, row_count)

    def take_saved(self, saved: Allocator) -> _Activations:
        length = self.model.context_length
        return _Activations(
            normalized=saved.take(self.dtype, *self.shape),
            summaries=saved.take(np.float32, len(self._slices), length, 3),
            normalizers=saved.take(np.float32, length),
            powers=[
                saved.take(self.dtype, length, part.row_count)
                for part in self._slices[: self._kept_count]
            ],
        )

    def forward(
        self, tokens: NDArray[np.int32], inputs: Floats, outputs: Floats, saved: Memory
    ) -> float:
        kept = self.take_saved(Allocator(saved))
        self.normalize("final_norm", inputs.reshape(self.shape), kept.normalized)
        normalized = ReusedOperand(kept.normalized, self.cache)
        row = decode_row(tokens, self.model.context_length)
        for index in range(len(self._slices)):
            self._compute_powers(index, row.targets, kept, normalized)
        return kernels.sum_token_losses(kept.normalizers, kept.summaries, row.loss_mask[1:])

    def backward(
        self,
        tokens: NDArray[np.int32],
        inputs: Floats,
        saved: Memory,
        output_gradient: Floats,
        input_gradient: Floats,
        emit_gradient: EmitGradient,
    ) -> None:
        kept = self.take_saved(Allocator(saved))
        total = input_gradient.reshape(self.shape)  # The gradient of the norm's outputs, at first.
        normalized = ReusedOperand(kept.normalized, self.cache)
        row = decode_row(tokens, self.model.context_length)
        loss_scale = get_loss_scale(self.context.run) * row.loss_weight
        for index, part in enumerate(self._slices):
            if index < len(kept.powers):
                gradient = kept.powers[index]
            else:
                gradient = self._compute_powers(index, row.targets, kept, kept.normalized)
            targets = row.targets - part.first_row
            kernels.differentiate_logits(
                gradient,
                kept.summaries[index],
                targets,
                kept.normalizers,
                loss_scale,
                row.loss_mask[1:],
                self.context.run.z_loss,
            )
            entries = _extract_target_entries(gradient, targets) if self.quantize else None
            weight = self.weights[self._matrix_name][part.segment_indices]
            self.multiply_backward(total, gradient, weight, addend=total if index else None)
            fill = self.create_matrix_fill(normalized, gradient, part.first_row)
            if entries:
                kernels.add_rows(total, entries.positions, weight, entries.rows, entries.values)
                fill = _extend_fill(fill, entries, kept.normalized, part.first_row)
            self.fills[self._matrix_name] = fill
            if part.chunk is not self.chunks[-1]:
                self.emit_chunk(part.chunk, emit_gradient)
        # The last chunk holds the norm, and also the last slice unless the matrix is tied.
        self.normalize_backward("final_norm", inputs.reshape(self.shape), total, None, total)
        self.emit_chunk(self.chunks[-1], emit_gradient)

    def _compute_powers(
        self,
        index: int,
        targets: NDArray[np.int32],
        kept: _Activations,
        normalized: Matrix | ReusedOperand,
    ) -> Matrix:
        part = self._slices[index]
        length = self.model.context_length
        logits = self.temporary[: length * part.row_count].reshape(length, -1)
        is_kept = index < len(kept.powers)
        powers = kept.powers[index] if is_kept else self._shared_powers[:, : part.row_count]
        weight = self.weights[self._matrix_name][part.segment_indices]
        self.multiply_forward(logits, normalized, weight)
        kernels.exponentiate_logits(powers, logits, kept.summaries[index], targets - part.first_row)
        return powers


def _extract_target_entries(gradient: Matrix, targets: NDArray[np.int32]) -> _TargetEntries:
    """Return the targets' entries of one slice of the logits' `gradient`, and set them to zero."""
    positions = np.flatnonzero((targets >= 0) & (targets < gradient.shape[1])).astype(np.int32)
    rows = targets[positions]
    entries = _TargetEntries(positions, rows, gradient[positions, rows])
    gradient[positions, rows] = 0
    return entries


def _extend_fill(
    fill: FillGradient, entries: _TargetEntries, inputs: Matrix, first_row: int
) -> FillGradient:
    """Return `fill`, followed by the addition of the terms of `entries`."""

    def fill_gradient(segment: Segment, output: Floats) -> None:
        fill(segment, output)
        rows = entries.rows + (first_row - segment.first_row)
        kernels.add_rows(output, rows, inputs, entries.positions, entries.values)

    return fill_gradient
