"""The division of a model's parameters into chunks.

The parameters form one flat vector. A chunk is a contiguous range of it that holds whole rows of
one or more tensors: matrices first, then vectors. Every segment is padded with zeros to a multiple
of BLOCK_SIZE. The layout is part of the numerics: changing it changes every checksum.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import TypeVar

_ItemT = TypeVar("_ItemT")

BLOCK_SIZE = 64
"""The number of consecutive values that share one fixed-point quantum."""

CHUNK_SIZE = 1 << 19
"""The number of values at which a chunk is closed."""

LOSS_INDEX = 0
"""The gradient chunk whose value 0 is the training loss. Each held-out source has a later one."""


@dataclass(frozen=True)
class TensorSpec:
    """A parameter tensor. Matrices have the shape (out, in); a vector counts as one row."""

    name: str
    shape: tuple[int, ...]

    @cached_property
    def is_matrix(self) -> bool:
        return len(self.shape) >= 2

    @property
    def row_count(self) -> int:
        return self.shape[0] if self.is_matrix else 1

    @cached_property
    def column_count(self) -> int:
        return math.prod(self.shape) // self.row_count


@dataclass(frozen=True)
class Segment:
    """Consecutive rows of one tensor, starting `offset` values into chunk `chunk_index`."""

    tensor: TensorSpec
    first_row: int
    row_count: int
    chunk_index: int
    offset: int

    @cached_property
    def size(self) -> int:
        return self.row_count * self.tensor.column_count


@dataclass(frozen=True)
class Chunk:
    """`size` values at `offset` in the flat vector. The first `matrix_size` belong to matrices."""

    index: int
    offset: int
    size: int
    matrix_size: int
    segments: tuple[Segment, ...]


@dataclass(frozen=True)
class GradientChunk:
    """One stage's gradient for one chunk. `chunk` is None for the loss."""

    index: int
    stage_index: int
    chunk: Chunk | None
    record_index: int
    """The index in stored records and in dither keys, which reverses each stage's chunks."""

    @property
    def size(self) -> int:
        return self.chunk.size if self.chunk else BLOCK_SIZE


class Layout:
    """Chunks in the order of the forward pass, and gradient chunks in that of their emission."""

    def __init__(
        self, stage_tensors: Sequence[Sequence[TensorSpec]], chunk_size: int | None = None
    ) -> None:
        """Lay out the tensors of each stage. A tensor that several stages list is tied."""
        users: dict[TensorSpec, tuple[int, ...]] = {}
        for stage_index, tensors in enumerate(stage_tensors):
            for tensor in tensors:
                users[tensor] = (*users.get(tensor, ()), stage_index)
        groups: dict[tuple[int, ...], list[TensorSpec]] = {}
        for tensor, stage_indices in users.items():
            groups.setdefault(stage_indices, []).append(tensor)

        self.tensors = {tensor.name: tensor for tensor in users}
        self.chunks: list[Chunk] = []
        self.stage_chunks: list[list[Chunk]] = [[] for _ in stage_tensors]
        self.size = 0
        for stage_indices, group in groups.items():
            for row_ranges in _group_row_ranges(group, chunk_size or CHUNK_SIZE):
                chunk = self._append_chunk(row_ranges)
                for stage_index in stage_indices:
                    self.stage_chunks[stage_index].append(chunk)

        self.gradient_chunks = [GradientChunk(LOSS_INDEX, self.stage_count - 1, None, LOSS_INDEX)]
        self.chunk_gradient_indices: list[list[int]] = [[] for _ in self.chunks]
        self._gradient_indices: dict[tuple[int, int], int] = {}
        for stage_index in reversed(range(self.stage_count)):
            chunks = list(
                enumerate(self.stage_chunks[stage_index][::-1], len(self.gradient_chunks))
            )
            # The executor enforces this order for any engine. It costs the native one no buffering.
            if 0 < stage_index < self.stage_count - 1:
                chunks = chunks[1:] + chunks[:1]  # The chunk with the vectors finishes last.
            elif stage_index:
                chunks.reverse()
            for record_index, chunk in chunks:
                index = len(self.gradient_chunks)
                self.gradient_chunks.append(GradientChunk(index, stage_index, chunk, record_index))
                self.chunk_gradient_indices[chunk.index].append(index)
                self._gradient_indices[stage_index, chunk.index] = index

    @property
    def stage_count(self) -> int:
        return len(self.stage_chunks)

    @cached_property
    def tensor_segments(self) -> dict[str, list[Segment]]:
        """Each tensor's segments, in row order."""
        segments: dict[str, list[Segment]] = {name: [] for name in self.tensors}
        for chunk in self.chunks:
            for segment in chunk.segments:
                segments[segment.tensor.name].append(segment)
        return segments

    def get_gradient_index(self, stage_index: int, chunk_index: int) -> int:
        return self._gradient_indices[stage_index, chunk_index]

    def convert_to_record_order(self, items: Sequence[_ItemT]) -> tuple[_ItemT, ...]:
        """`items` has one element for each gradient index."""
        chunks = sorted(self.gradient_chunks, key=lambda chunk: chunk.record_index)
        return tuple(items[chunk.index] for chunk in chunks)

    def convert_from_record_order(self, items: Sequence[_ItemT]) -> tuple[_ItemT, ...]:
        return tuple(items[chunk.record_index] for chunk in self.gradient_chunks)

    def _append_chunk(self, row_ranges: list[tuple[TensorSpec, int, int]]) -> Chunk:
        segments = []
        size = matrix_size = 0
        for tensor, first_row, row_count in row_ranges:
            segments.append(Segment(tensor, first_row, row_count, len(self.chunks), size))
            size += -(-segments[-1].size // BLOCK_SIZE) * BLOCK_SIZE
            if tensor.is_matrix:
                matrix_size = size
        chunk = Chunk(len(self.chunks), self.size, size, matrix_size, tuple(segments))
        self.chunks.append(chunk)
        self.size += size
        return chunk


def _group_row_ranges(
    tensors: list[TensorSpec], chunk_size: int
) -> Iterator[list[tuple[TensorSpec, int, int]]]:
    """Yield the (tensor, first_row, row_count) ranges of each chunk. Vectors join the last one."""
    row_ranges: list[tuple[TensorSpec, int, int]] = []
    size = 0
    for tensor in sorted(tensors, key=lambda tensor: not tensor.is_matrix):
        row_limit = max(1, chunk_size // tensor.column_count)
        if row_limit > BLOCK_SIZE:
            row_limit -= row_limit % BLOCK_SIZE
        for first_row in range(0, tensor.row_count, row_limit):
            row_count = min(row_limit, tensor.row_count - first_row)
            value_count = row_count * tensor.column_count
            if row_ranges and tensor.is_matrix and size + value_count > chunk_size:
                yield row_ranges
                row_ranges, size = [], 0
            row_ranges.append((tensor, first_row, row_count))
            size += value_count
    yield row_ranges
