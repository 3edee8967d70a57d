"""Admits workers, and excludes the hosts that compute wrong results."""

import logging
from collections.abc import Callable, Collection, Sequence

from burstmesh.errors import ProtocolError
from burstmesh.launch.launcher import Launcher
from burstmesh.model.factory import hash_factory
from burstmesh.model.function_sample import get_function_sample
from burstmesh.pool.check_failures import CheckFailures
from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.domains import Level, choose_exclusion_keys, list_host_keys, select_outside
from burstmesh.pool.evidence import EvidenceLedger
from burstmesh.pool.kernels import KernelLog
from burstmesh.pool.launches import ID_PREFIX, Launches
from burstmesh.pool.presence import HostPresence
from burstmesh.pool.sources import Task
from burstmesh.runtime import Link
from burstmesh.transfer.messages import Host, Registration, Rejection, Report, Setup

logger = logging.getLogger(__name__)

_EXIT_GRACE_S = 1.0
"""How long a disconnected worker may take to exit by itself, which preserves its exit status."""
_MAX_CPU_SET_COUNT = 4096
"""The machine ids of this many of the latest CPU sets are kept."""


class WorkerManager:
    def __init__(
        self,
        context: PoolContext,
        launcher: Launcher | None,
        peer_beacon: str,
        ledger: EvidenceLedger,
        on_removal: Callable[[], None],
        on_verdict: Callable[[Worker], None],
    ) -> None:
        self.connected: dict[Link, Worker] = {}
        self.ready: dict[Worker, None] = {}
        """The connected workers that have sent a report, oldest first."""
        self.ledger = ledger
        self.boots = ledger.boots
        self.check_failures = CheckFailures(context)
        self.presence = HostPresence(context, ledger.evidence.failure_domains, self.check_failures)
        self.launches = Launches(context, launcher, self._disconnect_worker)
        self._context = context
        self._kernels = KernelLog()
        self._peer_beacon = peer_beacon
        self._on_removal = on_removal
        self._on_verdict = on_verdict
        self._machine_ids: dict[tuple[str, str], str] = {}
        """By failure domain and CPU set id, oldest first."""
        self._neighbors: dict[Worker, dict[str, Worker]] = {}
        """For each worker that is not ready, the owners of the beacons in its Setup."""
        self._factory_digest = hash_factory(context.run)
        self._function_sample = get_function_sample(context.run)
        self._worker_seconds = 0.0
        self._accounted_at = context.runtime.get_time()

    def get_worker_seconds(self) -> float:
        """Return the total time for which workers have been connected."""
        now = self._context.runtime.get_time()
        self._worker_seconds += len(self.connected) * (now - self._accounted_at)
        self._accounted_at = now
        return self._worker_seconds

    def list_computing(self) -> list[Worker]:
        return [worker for worker in self.ready if not worker.registration.is_aggregator]

    def handle_registration(self, link: Link, registration: Registration) -> None:
        worker_id, plan = registration.worker_id, self._context.plan
        if link in self.connected:
            if self.connected[link].registration != registration:
                raise ProtocolError(f"worker {worker_id!r} has registered twice")
        elif worker_id in self.launches.released:
            link.close()  # Its termination is under way, and is no error.
        elif reason := self._find_rejection_reason(registration):
            self.launches.show_error(f"refused worker {worker_id}", reason)
            link.send(Rejection(reason))
            self._context.runtime.call_later(_EXIT_GRACE_S, link.close)
        else:
            self.get_worker_seconds()
            self.launches.handle_connection(worker_id)
            plan = plan.convert_for_aggregator() if registration.is_aggregator else plan
            worker = self.connected[link] = Worker(link, registration, plan, registration.beacon)
            if changed := self._kernels.add_worker(worker):
                self.presence.forget_workers(changed.__contains__)
            others = (*self.ready, *self._neighbors)
            neighbors = {w.registration.beacon: w for w in others if w.host == worker.host}
            self._neighbors[worker], beacons = neighbors, (self._peer_beacon, *neighbors)
            run = self._context.run.get_settings(0)
            link.send(Setup(run, plan, self._factory_digest, beacons, self._function_sample))

    def handle_report(self, worker: Worker, report: Report) -> None:
        worker.report = report
        self.boots.add_report(worker.host)
        worker.has_weights |= len(report.held_weights) == len(self._context.layout.chunks)
        if worker not in self.ready:
            neighbors = self._neighbors.pop(worker)
            if beacon := report.reached_beacon:
                owner = neighbors.get(beacon)
                worker.memory_domain = owner.memory_domain if owner else beacon
            self._assign_machine_id(worker)
            self.ledger.restore_suspicions(worker)
            self.ready[worker] = None
            self.launches.handle_ready(worker.name)

    def remove_worker(self, worker: Worker) -> None:
        self.get_worker_seconds()
        self.connected.pop(worker.link, None)
        self.ready.pop(worker, None)
        self._neighbors.pop(worker, None)
        worker.link.close()

        def terminate_worker() -> None:
            self.launches.terminate_worker(worker.name)

        self._context.runtime.call_later(_EXIT_GRACE_S, terminate_worker)
        self._on_removal()

    def replace_worker(self, worker: Worker) -> bool:
        """End `worker`. Return False, and keep it, if nobody would start another in its place."""
        if self.launches.terminate_worker(worker.name):
            return True
        if worker.registration.is_replaceable:
            self.remove_worker(worker)
        return worker.registration.is_replaceable

    def handle_loss(self, worker: Worker) -> None:
        if worker in self.ready and worker.name not in self.launches.released:
            self._context.record_event("death", worker)
        self.remove_worker(worker)

    def update_presence(self, responsive: Collection[Worker], sample_timeout_s: float) -> None:
        self.presence.update_workers(responsive, sample_timeout_s)
        starting = (worker for worker in self._neighbors if not worker.registration.is_aggregator)
        self.presence.add_starting_host(starting)
        domains = tuple(self.presence.list_failure_domains())
        if domains != self.ledger.evidence.failure_domains:
            self.ledger.update_evidence(failure_domains=domains)

    def accuse_workers(self, lineage: Sequence[Worker], reason: str) -> None:
        """A wrong result convicts its machine only if it can have come from no other."""
        if len({worker.machine_id for worker in lineage}) == 1:
            self.exclude_host(lineage[0], reason)
        else:
            admitted = [worker for worker in lineage if not self.is_excluded(worker)]
            self.ledger.add_suspects(admitted, reason, Level.NONE)

    def exclude_host(self, faulty_worker: Worker, reason: str) -> None:
        """Refuse the worker's host from now on. If there is no other, end only the worker."""
        if self.is_excluded(faulty_worker):
            return
        name, keys = faulty_worker.host.name, choose_exclusion_keys(faulty_worker, self.ready)
        if not keys and self.presence.has_independent([faulty_worker], Level.FAILURE_DOMAIN):
            keys = list_host_keys(faulty_worker.registration)
        action = "excluding the host" if keys else "ending the worker: there is no other host"
        logger.error("worker %s on host %s %s; %s", faulty_worker.name, name, reason, action)
        self._context.record_event("faulty_worker", faulty_worker, host=name, reason=reason)
        other_domains = self._list_other_domains(faulty_worker.host)
        self.ledger.add_verdict(faulty_worker, reason, keys, other_domains, self.ready)
        for worker in list(self.connected.values()):
            if worker is faulty_worker or self.is_excluded(worker):
                self.remove_worker(worker)
        self.presence.forget_workers(self.is_excluded)
        self._on_verdict(faulty_worker)

    def is_excluded(self, worker: Worker) -> bool:
        return self.ledger.find_exclusion_reason(worker.registration) is not None

    def get_check_level(self, workers: Collection[Worker]) -> Level:
        """Return the level at which a required check must be independent of `workers`."""
        return min(self.presence.get_level(is_sample=False), self.ledger.get_level(workers))

    def list_eligible(self, task: Task) -> list[Worker]:
        """A check gets a worker of a failing host only if there is no other."""
        workers = self.list_computing()
        workers = select_outside(workers, task.avoided_workers, task.independence_level)
        is_failing = self.check_failures.is_failing
        return [w for w in workers if not (task.avoided_workers and is_failing(w))] or workers

    def close(self) -> None:
        self.launches.close()
        for worker in list(self.connected.values()):
            self.remove_worker(worker)

    def _list_other_domains(self, host: Host) -> set[str]:
        """Return the pool's failure domains that are known not to be the machine of `host`."""
        domains = {worker.host.failure_domain for worker in self.list_computing()}
        domains |= {*self.presence.list_failure_domains()} - {host.name, host.boot_id}
        return domains - {host.failure_domain, *self.boots.list_later_domains(host)}

    def _find_rejection_reason(self, registration: Registration) -> str | None:
        worker_id, cap_bytes = registration.worker_id, registration.memory_cap_bytes
        if worker_id.startswith(ID_PREFIX) and worker_id not in self.launches.pending:
            return "its worker id is stale: this peer is not waiting for that launch"
        if any(worker.name == worker_id for worker in self.connected.values()):
            return "its worker id is in use"
        if reason := self.ledger.find_exclusion_reason(registration):
            return (
                f"host {registration.host.name} is excluded: one of its workers {reason}; "
                "after a repair, run `burstmesh readmit` on the peer"
            )
        needed_bytes = sum(self._context.plan.get_budgets().values())
        if cap_bytes is not None and cap_bytes < needed_bytes:
            return (
                f"its memory cap of {cap_bytes} bytes is below the {needed_bytes} "
                "bytes that launcher.worker_memory in peer.toml leads to"
            )
        return None

    def _assign_machine_id(self, worker: Worker) -> None:
        key = (worker.host.failure_domain, worker.cpu_set.set_id)
        known_id = self._machine_ids.pop(key, worker.memory_domain)
        neighbors = (w.machine_id for w in self.ready if w.memory_domain == worker.memory_domain)
        worker.machine_id = self._machine_ids[key] = next(neighbors, known_id)
        if len(self._machine_ids) > _MAX_CPU_SET_COUNT:
            del self._machine_ids[next(iter(self._machine_ids))]

    def _disconnect_worker(self, worker_id: str) -> None:
        for worker in [worker for worker in self.connected.values() if worker.name == worker_id]:
            self.handle_loss(worker)
