"""The weight buffers that one process holds, on the peer and on workers alike.

A process writes only its own segment, and writes a chunk there only for a later generation than
the one that it has announced for that chunk. It learns of a generation from the peer, which by then
discards all results of earlier ones. So a reader of another process's segment needs no lock.
"""

from itertools import accumulate

from blake3 import blake3

from burstmesh.config.run import Precision
from burstmesh.model.layout import Layout
from burstmesh.model.weights import get_weight_bytes
from burstmesh.runtime import Buffer
from burstmesh.transfer.messages import WeightDigests
from burstmesh.transfer.shared_memory import Segment, SharedMemory
from burstmesh.transfer.weight_coding import compute_digest

_ALIGNMENT = 64


class WeightStore:
    def __init__(
        self, layout: Layout, precision: Precision, memory: SharedMemory, max_delta_bytes: int
    ) -> None:
        self.generation = 0
        self.sizes = [get_weight_bytes(chunk, precision) for chunk in layout.chunks]
        self.buffers: dict[int, Buffer] = {}
        """The verified chunks of `generation`."""
        self.held_mask = 0
        self.shareable_mask = 0
        """The held chunks that others can map from this process's segment."""
        self.digests: dict[int, bytes] = {}
        self.bases: dict[int, Buffer] = {}
        """The previous generation's chunks that have not been replaced."""
        self.deltas: dict[int, Buffer] = {}
        self.delta_bytes = 0
        self.memory = memory
        self._max_delta_bytes = max_delta_bytes
        self._offsets = [0, *accumulate(size + -size % _ALIGNMENT for size in self.sizes)]
        self._own_segment: Segment | None = None
        self._own_generation: int | None = None
        """The latest generation that has used the own segment, or None if it has no pages."""
        self._segments: dict[int, Segment] = {}
        """The segment in which each chunk is mapped."""
        self._shared_location: str | None = None
        """Caches `get_shared_location`."""

    def adopt_segment(self, segment: Segment, expected: WeightDigests) -> None:
        """Make `segment` the own one of this new store, and hold its chunks that are `expected`."""
        if len(segment.memory) != self._offsets[-1]:
            self.memory.clear_segment(segment)
            return
        self._own_segment = segment
        self.generation = self._own_generation = expected.generation
        for index, digest in enumerate(expected.digests[: len(self.sizes)]):
            if compute_digest(self.view_chunk(segment, index)) == digest:
                self.add_chunk(index, digest, segment)

    def get_kept_location(self) -> str:
        """Return the location of the own segment if that has any pages, or else ""."""
        has_pages = self._own_generation is not None
        return self._own_segment.location if self._own_segment and has_pages else ""

    def start_generation(self, generation: int) -> None:
        if generation == self.generation:
            return
        previous = dict(self.buffers) if generation == self.generation + 1 else {}
        self.buffers.clear()  # A cancelled job may still reference the dict.
        for chunk_index in [index for index in self._segments if index not in previous]:
            self._set_segment(chunk_index, None)
        self.generation, self.bases = generation, previous
        self.buffers, self.digests, self.deltas = {}, {}, {}
        self.held_mask = self.shareable_mask = self.delta_bytes = 0

    def get_own_segment(self) -> Segment:
        if self._own_segment is None:
            self._own_segment = self.memory.create_segment(self._offsets[-1])
        self._own_generation = self.generation
        return self._own_segment

    def open_segment(self, location: str) -> Segment | None:
        known = next((s for s in self._segments.values() if s.location == location), None)
        return known or self.memory.open_segment(location, self._offsets[-1])

    def view_chunk(self, segment: Segment, chunk_index: int) -> memoryview:
        return segment.memory[self._offsets[chunk_index] :][: self.sizes[chunk_index]]

    def get_own_location(self, chunk_index: int) -> str | None:
        """Return where others can map the chunk, if it is in this process's segment."""
        return self.get_own_segment().location if self.shareable_mask >> chunk_index & 1 else None

    def is_foreign(self, chunk_index: int) -> bool:
        """Return whether the chunk or its base is in another process's segment."""
        return self._segments.get(chunk_index, self._own_segment) is not self._own_segment

    def get_shared_location(self) -> str:
        """Return a name for the segments of all chunks, or "" if one is not in shared memory.

        After a host's aggregator has changed, the chunks are in two segments.
        """
        if len(self.buffers) < len(self.sizes) or len(self._segments) < len(self.sizes):
            return ""
        if self._shared_location is None:
            locations = [self._segments[index].location for index in range(len(self.sizes))]
            digest = blake3("\n".join(locations).encode()).hexdigest(16)
            self._shared_location = digest if all(locations) else ""
        return self._shared_location

    def add_chunk(self, chunk_index: int, digest: bytes, holder: Segment | Buffer) -> None:
        self._set_segment(chunk_index, holder if isinstance(holder, Segment) else None)
        buffer = self.view_chunk(holder, chunk_index) if isinstance(holder, Segment) else holder
        self.digests[chunk_index] = digest  # The compute thread reads it once it finds the buffer.
        self.buffers[chunk_index] = buffer
        self.held_mask |= 1 << chunk_index
        if isinstance(holder, Segment) and holder is self._own_segment and holder.location:
            self.shareable_mask |= 1 << chunk_index
        self.bases.pop(chunk_index, None)
        if len(self.buffers) == len(self.sizes):
            self._clear_outdated_segment()

    def add_delta(self, chunk_index: int, delta: Buffer) -> None:
        """Keep `delta` for other workers. Beyond the budget, the oldest are dropped."""
        self.deltas[chunk_index] = delta
        self.delta_bytes += len(delta)
        while self.delta_bytes > self._max_delta_bytes:
            self.delta_bytes -= len(self.deltas.pop(next(iter(self.deltas))))

    def evict_chunk(self, chunk_index: int) -> None:
        del self.buffers[chunk_index]
        self.held_mask &= ~(1 << chunk_index)
        self.shareable_mask &= self.held_mask
        self._set_segment(chunk_index, None)

    def _clear_outdated_segment(self) -> None:
        """A former aggregator would otherwise keep a second copy on its host until it exits."""
        if self._own_segment and self._own_generation not in (None, self.generation):
            self.memory.clear_segment(self._own_segment)
            self._own_generation = None

    def _set_segment(self, chunk_index: int, segment: Segment | None) -> None:
        self._shared_location = None
        previous = self._segments.pop(chunk_index, None)
        if previous and previous is not segment:
            self.memory.unmap_range(previous, *self._offsets[chunk_index : chunk_index + 2])
        if segment:
            self._segments[chunk_index] = segment
