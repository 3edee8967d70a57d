"""Admits workers, and finds the machine of each."""

import itertools
from collections import Counter
from collections.abc import Callable

from msgspec.structs import replace

from burstmesh.config.run import DataConfig
from burstmesh.errors import ProtocolError
from burstmesh.launch.launcher import Launcher
from burstmesh.model.factory import hash_factory
from burstmesh.model.function_sample import get_function_sample
from burstmesh.model.weights import get_largest_stage_bytes, get_weight_bytes
from burstmesh.pool.audits.local_worker import AuditWorkerLaunches, PrepareLauncher
from burstmesh.pool.context import AUDIT_WORKER_PREFIX, ID_PREFIX, PoolContext, Worker
from burstmesh.pool.domains import is_same_domain
from burstmesh.pool.fault_records import FaultLedger
from burstmesh.pool.launches import Launches
from burstmesh.pool.plan_fallback import PlanFallback
from burstmesh.runtime import Link
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.transfer.messages import (
    CanarySpec,
    Host,
    Registration,
    Rejection,
    Report,
    Setup,
    WeightDigests,
)
from burstmesh.transfer.shared_memory import SharedMemory
from burstmesh.worker.cache_plans import plan_cache, plan_mapping_worker, plan_reducer

_EXIT_GRACE_S = 1.0
"""How long a disconnected worker may take to exit by itself, which preserves its exit status."""
RESTART_TIMEOUT_S = 30.0
"""For this long, audits expect a host that has lost its workers to start others."""
_MAX_CPU_SET_COUNT = 4096
"""The hosts and machine ids of this many of the latest CPU sets are kept."""


