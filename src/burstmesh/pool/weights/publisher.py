"""Holds the peer's copy of each open generation, and encodes each delta once for the whole pool."""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from burstmesh.pool.context import PoolContext
from burstmesh.runtime import Buffer, Link
from burstmesh.transfer.messages import WeightDigests, WeightRequest
from burstmesh.transfer.shared_memory import Segment, SharedMemory
from burstmesh.transfer.weight_coding import compute_digest, replace_and_encode
from burstmesh.transfer.weight_server import WeightServer
from burstmesh.transfer.weight_store import WeightStore

_QUEUE_COUNT = 3
"""The threads that encode deltas. A chunk always has the same one, which orders its generations."""


@dataclass(eq=False)
class _Slot:
    """One segment, which later generations reuse."""

    store: WeightStore
    server: WeightServer
    is_open: bool = False
    submitted_generations: dict[int, int] = field(default_factory=dict)
    """By chunk: the generation that a job finds there if it is submitted now."""

    def get_segment(self) -> Segment:
        segment = self.store.claim_own_segment()
        assert segment  # The slot's previous generation is closed.
        return segment

    def view_chunk(self, chunk_index: int) -> memoryview:
        return self.store.segments.view_chunk(self.get_segment(), chunk_index)


@dataclass(frozen=True)
class PublishedWeights:
    """One generation. It is invalid once that is closed."""

    store: WeightStore
    server: WeightServer
    publish_chunk: Callable[[int, Buffer, bool], None]
    """Takes the chunk's index, its buffer, and whether to encode its delta."""
    copy_weights: Callable[[], int]
    """Overwrites the previous copy with these chunks, and returns the copy's generation. That is
    negative, so that no delta applies to it."""

    @property
    def has_all_chunks(self) -> bool:
        return len(self.store.buffers) == len(self.store.sizes)


class WeightPublisher:
    def __init__(self, context: PoolContext, memory: SharedMemory) -> None:
        self.latest_digests: WeightDigests | None = None
        """Of the latest complete generation."""
        self._context = context
        self._runtime = context.runtime
        self._memory = memory
        self._slots: list[_Slot] = []
        self._copy = self._create_slot()
        self.sizes = self._copy.store.sizes

    @property
    def sent_bytes(self) -> int:
        return sum(slot.server.sent_bytes for slot in self._slots)

    def open_generation(self, generation: int) -> PublishedWeights:
        """Reuse the latest closed segment, which the local workers still map."""
        if all(slot.is_open for slot in self._slots):
            self._slots.append(self._create_slot())
        slot = max((s for s in self._slots if not s.is_open), key=lambda s: s.store.generation)
        slot.is_open = True
        slot.store.start_generation(generation)
        functions = (partial(self._publish_chunk, slot), partial(self._copy_weights, slot.store))
        return PublishedWeights(slot.store, slot.server, *functions)

    def close_generation(self, generation: int) -> None:
        for slot in self._slots:
            slot.is_open &= slot.store.generation != generation

    def handle_request(self, link: Link, request: WeightRequest) -> None:
        """The other generations' servers drop the link's earlier requests."""
        for slot in (*self._slots, self._copy):
            slot.server.handle_request(link, request)

    def handle_close(self, link: Link) -> None:
        for slot in (*self._slots, self._copy):
            slot.server.handle_close(link)

    def _create_slot(self) -> _Slot:
        context = self._context
        store = WeightStore(context.layout, context.run.precision, self._memory, 1 << 62)
        return _Slot(store, WeightServer(self._runtime, store))

    def _copy_weights(self, source: WeightStore) -> int:
        generation = -self._context.create_id()
        self._copy.store.start_generation(generation)

        def copy_chunk(output: memoryview, buffer: Buffer, digest: bytes) -> tuple[bytes, None]:
            output[:] = buffer
            return digest, None

        for index, buffer in source.buffers.items():
            job = partial(copy_chunk, self._copy.view_chunk(index), buffer, source.digests[index])
            self._submit_write(self._copy, index, job)
        return generation

    def _publish_chunk(self, slot: _Slot, index: int, buffer: Buffer, needs_delta: bool) -> None:
        previous = slot.store.generation - 1
        holders = [s for s in self._slots if s.submitted_generations.get(index) == previous]
        base = holders[0].view_chunk(index) if holders and needs_delta else None
        output = slot.view_chunk(index)

        def write_chunk() -> tuple[bytes, Buffer | None]:
            digest = compute_digest(buffer)
            if base is None:
                output[:] = buffer
                return digest, None
            if slot not in holders:
                output[:] = base
            return digest, replace_and_encode(output, buffer)

        self._submit_write(slot, index, write_chunk)

    def _submit_write(
        self, slot: _Slot, chunk_index: int, write_chunk: Callable[[], tuple[bytes, Buffer | None]]
    ) -> None:
        """`write_chunk` returns the chunk's digest and its delta."""
        store, generation = slot.store, slot.store.generation
        slot.submitted_generations[chunk_index] = generation

        def add_chunk(result: tuple[bytes, Buffer | None]) -> None:
            digest, delta = result
            if generation == store.generation:
                store.add_chunk(chunk_index, digest, slot.get_segment())
                if delta:
                    store.add_delta(chunk_index, delta)
                if len(store.buffers) == len(store.sizes) and slot is not self._copy:
                    digests = tuple(store.digests[index] for index in range(len(store.sizes)))
                    self.latest_digests = WeightDigests(generation, digests)
                slot.server.handle_new_chunks()

        self._runtime.submit(f"deltas-{chunk_index % _QUEUE_COUNT}", write_chunk, add_chunk)
