"""Conversion between named tensors and the flat parameter vector."""

import numpy as np

from burstmesh.model.layout import Layout, Segment
from burstmesh.model.stage import Floats


def view_segment(chunk_values: Floats, segment: Segment) -> Floats:
    """Return the (rows, columns) view of `segment` in its chunk's flat values."""
    values = chunk_values[segment.offset : segment.offset + segment.size]
    return values.reshape(segment.row_count, -1)


def read_tensor(layout: Layout, weights: Floats, name: str) -> Floats:
    """Return a copy of the tensor `name` from the flat vector `weights`."""
    rows = [
        view_segment(weights[layout.chunks[segment.chunk_index].offset :], segment)
        for segment in layout.tensor_segments[name]
    ]
    return np.concatenate(rows).reshape(layout.tensors[name].shape)


def write_tensor(layout: Layout, weights: Floats, name: str, values: Floats) -> None:
    """Copy `values` into the tensor `name` of the flat vector `weights`."""
    rows = values.reshape(layout.tensors[name].row_count, -1)
    for segment in layout.tensor_segments[name]:
        target = view_segment(weights[layout.chunks[segment.chunk_index].offset :], segment)
        target[:] = rows[segment.first_row : segment.first_row + segment.row_count]
