"""The matrices that Muon updates, and their positions in the chunks."""

from dataclasses import dataclass
from itertools import accumulate, pairwise
from typing import NamedTuple

from burstmesh.config.run import ModelConfig, RunConfig
from burstmesh.model.layout import Chunk, Layout, TensorSpec


class Piece(NamedTuple):
    """The values that a flattened matrix and a chunk have in common."""

    chunk: Chunk
    chunk_span: slice
    matrix_span: slice


@dataclass(frozen=True, eq=False)
class MuonMatrix:
    shape: tuple[int, int]
    pieces: tuple[Piece, ...]
    """At most one for each chunk."""


def list_muon_sizes(run: RunConfig, layout: Layout) -> list[int]:
    """Return how many values at the start of each chunk Muon updates.

    These are the matrices that neither the first nor the last stage uses.
    """
    if run.optimizer.name != "muon":
        return [0] * len(layout.chunks)
    outer_indices = {chunk.index for stage in (0, -1) for chunk in layout.stage_chunks[stage]}
    return [chunk.matrix_size * (chunk.index not in outer_indices) for chunk in layout.chunks]


def list_muon_matrices(run: RunConfig, layout: Layout) -> list[MuonMatrix]:
    sizes, matrices = list_muon_sizes(run, layout), []
    for name, tensor in layout.tensors.items():
        if tensor.is_matrix and any(sizes[s.chunk_index] for s in layout.tensor_segments[name]):
            boundaries = accumulate(_list_row_counts(run.model, tensor), initial=0)
            matrices += [_locate_rows(layout, tensor, *rows) for rows in pairwise(boundaries)]
    return matrices


def _list_row_counts(model: ModelConfig, tensor: TensorSpec) -> list[int]:
    """Separate the projections that a built-in family fuses."""
    if model.family != "custom" and tensor.name.endswith(".qkv.weight"):
        return [model.attention_width, model.kv_width, model.kv_width]
    if model.family == "llama" and tensor.name.endswith(".ffn_up.weight"):
        return [model.ffn_width] * 2
    return [tensor.row_count]


def _locate_rows(layout: Layout, tensor: TensorSpec, first_row: int, end_row: int) -> MuonMatrix:
    columns = tensor.column_count
    pieces: dict[int, Piece] = {}
    for segment in layout.tensor_segments[tensor.name]:
        row = max(first_row, segment.first_row)
        if (size := (min(end_row, segment.first_row + segment.row_count) - row) * columns) > 0:
            chunk_start = segment.offset + (row - segment.first_row) * columns
            matrix_start = (row - first_row) * columns
            stops = chunk_start + size, matrix_start + size
            # A tensor's last rows can follow a segment of whole blocks in the same chunk.
            if previous := pieces.get(segment.chunk_index):
                chunk_start, matrix_start = previous.chunk_span.start, previous.matrix_span.start
            spans = map(slice, (chunk_start, matrix_start), stops)
            pieces[segment.chunk_index] = Piece(layout.chunks[segment.chunk_index], *spans)
    return MuonMatrix((end_row - first_row, columns), tuple(pieces.values()))
