"""How the attempts of one CPU set share its cores. Work and time are in shards on one core."""

import heapq
from collections.abc import Iterable, Sequence

SERIAL_FRACTION = 0.06
"""The part of an attempt that further threads do not shorten."""
_LATE_FACTOR = 1.2
"""Relative to the mean work of a thread."""


def get_speedup(thread_count: float) -> float:
    return 1 / (SERIAL_FRACTION + (1 - SERIAL_FRACTION) / thread_count)


def estimate_duration(
    work: float, works: Iterable[float], core_count: int, max_threads: int
) -> float:
    """Return when an attempt with `work` ends, if it inherits the cores of those that end before.

    `works` has the remaining work of every attempt of the set, this one included.
    """
    shared = sum(min(work, other) for other in works) / core_count
    parallel = max(shared, work / max_threads)
    return max(shared, SERIAL_FRACTION * work + (1 - SERIAL_FRACTION) * parallel)


def divide_threads(
    works: Sequence[float], core_count: int, thread_limit: int, max_threads: int
) -> list[int]:
    """Give each attempt a thread, and each further core to the attempt that would end last.

    An attempt that would still end much later gets threads beyond the cores, up to `thread_limit`
    in all. It then catches up at the others' cost, and their sums need not wait for its own.
    """
    counts = [1] * len(works)
    heap = [(-work, index) for index, work in enumerate(works)] if max_threads > 1 else []
    heapq.heapify(heap)
    for thread_count in range(len(works), max(core_count, thread_limit)):
        mean_work = sum(works) / max(1, thread_count)
        if not heap or (thread_count >= core_count and -heap[0][0] <= _LATE_FACTOR * mean_work):
            break
        _, index = heapq.heappop(heap)
        counts[index] += 1
        if counts[index] < max_threads:
            heapq.heappush(heap, (-works[index] / counts[index], index))
    return counts
