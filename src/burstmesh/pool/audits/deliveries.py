"""Remembers which workers have computed the results that have left the pool in recent steps."""

from collections import defaultdict
from collections.abc import Callable

from burstmesh.pool.context import Worker
from burstmesh.pool.sources import Attempt

_KEPT_STEP_COUNT = 3


class DeliveryLog:
    def __init__(self) -> None:
        self._entries: defaultdict[int, set[tuple[bool, range, Worker]]] = defaultdict(set)
        """By step: whether it was a repetition, the shards, and a worker that has affected them."""

    def start_step(self, step: int) -> None:
        for old_step in [s for s in self._entries if s < step - _KEPT_STEP_COUNT]:
            del self._entries[old_step]

    def add_attempt(self, attempt: Attempt) -> None:
        task = attempt.task
        self._entries[attempt.step].update(
            (task.is_audit, task.indices, w) for w in attempt.lineage
        )

    def list_producers(
        self, step: int, indices: range, is_repetition: bool = False
    ) -> list[Worker]:
        """Return the workers of the sums over `indices`, or those of their repetitions."""
        workers = {
            worker
            for is_audit, other, worker in self._entries[step]
            if is_audit == is_repetition
            and other.start < indices.stop
            and indices.start < other.stop
        }
        return sorted(workers, key=lambda worker: worker.ready_at)

    def take_untrusted_steps(self, is_trusted: Callable[[Worker], bool]) -> list[int]:
        """Return and forget the steps with a sum of a worker that is no longer trusted."""
        steps = [
            step
            for step, entries in sorted(self._entries.items())
            if not all(is_repetition or is_trusted(w) for is_repetition, _, w in entries)
        ]
        for step in steps:
            del self._entries[step]
        return steps
