"""A weight buffer: the bytes of one chunk as workers receive them.

It holds the chunk's matrix values (bf16 under mixed precision, otherwise fp32), its vector values
(fp32), and one int8 quantum exponent for each block, in that order and little-endian.
"""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from burstmesh.config.run import Precision
from burstmesh.model.layout import BLOCK_SIZE, Chunk, Layout, Segment
from burstmesh.runtime import Buffer

MATRIX_DTYPES: dict[Precision, np.dtype[Any]] = {
    "mixed": np.dtype("<u2"),
    "int8": np.dtype("<u2"),
    "full": np.dtype("<f4"),
}
"""NumPy has no bf16, so those values are held as their 16 bits."""


@dataclass(frozen=True)
class ChunkWeights:
    """Views into one weight buffer."""

    matrices: NDArray[Any]
    vectors: NDArray[np.float32]
    exponents: NDArray[np.int8]

    def get_segment(self, segment: Segment) -> NDArray[Any]:
        """Return a matrix segment with shape (rows, columns), or a vector with one dimension."""
        if segment.tensor.is_matrix:
            values = self.matrices[segment.offset : segment.offset + segment.size]
            return values.reshape(segment.row_count, -1)
        start = segment.offset - self.matrices.size
        return self.vectors[start : start + segment.size]


def get_weight_bytes(chunk: Chunk, precision: Precision) -> int:
    matrix_bytes = chunk.matrix_size * MATRIX_DTYPES[precision].itemsize
    return matrix_bytes + 4 * (chunk.size - chunk.matrix_size) + chunk.size // BLOCK_SIZE


def get_largest_stage_bytes(layout: Layout, precision: Precision) -> int:
    """Return the most bytes that the weight buffers of one stage take."""
    return max(
        sum(get_weight_bytes(chunk, precision) for chunk in chunks)
        for chunks in layout.stage_chunks
    )


def view_weights(buffer: Buffer, chunk: Chunk, precision: Precision) -> ChunkWeights:
    matrices = np.frombuffer(buffer, MATRIX_DTYPES[precision], chunk.matrix_size)
    vectors = np.frombuffer(buffer, np.float32, chunk.size - chunk.matrix_size, matrices.nbytes)
    exponents = np.frombuffer(buffer, np.int8, offset=matrices.nbytes + vectors.nbytes)
    return ChunkWeights(matrices, vectors, exponents)
