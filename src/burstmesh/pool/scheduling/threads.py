"""How the attempts of one CPU set share its cores. Work and time are in shards on one core."""

from collections.abc import Iterable, Sequence

SERIAL_FRACTION = 0.06
"""The part of an attempt that further threads do not shorten."""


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


def divide_cores(
    works: Sequence[float], core_count: int, max_threads: int, max_lag: float
) -> list[int]:
    """Return the threads of attempts with the remaining `works`: the least advanced come first.

    An attempt gets a further thread before one that leads it by `max_lag` gets its first. One with
    less work than that left keeps a thread, so that its worker is soon free.
    """
    claims = sorted(
        (thread_index > 0 or work > max_lag, thread_index * max_lag - work, index)
        for index, work in enumerate(works)
        for thread_index in range(min(max_threads, core_count))
    )
    counts = [0] * len(works)
    for *_, index in claims[: max(0, core_count)]:
        counts[index] += 1
    return counts
