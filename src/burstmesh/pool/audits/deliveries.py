"""Remembers whose unconfirmed terms have left the pool, while their steps may be uncommitted."""

from collections import defaultdict
from collections.abc import Callable, Iterable

from burstmesh.pool.context import Worker


class DeliveryLog:
    def __init__(self) -> None:
        self._workers: defaultdict[int, set[Worker]] = defaultdict(set)

    def start_step(self, step: int) -> None:
        """The pool is at most two steps ahead of the peer's committed step."""
        for committed_step in [s for s in self._workers if s < step - 1]:
            del self._workers[committed_step]

    def add_workers(self, step: int, workers: Iterable[Worker]) -> None:
        self._workers[step].update(workers)

    def retract_steps(self, is_doubted: Callable[[Worker], bool], first_step: int) -> list[int]:
        """Forget and return the steps that have an unconfirmed term of a doubted worker."""
        steps = [
            s
            for s, workers in sorted(self._workers.items())
            if s >= first_step and any(map(is_doubted, workers))
        ]
        for step in steps:
            del self._workers[step]
        return steps
