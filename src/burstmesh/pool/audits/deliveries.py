"""Remembers whose unconfirmed terms have left the pool, while their steps may be uncommitted."""

from collections import defaultdict
from collections.abc import Iterable

from burstmesh.pool.context import Worker
from burstmesh.pool.workers import WorkerManager


class DeliveryLog:
    """Every attempt at a retracted step is audited, so only an exclusion retracts it again.

    That bounds the retractions of a step by the number of hosts.
    """

    def __init__(self, manager: WorkerManager) -> None:
        self.retracted_steps: set[int] = set()
        self._manager = manager
        self._workers: defaultdict[int, set[Worker]] = defaultdict(set)

    def start_step(self, step: int) -> None:
        """The pool is at most two steps ahead of the peer's committed step."""
        self.retracted_steps = {s for s in self.retracted_steps if s >= step - 1}
        for committed_step in [s for s in self._workers if s < step - 1]:
            del self._workers[committed_step]

    def add_workers(self, step: int, workers: Iterable[Worker]) -> None:
        self._workers[step].update(workers)

    def retract_doubted_steps(self) -> list[int]:
        """Return the steps that have an unconfirmed term of a suspect or excluded host."""
        steps = [
            step
            for step, workers in sorted(self._workers.items())
            if any(map(self._manager.is_excluded, workers))
            or (
                step not in self.retracted_steps
                and any(map(self._manager.ledger.is_suspect, workers))
            )
        ]
        for step in steps:
            self.retracted_steps.add(step)
            del self._workers[step]
        return steps
