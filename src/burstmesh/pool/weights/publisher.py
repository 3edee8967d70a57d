"""Holds each open generation on the peer, and encodes each delta once for the whole pool.

It refers to the published buffers, which never change. They are copied into a segment only for
processes on the peer's host.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from burstmesh.kernels.selected import kernels
from burstmesh.memory import retain_buffer
from burstmesh.pool.context import PoolContext
from burstmesh.runtime import Buffer, Link
from burstmesh.transfer.kernel_jobs import KernelJob, KernelJobs
from burstmesh.transfer.messages import WeightDigests, WeightRequest
from burstmesh.transfer.shared_memory import Segment, SharedMemory
from burstmesh.transfer.weight_coding import request_delta
from burstmesh.transfer.weight_server import WeightServer
from burstmesh.transfer.weight_store import WeightStore

_QUEUE_COUNT = 2
"""The threads that encode deltas. A chunk always has the same one, which orders its generations."""


@dataclass(eq=False)
class _Slot:
    """One segment, which later generations reuse."""

    store: WeightStore
    server: WeightServer
    is_open: bool = False
    is_shared: bool = False
    """Whether its chunks are written to the segment. The first local request sets it."""
    submitted: dict[int, tuple[int, Buffer]] = field(default_factory=dict)
    """By chunk: the generation and the buffer that a job finds if it is submitted now."""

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


class WeightPublisher:
    def __init__(self, context: PoolContext, memory: SharedMemory) -> None:
        self.latest_digests: WeightDigests | None = None
        """Of the latest complete generation."""
        self._context = context
        self._runtime = context.runtime
        self._memory = memory
        self._slots = [self._create_slot()]
        self._jobs = [KernelJobs(self._runtime, [f"deltas-{i}"]) for i in range(_QUEUE_COUNT)]
        self._sharing_count = 0
        """The jobs that copy chunks from before the first local request for their slot."""
        self._waiting_requests: list[tuple[Link, WeightRequest]] = []
        self.sizes = self._slots[0].store.sizes

    @property
    def sent_bytes(self) -> int:
        return sum(slot.server.sent_bytes for slot in self._slots)

    def open_generation(self, generation: int) -> PublishedWeights:
        """Reuse the latest closed segment, which local workers still map, or the oldest buffers."""
        if all(slot.is_open for slot in self._slots):
            self._slots.append(self._create_slot())
        closed = sorted((s for s in self._slots if not s.is_open), key=lambda s: s.store.generation)
        slot = next((s for s in reversed(closed) if s.is_shared), closed[0])
        slot.is_open = True
        slot.store.start_generation(generation)
        return PublishedWeights(slot.store, slot.server, partial(self._publish_chunk, slot))

    def close_generation(self, generation: int) -> None:
        for slot in self._slots:
            slot.is_open &= slot.store.generation != generation

    def is_claim_corrupt(self, generation: int) -> bool:
        """A lost page of a spill file reads as zeros, which readers take for a reused segment."""
        slots = (slot for slot in self._slots if slot.is_open)
        return any(slot.store.segments.is_own_claim_corrupt(generation) for slot in slots)

    def handle_request(self, link: Link, request: WeightRequest) -> None:
        """The other generations' servers drop the link's earlier requests."""
        requested = (s for s in self._slots if s.store.generation == request.generation)
        private = next((slot for slot in requested if not slot.is_shared), None)
        beacon = request.beacon
        if (private or self._sharing_count) and beacon and self._memory.can_reach(beacon):
            if private:
                self._share_slot(private)
            if self._sharing_count:
                self._waiting_requests.append((link, request))
                return
        for slot in self._slots:
            slot.server.handle_request(link, request)

    def handle_close(self, link: Link) -> None:
        self._waiting_requests = [item for item in self._waiting_requests if item[0] is not link]
        for slot in self._slots:
            slot.server.handle_close(link)

    def _create_slot(self) -> _Slot:
        context = self._context
        store = WeightStore(context.layout, context.run.precision, self._memory, 1 << 62)
        return _Slot(store, WeightServer(self._runtime, store))

    def _share_slot(self, slot: _Slot) -> None:
        store, generation = slot.store, slot.store.generation

        def add_chunk(index: int, _: None) -> None:
            if generation == store.generation and index in store.buffers:
                store.add_chunk(index, store.digests[index], slot.get_segment())
            self._sharing_count -= 1
            while self._waiting_requests and not self._sharing_count:
                self.handle_request(*self._waiting_requests.pop(0))

        slot.is_shared = True
        for index, (submitted_generation, buffer) in slot.submitted.items():
            if submitted_generation == generation:
                slot.submitted[index] = generation, (output := slot.view_chunk(index))
                self._sharing_count += 1
                job = partial(_request_copy, output, buffer)
                self._jobs[index % _QUEUE_COUNT].submit_job((), job, partial(add_chunk, index))

    def _publish_chunk(self, slot: _Slot, index: int, buffer: Buffer, needs_delta: bool) -> None:
        generation = slot.store.generation
        buffers = dict(s.submitted[index] for s in self._slots if index in s.submitted)
        base = buffers.get(generation - 1) if needs_delta else None
        output = slot.view_chunk(index) if slot.is_shared else None

        def write_chunk() -> Callable[[], tuple[bytes, Buffer]]:
            get_delta = request_delta(base, buffer)
            if output is not None:
                kernels.copy_bytes(output, buffer)

            def retain_delta() -> tuple[bytes, Buffer]:
                digest, delta = get_delta()
                return digest, retain_buffer(delta)

            return retain_delta

        slot.submitted[index] = generation, buffer if output is None else output
        self._submit_write(slot, index, buffer, write_chunk)

    def _submit_write(
        self,
        slot: _Slot,
        chunk_index: int,
        buffer: Buffer,
        write_chunk: KernelJob[tuple[bytes, Buffer]],
    ) -> None:
        """The result of `write_chunk` is the chunk's digest and its delta."""
        store, generation = slot.store, slot.store.generation
        holder = slot.get_segment() if slot.is_shared else buffer

        def add_chunk(result: tuple[bytes, Buffer]) -> None:
            digest, delta = result
            if generation == store.generation:
                store.add_chunk(chunk_index, digest, holder)
                if delta:
                    store.add_delta(chunk_index, delta, digest)
                if len(store.buffers) == len(store.sizes):
                    digests = tuple(store.digests[index] for index in range(len(store.sizes)))
                    self.latest_digests = WeightDigests(generation, digests)
                    self._context.record_event("weights_published", generation=generation)
                slot.server.handle_new_chunks()

        self._jobs[chunk_index % _QUEUE_COUNT].submit_job((), write_chunk, add_chunk)


def _request_copy(output: memoryview, buffer: Buffer) -> Callable[[], None]:
    kernels.copy_bytes(output, buffer)
    return lambda: None
