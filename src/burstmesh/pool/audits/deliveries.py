"""Remembers which attempts have computed the results that have left the pool in recent steps."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable

from burstmesh.pool.context import Worker
from burstmesh.pool.sources import Attempt

_KEPT_STEP_COUNT = 3


class DeliveryLog:
    def __init__(self) -> None:
        self._results: defaultdict[tuple[int, int, bool], list[Collection[Attempt]]]
        self._results = defaultdict(list)
        """The attempts of each delivery, by step, gradient index and `is_repetition`."""
        self._sum_attempts: defaultdict[int, set[Attempt]] = defaultdict(set)
        """By step: those with a term in a sum, since the step was last reported as untrusted."""

    def start_step(self, step: int) -> None:
        for key in [key for key in self._results if key[0] < step - _KEPT_STEP_COUNT]:
            del self._results[key]
            self._sum_attempts.pop(key[0], None)

    def add_result(
        self, step: int, gradient_index: int, attempts: Collection[Attempt], is_repetition: bool
    ) -> None:
        self._results[step, gradient_index, is_repetition].append(attempts)
        if not is_repetition:
            self._sum_attempts[step].update(attempts)

    def list_producers(self, step: int, indices: range) -> list[Worker]:
        """Return the workers that may have affected any chunk's sum over `indices`."""
        attempts = sorted(self._sum_attempts.get(step, ()), key=lambda attempt: attempt.role_id)
        return list_lineage(attempts, indices)

    def list_latest_producers(
        self, step: int, indices: range, gradient_index: int, is_repetition: bool
    ) -> list[Worker]:
        """Return the workers of the latest sum, or repetition, of one chunk over `indices`."""
        deliveries = reversed(self._results.get((step, gradient_index, is_repetition), []))
        return next(filter(None, (list_lineage(attempts, indices) for attempts in deliveries)), [])

    def take_untrusted_steps(self, is_trusted: Callable[[Worker], bool]) -> list[int]:
        """Return the steps that have a sum of a worker that is no longer trusted, each once."""
        steps = [
            step
            for step, attempts in sorted(self._sum_attempts.items())
            if not all(is_trusted(worker) for attempt in attempts for worker in attempt.lineage)
        ]
        for step in steps:
            del self._sum_attempts[step]
        return steps


def list_lineage(attempts: Iterable[Attempt], indices: range) -> list[Worker]:
    """Return the workers that may have affected those `attempts` whose shards overlap `indices`."""
    workers = (
        worker
        for attempt in attempts
        if attempt.task.indices.start < indices.stop and indices.start < attempt.task.indices.stop
        for worker in attempt.lineage
    )
    return list(dict.fromkeys(workers))
