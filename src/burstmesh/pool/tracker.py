"""Finds a source for the weight chunks that workers demand, if they cannot keep all weights.

Workers in the same stage relay a chunk along the usual graph. Late attempts need it after those
have evicted it, so idle workers each hold a slice of the weights, and a worker whose demand
persists gets a holder as a further neighbor. The peer seeds only what that does not deliver.
"""

import os
from collections import Counter

from burstmesh.pool.records import WorkerRecord
from burstmesh.pool.state import PoolState
from burstmesh.worker.messages import ChunkSet, WeightDemand

E = lambda k, d: float(os.environ.get(k, d))
_SLICE_HOLDER_COUNT = E("HOLDERS", 3)
_MAX_SOURCES = int(E("SOURCES", 8))
_SEED_DELAYS = E("SEEDD", 4)
REFER, FINISHED, FEW = E("REFER", 1), E("FINISHED", 0), E("FEW", 0)


class Tracker:
    def __init__(self, state: PoolState, sizes: list[int]) -> None:
        self._state = state
        self._slices = _split_chunks(sizes, state.plan.weight_bytes)

    def assign_slices(self) -> None:
        """Give the slices with too few holders to idle workers."""
        state = self._state
        if state.plan.keeps_weights:
            return
        idle = [w for w in state.get_helpers() if state.is_relayed and not (w.running if FINISHED else w.attempts)]
        for worker in state.workers:
            if worker.weight_slice and worker not in idle:
                worker.weight_slice = ChunkSet()
                state.mark_outdated(worker)
        counts = Counter(worker.weight_slice for worker in idle)
        for worker in idle:
            chunks = min(self._slices, key=counts.__getitem__)
            if not worker.weight_slice and counts[chunks] < _SLICE_HOLDER_COUNT:
                counts[chunks] += 1
                worker.weight_slice = chunks
                state.mark_outdated(worker)

    def route_demand(
        self, worker: WorkerRecord, demand: WeightDemand, seeded_at: dict[int, float], delay_s: float
    ) -> ChunkSet:
        """Refer `worker` to holders of its overdue chunks. Return the chunks to seed."""
        state, now = self._state, self._state.runtime.get_time()
        worker.held_weights = demand.held
        worker.demanded_at = {i: worker.demanded_at.get(i, now) for i in demand.chunks}
        ages = {i: now - max(t, seeded_at.get(i, 0.0)) for i, t in worker.demanded_at.items()}
        holders = [
            other
            for other in state.workers
            if other.held_weights.mask & demand.chunks.mask
            and other.accepts_connections(now)
            and (other.is_healthy or not worker.is_healthy)
        ]
        unheld = demand.chunks
        for holder in holders:
            unheld -= holder.held_weights
        overdue = ChunkSet.from_indices(i for i, age_s in ages.items() if age_s > delay_s)
        if FEW:
            overdue |= ChunkSet.from_indices(i for i in ages if now - seeded_at.get(i, now) > delay_s and sum(i in w.demanded_at for w in state.workers) <= FEW)
        is_on_time = not worker.running or (worker.is_healthy and worker.running.started_at == worker.running.task.started_at)
        due = [i for i in ages if now - seeded_at.get(i, 0) > delay_s]
        if E("SIMPLE", 0):
            if is_on_time:
                return ChunkSet.from_indices(due)
            holders = [w for w in state.workers if w.weight_slice]
            loads = Counter(source for other in state.workers for source in other.sources)
            covered = ChunkSet()
            for holder in sorted(holders, key=lambda w: (w not in worker.sources, loads[w])):
                if holder.weight_slice & (demand.chunks - covered):
                    covered |= holder.weight_slice
                    if holder not in worker.sources:
                        worker.sources.append(holder)
                        state.counters["referral"] += 1
                        state.mark_outdated(worker)
            return ChunkSet.from_indices(i for i in due if i not in covered or ages[i] > 2 * delay_s)
        if E("HERD", 0):
            if is_on_time and worker.running:
                holders = [h for h in holders if h.running]
                unheld = demand.chunks
                for holder in holders:
                    unheld -= holder.held_weights
            else:
                overdue |= ChunkSet.from_indices(due) if worker.running and E("EAGER", 1) else ChunkSet()
                for source in worker.sources:
                    overdue -= ChunkSet.from_indices(i for i in source.held_weights & overdue if ages[i] < delay_s)
            if E("HERD", 0) == 1 and is_on_time and worker.running:
                return ChunkSet.from_indices(i for i in due if i in unheld or i in overdue)
        if not REFER:
            return ChunkSet.from_indices(i for i in ages if now - seeded_at.get(i, 0) > delay_s)
        if overdue:
            self._add_sources(worker, overdue, holders)
        return unheld | ChunkSet.from_indices(i for i in overdue if ages[i] > _SEED_DELAYS * delay_s)

    def _add_sources(self, worker: WorkerRecord, chunks: ChunkSet, holders: list[WorkerRecord]) -> None:
        loads = Counter(source for other in self._state.workers for source in other.sources)
        for holder in sorted(holders, key=lambda w: (not w.is_healthy, not w.weight_slice, loads[w])):
            if holder.held_weights & chunks and holder not in worker.sources + worker.neighbors:
                chunks -= holder.held_weights
                worker.sources = [*worker.sources, holder][-_MAX_SOURCES:]
                self._state.counters["referral"] += 1
                self._state.mark_outdated(worker)


def _split_chunks(sizes: list[int], budget_bytes: int) -> list[ChunkSet]:
    """Return consecutive runs of chunks, each of at most `budget_bytes`."""
    slices, start = [], 0
    for index in range(len(sizes)):
        if sum(sizes[start : index + 1]) > budget_bytes:
            slices.append(ChunkSet.from_range(start, index))
            start = index
    return [*slices, ChunkSet.from_range(start, len(sizes))]
