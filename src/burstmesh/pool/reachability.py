"""Which workers' addresses other workers cannot connect to.

No weights or sums are routed to such an address, so two probers dial it in every step, and the
verdict ends when both have a link. Nothing waits for a probe.
"""

from collections import defaultdict
from collections.abc import Collection

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.scheduling.estimates import Estimator

_WITNESS_COUNT = 2
"""The failed dials that begin a verdict, and the successful probes that end it."""


class Reachability:
    def __init__(self, context: PoolContext, estimator: Estimator) -> None:
        self._context = context
        self._estimator = estimator
        self._probers: dict[Worker, list[Worker]] = {}
        """For each unreachable worker. A cut may affect only the workers whose dials have failed,
        so they remain the probers while they answer the peer."""

    def is_unreachable(self, worker: Worker) -> bool:
        return worker in self._probers

    def list_probed_addresses(self, prober: Worker) -> tuple[str, ...]:
        return tuple(_get_address(w) for w, probers in self._probers.items() if prober in probers)

    def start_generation(self) -> None:
        self._probers = {
            worker: probers
            for worker, probers in self._probers.items()
            if not all(_get_address(worker) in prober.report.reachable for prober in probers)
        }

    def update_workers(self, workers: Collection[Worker]) -> None:
        dialers: defaultdict[str, list[Worker]] = defaultdict(list)
        for worker in workers:
            # An earlier generation's report could renew a verdict that has just ended.
            if worker.report.generation == self._context.generation:
                for address in worker.report.unreachable:
                    dialers[address].append(worker)
        previous, self._probers = self._probers, {}
        for worker in workers:
            failed = dialers[_get_address(worker)]
            if worker in previous:
                self._probers[worker] = self._choose_probers(worker, previous[worker], workers)
            elif len(failed) >= _WITNESS_COUNT and not self._estimator.get_silence_s(worker):
                self._probers[worker] = failed[:_WITNESS_COUNT]

    def _choose_probers(
        self, target: Worker, current: list[Worker], workers: Collection[Worker]
    ) -> list[Worker]:
        is_silent = self._estimator.is_silent
        if len(current) == _WITNESS_COUNT and all(
            prober in workers and not is_silent(prober) for prober in current
        ):
            return current
        domains = {prober.memory_domain for prober in current}
        candidates = [
            w for w in workers if w.memory_domain != target.memory_domain and not is_silent(w)
        ]
        candidates.sort(key=lambda w: (w not in current, w.memory_domain not in domains))
        return candidates[:_WITNESS_COUNT]


def _get_address(worker: Worker) -> str:
    return worker.registration.address or ""
