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
from burstmesh.kernels.selected import kernels
from burstmesh.memory import Bytes, allocate_version
from burstmesh.model.layout import BLOCK_SIZE, Chunk, Layout
from burstmesh.model.stage import Floats
from burstmesh.model.weights import get_weight_bytes
from burstmesh.runtime import Buffer
from burstmesh.training.batches import compute_hashes, request_hash

STORED_VERSION_COUNT = 2
"""Of a state whose step has a gradient delay."""
_NO_WEIGHTS = np.empty(0, np.float32)


class WeightVersion:
    """A stored version. Each chunk's weight buffer is set once, and any thread may then read it."""

    def __init__(self, layout: Layout, precision: Precision) -> None:
        self._precision = precision
        self._offsets = list_version_offsets(layout, precision)
        self._allocation_lock = threading.Lock()
        self.memory: Bytes | None = None
        """Holds all buffers. The first one to be set allocates it, so no event thread does."""
        self.chunk_hashes = [b""] * len(layout.chunks)
        """Of the buffers as they were set."""
        self._buffers: list[Buffer] = [b""] * len(layout.chunks)

    @cached_property
    def id(self) -> bytes:
        """Read it only after every buffer is set."""
        return blake3(b"".join(self.chunk_hashes)).digest()

    def set_buffer(self, chunk: Chunk, buffer: Buffer) -> None:
        memory = self._allocate_memory()
        np.copyto(self._view_chunk(memory, chunk), np.frombuffer(buffer, np.uint8))
        self.adopt_buffer(memory, chunk)

    def predict_buffer(
        self, chunk: Chunk, previous_weights: Floats, weights: Floats, exponents: NDArray[np.int8]
    ) -> bytearray:
        """Write `weights` after a repetition of the update from `previous_weights`.

        It may be in a batch of kernels. Afterward, pass the resulting hash to `finish_buffer`.
        """
        output = self._view_chunk(self._allocate_memory(), chunk)
        bf16_count = _count_bf16_values(chunk, self._precision)
        kernels.encode_weights(output, weights, previous_weights, bf16_count, exponents)
        return request_hash([output])

    def finish_buffer(self, chunk: Chunk, chunk_hash: bytes | bytearray) -> None:
        self._buffers[chunk.index] = self._view_chunk(self._allocate_memory(), chunk).data
        self.chunk_hashes[chunk.index] = bytes(chunk_hash)

    def adopt_buffer(self, memory: Bytes, chunk: Chunk) -> None:
        """Set the buffer of `chunk` to its bytes in `memory`, which is the same for all chunks."""
        self.memory = memory
        self.finish_buffer(chunk, blake3(self._view_chunk(memory, chunk).data).digest())

    def get_buffer(self, chunk: Chunk) -> Buffer:
        """Return the weight buffer of `chunk`, which is empty until it is set."""
        return self._buffers[chunk.index]

    def get_exponents(self, chunk: Chunk) -> NDArray[np.int8]:
        return np.frombuffer(self.get_buffer(chunk), np.int8)[-chunk.size // BLOCK_SIZE :]

    def hash_chunk(self, chunk: Chunk) -> bytes:
        return blake3(self.get_buffer(chunk)).digest()

    def is_intact(self) -> bool:
        return compute_hashes([buffer] for buffer in self._buffers) == self.chunk_hashes

    def _view_chunk(self, memory: Bytes, chunk: Chunk) -> Bytes:
        return memory[self._offsets[chunk.index] : self._offsets[chunk.index + 1]]

    def _allocate_memory(self) -> Bytes:
        with self._allocation_lock:
            if self.memory is None:
                self.memory = allocate_version(self._offsets[-1])
            return self.memory


def list_version_offsets(layout: Layout, precision: Precision) -> list[int]:
    """Return the offset of each buffer in `WeightVersion.memory`, and then its size."""
    return list(accumulate((get_weight_bytes(c, precision) for c in layout.chunks), initial=0))


def encode_weights(
    chunk: Chunk, precision: Precision, weights: Floats, exponents: NDArray[np.int8]
) -> Buffer:
    buffer = np.empty(get_weight_bytes(chunk, precision), np.uint8)
    bf16_count = _count_bf16_values(chunk, precision)
    kernels.encode_weights(buffer, weights, _NO_WEIGHTS, bf16_count, exponents)
    return buffer.data


def _count_bf16_values(chunk: Chunk, precision: Precision) -> int:
    return 0 if precision == "full" else chunk.matrix_size
