"""Hashes resident weights again before the sums that were computed from them leave their host.

Workers that map one segment would all compute the same wrong result after a change in it. A sum
travels unverified among those processes, and the last of them verifies it. So each host normally
hashes its weights twice a step, whatever its number of workers.
"""

from collections.abc import Callable, Mapping
from itertools import takewhile

from burstmesh.model.layout import Layout
from burstmesh.runtime import Runtime
from burstmesh.transfer.sums import list_attempt_ids
from burstmesh.transfer.weight_coding import compute_digest
from burstmesh.transfer.weight_store import WeightStore

_MAX_MAPPED_BYTES = 4 << 20


class WeightVerifier:
    """Calls `on_corrupt` with a chunk's index, at most once a generation.

    Up to `max_inline_count` chunks are hashed on the event thread. A sum's two chunks take under a
    millisecond, and on a worker's loaded core the sum would wait longer for another thread.
    """

    def __init__(
        self,
        runtime: Runtime,
        layout: Layout,
        store: WeightStore,
        on_corrupt: Callable[[int], None],
        max_inline_count: int = 0,
        unmaps_chunks: bool = False,
    ) -> None:
        self.store = store
        self._runtime = runtime
        self._layout = layout
        self._chunks = layout.gradient_chunks
        self._on_corrupt = on_corrupt
        self._max_inline_count = max_inline_count
        self._unmaps_chunks = unmaps_chunks
        self._mapped_bytes = 0
        self._queued_count = 0
        self._verified_indices: dict[int, int] = {}
        """For each attempt id, the latest gradient index whose verification has been submitted."""
        self._generation = self._corrupt_entry_count = 0

    def verify_sums(self, terms: Mapping[int, bytes], on_intact: Callable[[], None]) -> None:
        """Verify the chunks that the attempts in `terms` have used since their last verification.

        `terms` is by gradient index, in ascending order. An attempt's first sum follows its forward
        pass, which uses all chunks. Each later one
        follows the backward pass through its own chunk, and through its stage's last chunk, which
        holds the vectors. The executor verifies the chunks of any other use, as in recomputation.
        """
        chunk_indices: set[int] = set()
        last_indices: dict[tuple[int, ...], int] = {}
        for gradient_index, sum_terms in terms.items():
            last_indices[tuple(sorted(list_attempt_ids(sum_terms)))] = gradient_index
        for attempt_ids, gradient_index in last_indices.items():
            chunk_indices |= self._advance_attempts(list(attempt_ids), gradient_index)
        self.verify_chunks(chunk_indices, on_intact)

    def verify_boundary(
        self,
        attempt_id: int,
        stage_index: int,
        on_intact: Callable[[], None],
        is_only_shard: bool = False,
    ) -> None:
        """Verify the chunks that the gradient of the input of `stage_index` depends on.

        The stage's own sums stay unverified if the task's other shards have yet to use it.
        """
        lowest_stage = stage_index if is_only_shard else stage_index + 1
        gradient_index = sum(gradient.stage_index >= lowest_stage for gradient in self._chunks) - 1
        stage_chunks = () if is_only_shard else self._layout.stage_chunks[stage_index]
        indices = {chunk.index for chunk in stage_chunks}
        self.verify_chunks(
            indices | self._advance_attempts([attempt_id], gradient_index), on_intact
        )

    def verify_stages(self, stage_indices: range, on_intact: Callable[[], None]) -> None:
        stages = self._layout.stage_chunks
        self.verify_chunks({chunk.index for i in stage_indices for chunk in stages[i]}, on_intact)

    def verify_chunks(
        self, chunk_indices: set[int], on_intact: Callable[[], None] = lambda: None
    ) -> None:
        """Verifications end in order. A failure or a new generation drops `on_intact`."""
        store, entry_count = self.store, self.store.entry_count
        held_indices = sorted(chunk_indices & store.buffers.keys())
        chunks = [(index, store.buffers[index], store.digests[index]) for index in held_indices]

        unmapped_segments = set(store.mapped_segments.values()) if self._unmaps_chunks else ()

        def find_corrupt_chunk() -> int | None:
            # Reading the chunks of a generation that the store has left would map them again.
            due = takewhile(lambda _: entry_count == store.entry_count, chunks)
            for index, data, digest in due:
                if compute_digest(data) != digest:
                    return index
                self._mapped_bytes += len(data)
                if self._mapped_bytes >= _MAX_MAPPED_BYTES:
                    self._mapped_bytes = 0
                    for segment in unmapped_segments:
                        store.memory.unmap_range(segment, 0, len(segment.memory))
            return None

        def finish_job(corrupt_index: int | None) -> None:
            self._queued_count -= 1
            handle_result(corrupt_index)

        def handle_result(corrupt_index: int | None) -> None:
            if entry_count != store.entry_count or entry_count == self._corrupt_entry_count:
                return
            if corrupt_index is None:
                on_intact()
            else:
                self._corrupt_entry_count = entry_count
                self._on_corrupt(corrupt_index)

        if self._queued_count or len(chunks) > self._max_inline_count:
            self._queued_count += 1
            self._runtime.submit("weights", find_corrupt_chunk, finish_job)
        elif (corrupt_index := find_corrupt_chunk()) is not None:
            handle_result(corrupt_index)
        else:
            self._runtime.call_later(0, lambda: handle_result(None))

    def _advance_attempts(self, attempt_ids: list[int], gradient_index: int) -> set[int]:
        """Return the chunks to verify for the attempts' sums up to `gradient_index`."""
        if self._generation != self.store.generation:
            self._generation, self._verified_indices = self.store.generation, {}
        verified = self._verified_indices
        earliest = min((verified.get(attempt_id, -1) for attempt_id in attempt_ids), default=-1)
        verified.update({i: max(gradient_index, verified.get(i, -1)) for i in attempt_ids})
        indices = set(self.store.buffers) if earliest < 0 else set()
        for gradient in self._chunks[earliest + 1 : gradient_index + 1]:
            if gradient.chunk:
                vectors = self._layout.stage_chunks[gradient.stage_index][-1]
                indices |= {gradient.chunk.index, vectors.index}
        return indices
