"""Keeps all weights available in a relayed pool whose workers cannot each hold them.

Attempts that start together need a chunk at about the same time, and relay it to each other. Late
attempts need it after those have evicted it. So idle workers each hold one slice of the weights,
and a late attempt's worker gets one holder of each slice as a further neighbor.
"""

from collections import Counter

from burstmesh.pool.records import WorkerRecord
from burstmesh.pool.state import PoolState
from burstmesh.worker.messages import ChunkSet

_HOLDERS_PER_SLICE = 3


class SlicePolicy:
    def __init__(self, state: PoolState, chunk_sizes: list[int]) -> None:
        self._state = state
        self._slices = _split_chunks(chunk_sizes, state.plan.weight_bytes)

    def update_workers(self) -> None:
        """Bring each worker's `weight_slice` and `slice_sources` up to date with the attempts."""
        state = self._state
        if state.plan.keeps_weights:
            return
        holders = self._select_holders()
        slices = {worker: chunks for chunks in holders for worker in holders[chunks]}
        loads = Counter(source for worker in state.workers for source in worker.slice_sources)
        for worker in state.workers:
            own_slice, sources = slices.get(worker, ChunkSet()), []
            # The holders of one slice are each other's sources, so the peer sends it once.
            for chunks in self._slices if _is_late(worker) else filter(None, [own_slice]):
                if others := [holder for holder in holders[chunks] if holder is not worker]:
                    source = min(others, key=lambda w: (w not in worker.slice_sources, loads[w]))
                    loads[source] += source not in worker.slice_sources
                    sources.append(source)
            if (own_slice, sources) != (worker.weight_slice, worker.slice_sources):
                worker.weight_slice, worker.slice_sources = own_slice, sources
                state.mark_outdated(worker)

    def _select_holders(self) -> dict[ChunkSet, list[WorkerRecord]]:
        """Return the holders of each slice. An idle worker keeps its slice."""
        helpers = self._state.get_helpers() if self._state.is_relayed else []
        idle = [worker for worker in helpers if not worker.attempts]
        holders = {chunks: [w for w in idle if w.weight_slice == chunks] for chunks in self._slices}
        for worker in idle:
            fewest = min(holders.values(), key=len)
            if not worker.weight_slice and len(fewest) < _HOLDERS_PER_SLICE:
                fewest.append(worker)
        return holders


def _is_late(worker: WorkerRecord) -> bool:
    """Return whether `worker` runs a repeated attempt, or runs too slowly to stay in phase."""
    attempt = worker.running
    if attempt is None:
        return False
    return attempt.started_at != attempt.task.started_at or not worker.is_healthy


def _split_chunks(chunk_sizes: list[int], budget_bytes: int) -> list[ChunkSet]:
    """Return runs of consecutive chunks, each of at most `budget_bytes`."""
    slices, start = [], 0
    for index in range(len(chunk_sizes)):
        if sum(chunk_sizes[start : index + 1]) > budget_bytes:
            slices.append(ChunkSet.from_range(start, index))
            start = index
    return [*slices, ChunkSet.from_range(start, len(chunk_sizes))]
