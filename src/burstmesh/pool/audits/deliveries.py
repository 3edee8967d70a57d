"""Holds the mesh's proposals during a doubt, and retracts the sums of doubted workers."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.listener import PoolListener
from burstmesh.transfer.messages import Host


class DeliveryLog:
    def __init__(
        self, context: PoolContext, listener: PoolListener, has_doubt: Callable[[], bool]
    ) -> None:
        self.is_held = False
        self._context = context
        self._listener = listener
        self._has_doubt = has_doubt
        self._workers: defaultdict[int, set[Worker]] = defaultdict(set)
        """For each step that may be uncommitted, those whose unconfirmed terms have left."""

    def start_step(self, step: int) -> None:
        """The peer has committed every step before the one that produces the weights of `step`."""
        version_step = self._context.run.get_version_step(step)
        for committed_step in [s for s in self._workers if s < version_step]:
            del self._workers[committed_step]

    def add_workers(self, step: int, workers: Iterable[Worker]) -> None:
        self._workers[step].update(workers)

    def update_hold(self, may_release: bool = False) -> None:
        """Only a reconciliation ends a hold, so that every retraction precedes that."""
        has_doubt = self._has_doubt()
        if has_doubt != self.is_held and (has_doubt or may_release):
            self.is_held = has_doubt
            if has_doubt:
                self._context.record_event("hold")
            self._listener.handle_pool_hold(has_doubt)

    def retract_steps(
        self, hosts: Collection[Host], is_doubted: Callable[[Worker], bool], first_step: int = 0
    ) -> None:
        """Report `hosts`, with the steps that have an unconfirmed term of a doubted worker."""
        entries = sorted(self._workers.items())
        steps = [s for s, workers in entries if s >= first_step and any(map(is_doubted, workers))]
        for step in steps:
            del self._workers[step]
        if steps:
            self._context.record_event("late_audit")
        names = ", ".join(dict.fromkeys(host.name for host in hosts))
        self._listener.handle_pool_accusation(names, steps)
