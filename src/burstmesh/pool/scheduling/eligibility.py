"""Which workers can check a result of others."""

from collections.abc import Callable, Collection, Iterator
from functools import cached_property

from burstmesh.pool.context import Worker
from burstmesh.pool.domains import is_independent
from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.workers import WorkerManager


class Eligibility:
    """Belongs to one pass over the audits, in which it examines each worker's health once.

    It chooses among all workers, although `list_workers` returns only those that may compute the
    step now. Otherwise a later open step would have less independent audits than the oldest one.
    """

    def __init__(
        self, manager: WorkerManager, estimator: Estimator, list_workers: Callable[[], list[Worker]]
    ) -> None:
        self._manager = manager
        self._estimator = estimator
        self._list_workers = list_workers

    def create_filter(self, avoided_workers: Collection[Worker]) -> Callable[[Worker], bool]:
        """Accept other machines. The peer's comes last, since the verifier votes for it.

        Those of the same CPU type come first, since only they reveal an error of a few bits.
        A suspect host is accepted only if the peer's machine would otherwise audit itself.
        """
        manager, healthy = self._manager, self._healthy_workers

        def is_other(worker: Worker) -> bool:
            return worker in healthy and worker not in avoided_workers

        def is_on_other_machine(worker: Worker) -> bool:
            return is_other(worker) and all(
                is_independent(worker, w)
                or (manager.is_peer_host(w) and not manager.is_on_peer_machine(worker))
                for w in avoided_workers
            )

        def is_remote(worker: Worker) -> bool:
            return is_on_other_machine(worker) and not manager.is_on_peer_machine(worker)

        cpu_types = {worker.cpu_type for worker in avoided_workers} - {""}

        def has_same_cpu_type(worker: Worker) -> bool:
            return worker.cpu_type in cpu_types and is_remote(worker)

        def is_responsive_remote(worker: Worker) -> bool:
            return worker in self._responsive_workers and not manager.is_on_peer_machine(worker)

        def is_beside_peer(worker: Worker) -> bool:
            return is_other(worker) and manager.is_peer_host(worker)

        filters = [has_same_cpu_type] * bool(cpu_types) + [is_remote, is_on_other_machine]
        if all(map(manager.is_on_peer_machine, avoided_workers)):
            filters.append(is_responsive_remote)
        candidates = self._responsive_workers
        return next((accept for accept in filters if any(map(accept, candidates))), is_beside_peer)

    def iterate_workers(self, avoided_workers: Collection[Worker]) -> Iterator[Worker]:
        return filter(self.create_filter(avoided_workers), self._responsive_workers)

    def are_all_absent(self, avoided_workers: Collection[Worker]) -> bool:
        """Return whether workers are eligible, but none may compute the step yet."""
        if not self._absent_workers:
            return False
        workers = set(self.iterate_workers(avoided_workers))
        return bool(workers) and workers <= self._absent_workers

    @cached_property
    def _absent_workers(self) -> set[Worker]:
        return set(self._responsive_workers).difference(self._list_workers())

    @cached_property
    def _healthy_workers(self) -> dict[Worker, None]:
        is_suspect = self._manager.ledger.is_suspect
        return {worker: None for worker in self._responsive_workers if not is_suspect(worker)}

    @cached_property
    def _responsive_workers(self) -> dict[Worker, None]:
        estimator = self._estimator
        return {
            worker: None
            for worker in self._manager.list_computing()
            if not (estimator.is_silent(worker) or estimator.get_link_delay_s(worker))
        }