class WorkerManager:
    def __init__(
        self,
        context: PoolContext,
        launcher: Launcher | None,
        prepare_audit_launcher: PrepareLauncher | None,
        peer_memory: SharedMemory,
        ledger: FaultLedger,
        on_removal: Callable[[], None],
    ) -> None:
        self.connected: dict[Link, Worker] = {}
        self.ready: dict[Worker, None] = {}
        """The connected workers that have sent a report, oldest first."""
        self.ledger = ledger
        self.is_run_finished = False
        """Whether the pilots have been told to exit."""
        self._plan_fallback = PlanFallback(context, self._remove_workers)
        callbacks = (self._disconnect_worker, self._plan_fallback.handle_memory_kill)
        self.launches = Launches(context, launcher, *callbacks)
        self.audit_launches = AuditWorkerLaunches(context, prepare_audit_launcher, *callbacks)
        self._context = context
        self._peer_memory = peer_memory
        self._on_removal = on_removal
        self._machine_ids: dict[tuple[str, str], str] = {}
        """By failure domain and CPU set id, oldest first."""
        self._hosts: dict[Host, None] = {}
        """Those of all workers so far, oldest first."""
        self._report_numbers = itertools.count(1)
        self._registration_counts: Counter[str] = Counter()
        """Of computing workers, by the id of each CPU set that has a connected one."""
        self._losses: dict[str, tuple[float, Worker]] = {}
        """By machine id: when it last lost a computing worker, and which."""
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

    def is_trusted(self, worker: Worker) -> bool:
        """Return whether its host is neither quarantined nor excluded."""
        ledger, registration = self.ledger, worker.registration
        return not (ledger.find_quarantine(registration) or ledger.find_exclusion(registration))

    def get_launches(self, worker_id: str) -> Launches:
        return self.audit_launches if worker_id.startswith(AUDIT_WORKER_PREFIX) else self.launches

    def update_audit_worker(self, has_other_lab: bool) -> None:
        workers, peer_domain = self.list_computing(), self._peer_memory.beacon
        self.audit_launches.update_need(workers, peer_domain, has_other_lab)

    def list_computing(self) -> list[Worker]:
        """Return the workers that may compute tasks."""
        return [worker for worker in self.list_repeating() if not worker.is_audit_worker]

    def list_repeating(self) -> list[Worker]:
        """Return the workers whose repetitions count."""
        workers = [worker for worker in self.ready if not worker.registration.is_aggregator]
        return (
            list(filter(self.is_trusted, workers)) if self.ledger.records.quarantines else workers
        )

    def list_quarantined(self) -> list[Worker]:
        return [w for w in self.ready if not (w.registration.is_aggregator or self.is_trusted(w))]

    def list_recently_lost(self) -> list[Worker]:
        """Return a worker of each trusted machine that has lost one within RESTART_TIMEOUT_S."""
        earliest = self._context.get_time() - RESTART_TIMEOUT_S
        self._losses = {key: loss for key, loss in self._losses.items() if loss[0] > earliest}
        return [worker for _, worker in self._losses.values() if self.is_trusted(worker)]

    def list_sibling_names(self, host: Host) -> frozenset[str]:
        """Return the other names that the kernel of `host` has had."""
        return frozenset(h.name for h in self._hosts if is_same_domain(h, host)) - {host.name}

    def _build_setup(self) -> Setup:
        """Workers read no data, and the lists of files can exceed the limit on a message."""
        run, beacons = self._context.run.get_settings(0), (self._peer_memory.beacon,)
        run = replace(run, model=self._context.model, data=DataConfig(), evaluation=None)
        fields = (self._context.plan, self._factory_digest, beacons, self._function_sample)
        return Setup(self._context.session_id, run, *fields)

    def handle_registration(
        self,
        link: Link,
        registration: Registration,
        canary: CanarySpec | None,
        weight_digests: WeightDigests | None,
    ) -> None:
        if registration.killed_worker_id:
            self._plan_fallback.handle_memory_kill(registration.killed_worker_id, is_launched=False)
        worker_id, plan = registration.worker_id, self._choose_plan(registration)
        launches = self.get_launches(worker_id)
        if link in self.connected:
            if self.connected[link].registration != registration:
                raise ProtocolError(f"worker {worker_id!r} has registered twice")
        elif worker_id in launches.released:
            link.close()  # Its termination is under way, and is no error.
        elif reason := self._find_rejection_reason(registration):
            launches.show_error(f"refused worker {worker_id}", reason)
            link.send(Rejection(reason))
            self._context.runtime.call_later(_EXIT_GRACE_S, link.close)
        else:
            self.get_worker_seconds()
            launches.handle_connection(worker_id)
            self._plan_fallback.add_worker(worker_id)
            assert plan
            worker = self.connected[link] = Worker(link, registration, plan, registration.beacon)
            others = (*self.ready, *self._neighbors)
            neighbors = {w.registration.beacon: w for w in others if w.host == worker.host}
            self._neighbors[worker], setup = neighbors, self._build_setup()
            setup = replace(setup, plan=plan, beacons=(*setup.beacons, *neighbors))
            setup = replace(
                setup, weight_digests=weight_digests, cached_stripe=registration.cached_stripe
            )
            link.send(replace(setup, canary=canary, canary_index=self._count_registration(worker)))

    def handle_report(self, worker: Worker, report: Report) -> None:
        is_complete = len(report.held_weights) == len(self._context.layout.chunks)
        previous = (worker.report.generation, worker.report.held_weights)
        is_new = previous != (report.generation, report.held_weights)
        if is_complete and is_new and worker.registration.cached_stripe:
            self._context.record_event("weights_received", worker, generation=report.generation)
        worker.report, worker.heard_at = report, next(self._report_numbers)
        worker.has_weights |= is_complete
        if worker not in self.ready:
            self.locate_worker(worker, report.reached_beacon)
            if self._context.model.engine != "native":
                worker.cpu_type = report.cpu_type or worker.machine_id
                worker.has_equal_cores = bool(report.cpu_type)
            self.ready[worker], worker.ready_at = None, worker.heard_at
            self.get_launches(worker.name).handle_ready(worker.name)

    def locate_worker(self, worker: Worker, reached_beacon: str | None) -> None:
        """Set the memory domain and the machine id of a worker that has neither yet."""
        if (neighbors := self._neighbors.pop(worker, None)) is None:
            return
        if reached_beacon:
            owner = neighbors.get(reached_beacon)
            worker.memory_domain = owner.memory_domain if owner else reached_beacon
        self._assign_machine_id(worker)
        self._hosts[worker.host] = self._hosts.pop(worker.host, None)
        if len(self._hosts) > _MAX_CPU_SET_COUNT:
            del self._hosts[next(iter(self._hosts))]

    def remove_worker(self, worker: Worker) -> None:
        self.get_worker_seconds()
        will_restart = worker.name not in self.audit_launches.released
        if worker in self.ready and will_restart and not worker.registration.is_aggregator:
            self._losses[worker.machine_id] = self._context.get_time(), worker
        self.connected.pop(worker.link, None)
        self.ready.pop(worker, None)
        self._neighbors.pop(worker, None)
        worker.link.close()

        def terminate_worker() -> None:
            self.get_launches(worker.name).terminate_worker(worker.name)

        self._context.runtime.call_later(_EXIT_GRACE_S, terminate_worker)
        self._on_removal()

    def replace_worker(self, worker: Worker) -> bool:
        """End `worker`. Return False, and keep it, if nobody would start another in its place."""
        if self.get_launches(worker.name).terminate_worker(worker.name):
            return True
        if worker.registration.is_replaceable:
            self.remove_worker(worker)
        return worker.registration.is_replaceable

    def handle_loss(self, worker: Worker) -> None:
        is_released = worker.name in self.get_launches(worker.name).released
        if worker in self.ready and not (is_released or self.is_run_finished):
            self._context.record_event("death", worker)
        self.remove_worker(worker)

    def close(self) -> None:
        self.launches.close()
        self.audit_launches.close()
        self._remove_workers()

    def _remove_workers(self) -> None:
        for worker in list(self.connected.values()):
            self.remove_worker(worker)

    def _count_registration(self, worker: Worker) -> int:
        """Return the number of earlier computing workers of the CPU set of `worker`."""
        counts, set_id = self._registration_counts, worker.cpu_set.set_id
        for absent_id in counts.keys() - {w.cpu_set.set_id for w in self.connected.values()}:
            del counts[absent_id]
        earlier_count = counts[set_id]
        counts[set_id] += not worker.registration.is_aggregator
        return earlier_count

    def _choose_plan(self, registration: Registration) -> MemoryPlan | None:
        context = self._context
        plan, layout, precision = context.plan, context.layout, context.run.precision
        if stripe := registration.cached_stripe:
            return plan_cache(plan, [get_weight_bytes(c, precision) for c in layout.chunks], stripe)
        if registration.is_aggregator:
            plan = plan_reducer(plan) if registration.maps_caches else plan.convert_for_aggregator()
            return plan.add_totals(layout.size) if registration.total_location else plan
        if registration.maps_caches:
            return plan_mapping_worker(plan, get_largest_stage_bytes(layout, precision))
        return plan

    def _find_rejection_reason(self, registration: Registration) -> str | None:
        worker_id, cap_bytes = registration.worker_id, registration.memory_cap_bytes
        pending_ids = self.get_launches(worker_id).pending
        if worker_id.startswith(ID_PREFIX) and worker_id not in pending_ids:
            return "its worker id is stale: this peer is not waiting for that launch"
        if any(worker.name == worker_id for worker in self.connected.values()):
            return "its worker id is in use"
        if exclusion := self.ledger.find_exclusion(registration):
            return (
                f"host {registration.host.name} is excluded: one of its workers "
                f"{exclusion.reason}; after a repair, run `burstmesh readmit` on the peer"
            )
        if self._context.plan_error:
            return self._context.plan_error
        if not self._choose_plan(registration):
            return "its stripe of the weights exceeds launcher.worker_memory in peer.toml"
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
