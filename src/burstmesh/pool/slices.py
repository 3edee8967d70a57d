"""Keeps all weights available in a relayed pool whose workers cannot each hold them.

Attempts that start together need a chunk at about the same time, and relay it to each other. Late
attempts need it after those have evicted it. So workers hold slices of the weights, and a late
attempt's worker gets one holder of each slice as a further neighbor. An idle worker loads a large
slice. If too few are idle, each computing worker retains a small one as its window passes.
"""

from collections import Counter

from burstmesh.config.run import Precision
from burstmesh.model.weights import get_largest_stage_bytes, get_weight_bytes
from burstmesh.pool.records import WorkerRecord
from burstmesh.pool.state import PoolState
from burstmesh.training.shards import ChunkSet

_HOLDERS_PER_LARGE_SLICE = 3
_MAX_SMALL_SLICES = 48
"""Each costs a late attempt a connection."""


class SlicePolicy:
    def __init__(self, state: PoolState, precision: Precision) -> None:
        sizes = [get_weight_bytes(chunk, precision) for chunk in state.layout.chunks]
        prefetch_bytes = state.plan.weight_bytes - get_largest_stage_bytes(state.layout, precision)
        small_slices = _split_chunks(sizes, prefetch_bytes // 3)
        self._state = state
        self._large_slices = _split_chunks(sizes, state.plan.weight_bytes)
        self._small_slices = small_slices if len(small_slices) <= _MAX_SMALL_SLICES else []

    def update_workers(self) -> None:
        """Bring each worker's `weight_slice` and `slice_sources` up to date with the attempts."""
        state = self._state
        if state.plan.keeps_weights:
            return
        holders = self._select_holders()
        slices = {worker: chunks for chunks, workers in holders for worker in workers}
        loads = Counter(source for worker in state.workers for source in worker.slice_sources)
        for worker in state.workers:
            own_slice, sources = slices.get(worker, ChunkSet()), []
            # The holders of one large slice are each other's sources, so the peer sends it once.
            needed = ChunkSet() if worker.attempts else own_slice
            if _is_late(worker):
                needed = ChunkSet.from_range(0, len(state.layout.chunks))
            for chunks, workers in holders if needed else ():
                if chunks & needed and (others := [w for w in workers if w is not worker]):
                    source = min(others, key=lambda w: (w not in worker.slice_sources, loads[w]))
                    loads[source] += source not in worker.slice_sources
                    sources.append(source)
                    needed -= chunks
            if (own_slice, sources) != (worker.weight_slice, worker.slice_sources):
                worker.weight_slice, worker.slice_sources = own_slice, sources
                state.mark_outdated(worker)

    def _select_holders(self) -> list[tuple[ChunkSet, list[WorkerRecord]]]:
        """Return each slice with its holders, the large slices first."""
        helpers = self._state.get_helpers() if self._state.is_relayed else []
        idle = [worker for worker in helpers if not worker.attempts]
        busy = [worker for worker in helpers if worker.attempts and not _is_late(worker)]
        large_count = _HOLDERS_PER_LARGE_SLICE * len(self._large_slices)
        # A window that has moved on has evicted the first slices already.
        starting = [w for w in busy if w.running and not w.running.report]
        starting = starting if len(idle) < large_count else []
        return [
            *_assign_slices(self._large_slices, idle, idle, _HOLDERS_PER_LARGE_SLICE),
            *_assign_slices(self._small_slices, busy, starting, len(busy)),
        ]


def _assign_slices(
    slices: list[ChunkSet], workers: list[WorkerRecord], candidates: list[WorkerRecord], limit: int
) -> list[tuple[ChunkSet, list[WorkerRecord]]]:
    """Let `workers` keep their slices, and add `candidates` up to `limit` holders for each."""
    holders: dict[ChunkSet, list[WorkerRecord]] = {chunks: [] for chunks in slices}
    for worker in workers:
        holders.get(worker.weight_slice, []).append(worker)
    for worker in candidates if slices else ():
        fewest = min(holders.values(), key=len)
        if worker.weight_slice not in holders and len(fewest) < limit:
            fewest.append(worker)
    return list(holders.items())


def _is_late(worker: WorkerRecord) -> bool:
    """Return whether `worker` runs a repeated attempt, or runs too slowly to stay in phase."""
    attempt = worker.running
    if attempt is None:
        return False
    return attempt.started_at != attempt.task.started_at or not worker.is_healthy


def _split_chunks(sizes: list[int], budget_bytes: int) -> list[ChunkSet]:
    """Return runs of consecutive chunks, each of at most `budget_bytes` or of one chunk."""
    slices, start = [], 0
    for index in range(1, len(sizes)):
        if sum(sizes[start : index + 1]) > budget_bytes:
            slices.append(ChunkSet.from_range(start, index))
            start = index
    return [*slices, ChunkSet.from_range(start, len(sizes))]
