"""Divides the open shards so that the last one ends soonest."""

import heapq
from collections import Counter
from collections.abc import Mapping, Sequence

from burstmesh.pool.context import Worker
from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.transfer.messages import CpuSet


def allocate_shards(
    estimator: Estimator,
    shard_count: int,
    idle_delays: Mapping[Worker, float],
    later_workers: Sequence[tuple[float, float]],
    max_shards: int,
) -> dict[Worker, int]:
    """Return the shard count of each idle worker that should start now, fastest first.

    `idle_delays` holds what each idle worker loses besides computing. `later_workers` has the start
    time and the time for a shard of each busy or launching worker. Their shards stay open.
    """
    idle = list(idle_delays)
    counts: Counter[Worker] = Counter()
    added_loads: Counter[CpuSet] = Counter()

    def estimate_end_s(worker: Worker) -> float:
        added_load = added_loads[worker.cpu_set] + (worker not in counts)
        shard_s = estimator.estimate_shard_s(worker, added_load)
        return idle_delays[worker] + estimator.get_task_work(counts[worker] + 1) * shard_s

    # Among equals, the worker with the fewest others of its host before it comes first.
    ranks: Counter[CpuSet] = Counter()
    heap = []
    for index, worker in enumerate(idle):
        heap.append((estimate_end_s(worker), ranks[worker.cpu_set], index))
        ranks[worker.cpu_set] += 1
    for index, (start_s, shard_s) in enumerate(later_workers, len(idle)):
        heap.append((start_s + shard_s, len(idle), index))
    heapq.heapify(heap)
    if shard_count >= 2 * max_shards * len(heap):
        return {idle[index]: max_shards for *_, index in sorted(heap) if index < len(idle)}
    while shard_count and heap:
        end_s, rank, index = heap[0]
        if index >= len(idle):
            end_s += later_workers[index - len(idle)][1]
            shard_count -= 1
        elif (current_s := estimate_end_s(worker := idle[index])) > end_s:
            end_s = current_s  # Its host has become more loaded.
        else:
            added_loads[worker.cpu_set] += worker not in counts
            counts[worker] += 1
            end_s, shard_count = estimate_end_s(worker), shard_count - 1
        heapq.heapreplace(heap, (end_s, rank, index))
    return {worker: min(count, max_shards) for worker, count in counts.items()}
