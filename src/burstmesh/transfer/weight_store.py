"""The weight buffers of the one generation that a process is in, on the peer and workers alike.

A process may enter generations in any order. It maps each chunk from at most one segment.
"""

from collections.abc import Collection

from blake3 import blake3

from burstmesh.config.run import Precision
from burstmesh.model.layout import Layout
from burstmesh.model.weights import get_weight_bytes
from burstmesh.runtime import Buffer
from burstmesh.transfer.messages import Stripe, WeightDigests
from burstmesh.transfer.shared_memory import Segment, SharedMemory
from burstmesh.transfer.weight_coding import compute_digest
from burstmesh.transfer.weight_segments import ALL_CHUNKS, WeightSegments


class WeightStore:
    def __init__(
        self,
        layout: Layout,
        precision: Precision,
        memory: SharedMemory,
        max_delta_bytes: int,
        stripe: Stripe | None = None,
    ) -> None:
        self.generation = 0
        self.entry_count = 0
        """How often `generation` has changed. It distinguishes two entries into one generation."""
        self.sizes = [get_weight_bytes(chunk, precision) for chunk in layout.chunks]
        self.buffers: dict[int, Buffer] = {}
        """The verified chunks of `generation`."""
        self.held_mask = 0
        self.shareable_mask = 0
        """The held chunks that others can map."""
        self.digests: dict[int, bytes] = {}
        self.deltas: dict[int, tuple[Buffer, bytes]] = {}
        """With the digest of their chunk, which may not be held yet."""
        self.delta_mask = 0
        self.delta_bytes = 0
        self.memory = memory
        stripe = stripe or ALL_CHUNKS
        self.chunk_indices = range(stripe.index, len(self.sizes), stripe.count)
        """Those that the own segment has room for."""
        self.segments = WeightSegments(self.sizes, memory, stripe)
        self.mapped_segments: dict[int, Segment] = {}
        """By chunk. The next generation usually has the same ones, and so causes no page faults."""
        self._max_delta_bytes = max_delta_bytes
        self._other_generations: Collection[int] = ()
        self._own_digests: dict[int, bytes] = {}
        """Of the chunks that have been written for the own segment's generation."""
        self._shared_location: str | None = None
        """Caches `get_shared_location`."""

    def adopt_segment(self, segment: Segment, expected: WeightDigests) -> None:
        """Make `segment` the own one of this new store, and hold its chunks that are `expected`."""
        self.segments.adopt_segment(segment)
        self.start_generation(expected.generation)
        if self.segments.own and self.claim_own_segment():
            digests = expected.digests[self.chunk_indices.start :: self.chunk_indices.step]
            for index, digest in zip(self.chunk_indices, digests, strict=False):
                if compute_digest(self.segments.view_chunk(segment, index)) == digest:
                    self.add_chunk(index, digest, segment)

    def get_kept_location(self) -> str:
        """Return the location of the own segment if that has any pages, or else ""."""
        own = self.segments.own
        return own.location if own and self.segments.has_own_pages else ""

    def start_generation(self, generation: int, other_generations: Collection[int] = ()) -> None:
        """Enter `generation`, unless it is current. The peer has `other_generations` open too."""
        if (generation, other_generations) == (self.generation, self._other_generations):
            return
        self._other_generations = other_generations
        if generation != self.generation:
            self.generation, self.entry_count = generation, self.entry_count + 1
            self.buffers.clear()  # A cancelled job may still reference the dict.
            self.buffers, self.digests, self.deltas = {}, {}, {}
            self.held_mask = self.shareable_mask = self.delta_mask = self.delta_bytes = 0
            self.segments.release_locks()
            if (own := self.segments.own) and self.segments.own_generation == generation:
                for chunk_index, digest in list(self._own_digests.items()):
                    self.add_chunk(chunk_index, digest, own)
        self._drop_unused_segments()

    def claim_own_segment(self, ignores_locks: bool = False) -> Segment | None:
        """Return the segment to write this generation to, or None while others depend on it."""
        previous = self.segments.own_generation
        if ignores_locks:
            self.segments.reclaim_own(self.generation)
        segment = self.segments.claim_own(self.generation, self._other_generations)
        if self.segments.own_generation != previous:
            self._own_digests = {}
        return segment

    def is_own_chunk(self, chunk_index: int) -> bool:
        """Return whether the chunk is held in this process's segment."""
        own = self.segments.own
        return chunk_index in self.buffers and self.mapped_segments.get(chunk_index, False) is own

    def find_base(self, chunk_index: int) -> Segment | None:
        """Return a segment with the chunk's previous generation.

        Failing that, return one whose owner has applied the delta without announcing it.
        """
        segments, generation = self.segments, self.generation
        current = segments.find_chunk(chunk_index, generation)
        current = None if current is segments.own else current
        return segments.find_chunk(chunk_index, generation - 1) or current

    def get_shared_location(self) -> str:
        """Return a name for all chunks' segments and claims, or "" if one is not in shared memory.

        After a host's aggregator has changed, the chunks are in two segments.
        """
        if self.shareable_mask.bit_count() < len(self.sizes):
            return ""
        if self._shared_location is None:
            segments = (self.mapped_segments[index] for index in range(len(self.sizes)))
            names = [f"{s.name} {self.segments.get_claim_number(s)}" for s in segments]
            self._shared_location = blake3("\n".join(names).encode()).hexdigest(16)
        return self._shared_location

    def add_chunk(self, chunk_index: int, digest: bytes, holder: Segment | Buffer) -> None:
        segment = holder if isinstance(holder, Segment) else None
        self._set_segment(chunk_index, segment)
        self.digests[chunk_index] = digest  # The compute thread reads it once it finds the buffer.
        self.buffers[chunk_index] = (
            self.segments.view_chunk(holder, chunk_index) if isinstance(holder, Segment) else holder
        )
        self.held_mask |= 1 << chunk_index
        if segment and segment.location:
            self.shareable_mask |= 1 << chunk_index
        if segment and segment is self.segments.own:
            self._own_digests[chunk_index] = digest
            self.segments.mark_chunk(chunk_index, is_written=True)
        if len(self.buffers) == len(self.chunk_indices):
            self._drop_unused_segments()

    def add_delta(self, chunk_index: int, delta: Buffer, digest: bytes) -> None:
        """Keep `delta` for other workers. Beyond the budget, the oldest are dropped."""
        self.drop_delta(chunk_index)
        self.deltas[chunk_index] = (delta, digest)
        self.delta_mask |= 1 << chunk_index
        self.delta_bytes += len(delta)
        while self.delta_bytes > self._max_delta_bytes:
            self.drop_delta(next(iter(self.deltas)))

    def drop_delta(self, chunk_index: int) -> None:
        self.delta_bytes -= len(self.deltas.pop(chunk_index, (b"",))[0])
        self.delta_mask &= ~(1 << chunk_index)

    def evict_chunks(self, chunk_indices: Collection[int]) -> None:
        for chunk_index in chunk_indices:
            del self.buffers[chunk_index]
            self.mapped_segments.pop(chunk_index, None)
            self.held_mask &= ~(1 << chunk_index)
        if chunk_indices:
            self.shareable_mask &= self.held_mask
            self.segments.unmap_others(self.mapped_segments)

    def _drop_unused_segments(self) -> None:
        """A former or dead aggregator would otherwise leave a further copy on its host."""
        generations = [self.generation, *self._other_generations]
        if len(self.buffers) == len(self.chunk_indices):
            self.segments.clear_own(generations)
            self.segments.unmap_others(self.mapped_segments)
        else:
            generations.append(self.generation - 1)
        self.segments.close_foreign(generations)
        for chunk_index, segment in list(self.mapped_segments.items()):
            if not self.segments.is_open(segment):
                self._set_segment(chunk_index, None)

    def _set_segment(self, chunk_index: int, segment: Segment | None) -> None:
        self._shared_location = None
        previous = self.mapped_segments.pop(chunk_index, None)
        if previous and previous is not segment:
            self.segments.unmap_chunk(previous, chunk_index)
        if segment:
            self.mapped_segments[chunk_index] = segment
