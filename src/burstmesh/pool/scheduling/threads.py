"""How the attempts of one CPU set share its cores. Work and time are in shards on one core."""

import math
from collections.abc import Collection, Iterable, Sequence

SERIAL_FRACTION = 0.06
"""The part of an attempt that further threads do not shorten."""
_LATE_FACTOR = 1.2
"""Relative to the mean work of a thread."""
_MIN_LAG = 0.08
"""About the work of two report intervals. A smaller lag is noise."""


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


def divide_threads(works: Sequence[float], core_count: int, max_threads: int) -> list[int]:
    """Give each attempt a thread, and each further core to the attempt that would end last."""
    counts = [1] * len(works)
    for _ in range(min(core_count, max_threads * len(works)) - len(works)):
        indices = (index for index, count in enumerate(counts) if count < max_threads)
        counts[max(indices, key=lambda index: works[index] / counts[index])] += 1
    return counts


def count_needed_threads(work: float, typical_work: float, is_retry: bool) -> float:
    """An attempt needs enough to end with one that has `typical_work` and one thread.

    A retry must catch up within about two report intervals, since its group sends nothing before.
    """
    ending_count = work / max(_LATE_FACTOR * typical_work, 1e-9)
    return max(ending_count, (work - typical_work) / _MIN_LAG if is_retry else 0.0)


def share_cores(
    works: Sequence[float], demands: Sequence[float], core_count: int, max_threads: int
) -> list[int]:
    """Divide the cores between two steps. The first attempts are the older one's, with `demands`.

    The newer step gets the remaining cores, and its least advanced attempts pause without one.
    """
    older, newer = works[: len(demands)], works[len(demands) :]
    counts = [min(max(1, math.ceil(demand)), max_threads) for demand in demands]
    older_core_count = max(min(sum(counts), core_count), core_count - len(newer))
    if older_core_count != sum(counts):
        counts = divide_threads(older, older_core_count, max_threads)
    if (free_count := core_count - sum(counts)) >= len(newer):
        return counts + divide_threads(newer, free_count, max_threads)
    computing = sorted(range(len(newer)), key=newer.__getitem__)[: max(0, free_count)]
    return counts + [int(index in computing) for index in range(len(newer))]


def prefer_late_attempts(
    works: Sequence[float],
    counts: list[int],
    late_indices: Sequence[int],
    core_count: int,
    max_threads: int,
    retry_indices: Collection[int] = (),
) -> None:
    """Pause the most advanced attempts, and give their cores to those far behind.

    A chunk's sum needs every attempt, so one late attempt leaves the links idle, and then
    overloads them. Only the attempts with `late_indices` can use further threads now.
    """
    mean_work = sum(works) / sum(counts)

    def measure_lateness(index: int) -> float:
        """Return the threads that the attempt needs, relative to those that it has."""
        return count_needed_threads(works[index], mean_work, index in retry_indices) / counts[index]

    leaders = sorted((i for i, n in enumerate(counts) if n == 1), key=works.__getitem__)
    while indices := [i for i in late_indices if 0 < counts[i] < max_threads]:
        index = max(indices, key=measure_lateness)
        paused = leaders[: 1 + max(0, sum(counts) - core_count)]
        is_late = measure_lateness(index) > 1
        if not (is_late and paused and works[index] - works[paused[-1]] > _MIN_LAG):
            return
        counts[index] += 1
        for leader in paused:
            counts[leader] = 0
        leaders = [leader for leader in leaders if counts[leader] == 1]
