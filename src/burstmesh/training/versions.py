"""Weight versions: the weights and quantum exponents from which a step's shards are computed.

Step k produces version k. If its `optimizer.gradient_delay` is 0, step k + 1 uses that version,
which is derived from the state when it is needed. If it is 1, state k stores a queue of two:
version k - 1 for step k + 1, and then version k, whose weights are predicted.
"""

import threading
from functools import cached_property
from itertools import accumulate

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from burstmesh.config.run import Precision
from burstmesh.memory import Bytes, allocate_version
from burstmesh.model.layout import BLOCK_SIZE, Chunk, Layout
from burstmesh.model.stage import Floats
from burstmesh.model.weights import get_weight_bytes
from burstmesh.runtime import Buffer

STORED_VERSION_COUNT = 2
"""Of a state whose step has a gradient delay."""


class WeightVersion:
    """A stored version. Each chunk's weight buffer is set once, and any thread may then read it."""

    def __init__(self, layout: Layout, precision: Precision) -> None:
        self._offsets = list_version_offsets(layout, precision)
        self._allocation_lock = threading.Lock()
        self.memory: Bytes | None = None
        """Holds all buffers. The first `set_buffer` allocates it, so no event thread does."""
        self.chunk_hashes = [b""] * len(layout.chunks)
        """Of the buffers as they were set."""
        self._buffers: list[Buffer] = [b""] * len(layout.chunks)

    @cached_property
    def id(self) -> bytes:
        """Read it only after every buffer is set."""
        return blake3(b"".join(self.chunk_hashes)).digest()

    def set_buffer(self, chunk: Chunk, buffer: Buffer) -> None:
        with self._allocation_lock:
            if self.memory is None:
                self.memory = allocate_version(self._offsets[-1])
        start, stop = self._offsets[chunk.index : chunk.index + 2]
        np.copyto(self.memory[start:stop], np.frombuffer(buffer, np.uint8))
        self.adopt_buffer(self.memory, chunk)

    def adopt_buffer(self, memory: Bytes, chunk: Chunk) -> None:
        """Set the buffer of `chunk` to its bytes in `memory`, which is the same for all chunks."""
        start, stop = self._offsets[chunk.index : chunk.index + 2]
        self.memory, self._buffers[chunk.index] = memory, memory[start:stop].data
        self.chunk_hashes[chunk.index] = self.hash_chunk(chunk)

    def get_buffer(self, chunk: Chunk) -> Buffer:
        """Return the weight buffer of `chunk`, which is empty until it is set."""
        return self._buffers[chunk.index]

    def get_exponents(self, chunk: Chunk) -> NDArray[np.int8]:
        return np.frombuffer(self.get_buffer(chunk), np.int8)[-chunk.size // BLOCK_SIZE :]

    def hash_chunk(self, chunk: Chunk) -> bytes:
        return blake3(self.get_buffer(chunk)).digest()

    def is_intact(self, chunk: Chunk) -> bool:
        return self.hash_chunk(chunk) == self.chunk_hashes[chunk.index]


def list_version_offsets(layout: Layout, precision: Precision) -> list[int]:
    """Return the offset of each buffer in `WeightVersion.memory`, and then its size."""
    return list(accumulate((get_weight_bytes(c, precision) for c in layout.chunks), initial=0))


def predict_weights(previous_weights: Floats, weights: Floats) -> Floats:
    """Return `weights` after a repetition of the update that has led to them.

    No operand is below FLUSH_THRESHOLD unless it is zero, so no result is denormal.
    """
    with np.errstate(all="ignore"):  # The shards report weights that are not finite.
        predicted: Floats = weights - previous_weights
        predicted += weights
    return predicted
