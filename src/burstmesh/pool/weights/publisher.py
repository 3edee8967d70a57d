"""Holds the peer's copy of the weights, and encodes each chunk's delta once for the whole pool."""

from functools import partial

from burstmesh.pool.context import PoolContext
from burstmesh.runtime import Buffer, Link
from burstmesh.transfer.messages import WeightDigests, WeightRequest
from burstmesh.transfer.shared_memory import SharedMemory
from burstmesh.transfer.weight_coding import compute_digest, replace_and_encode
from burstmesh.transfer.weight_server import WeightServer
from burstmesh.transfer.weight_store import WeightStore

_QUEUE_COUNT = 3
"""The threads that encode deltas. A chunk always has the same one, which orders its generations."""


class WeightPublisher:
    def __init__(self, context: PoolContext, memory: SharedMemory) -> None:
        self.store = WeightStore(context.layout, context.run.precision, memory, 1 << 62)
        self.server = WeightServer(context.runtime, self.store)
        self.latest_digests: WeightDigests | None = None
        """Of the latest complete generation."""
        self._context = context
        self._runtime = context.runtime
        self._copy = WeightStore(context.layout, context.run.precision, memory, 0)
        self._copy_server = WeightServer(context.runtime, self._copy)

    @property
    def has_all_chunks(self) -> bool:
        return len(self.store.buffers) == len(self.store.sizes)

    def handle_request(self, link: Link, request: WeightRequest) -> None:
        is_copy = request.generation == self._copy.generation
        (self._copy_server if is_copy else self.server).handle_request(link, request)

    def copy_weights(self) -> int:
        """Overwrite the previous copy with the current chunks, and return its generation.

        That is negative, so that no delta applies to it.
        """
        store, generation = self._copy, -self._context.create_id()
        store.start_generation(generation)
        self._copy_server = server = WeightServer(self._runtime, store)
        segment = store.get_own_segment()

        def copy_chunk(chunk_index: int, buffer: Buffer) -> None:
            store.view_chunk(segment, chunk_index)[:] = buffer

        def add_chunk(chunk_index: int, digest: bytes, _: None) -> None:
            if generation == store.generation:
                store.add_chunk(chunk_index, digest, segment)
                server.handle_new_chunks()

        for index, buffer in self.store.buffers.items():
            on_copied = partial(add_chunk, index, self.store.digests[index])
            job = partial(copy_chunk, index, buffer)
            self._runtime.submit(_get_queue_name(index), job, on_copied)
        return generation

    def publish_chunk(self, chunk_index: int, buffer: Buffer, needs_delta: bool) -> None:
        store, generation = self.store, self.store.generation
        segment, has_base = store.get_own_segment(), store.bases.pop(chunk_index, None) is not None

        def write_chunk() -> tuple[bytes, bytes | None]:
            digest, slot = compute_digest(buffer), store.view_chunk(segment, chunk_index)
            if needs_delta and has_base:
                return digest, replace_and_encode(slot, buffer)
            slot[:] = buffer
            return digest, None

        def add_chunk(result: tuple[bytes, bytes | None]) -> None:
            digest, delta = result
            if generation == store.generation:
                store.add_chunk(chunk_index, digest, segment)
                if delta:
                    store.add_delta(chunk_index, delta)
                if self.has_all_chunks:
                    digests = tuple(store.digests[index] for index in range(len(store.sizes)))
                    self.latest_digests = WeightDigests(generation, digests)
                self.server.handle_new_chunks()

        self._runtime.submit(_get_queue_name(chunk_index), write_chunk, add_chunk)


def _get_queue_name(chunk_index: int) -> str:
    return f"deltas-{chunk_index % _QUEUE_COUNT}"
