"""Simulated worker processes around the real WorkerSession, and their launcher."""

import itertools
import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Literal, TypeAlias

from burstmesh.config.run import RunConfig
from burstmesh.launch.launcher import ExitKind, LauncherListener, WorkerExit
from burstmesh.model.layout import Layout
from burstmesh.pool.audits.local_worker import AuditWorkerLaunches
from burstmesh.pool.context import AUDIT_WORKER_PREFIX
from burstmesh.pool.pool import PeerCompute
from burstmesh.pool.scheduling.threads import get_speedup
from burstmesh.runtime import Buffer, Identity, Link
from burstmesh.testbed.simulator.engine import FakeCompute, FakeModel, compute_canary
from burstmesh.testbed.simulator.machine import Machine, MachineFile, SimulatedMemory
from burstmesh.testbed.simulator.network import SimulatedHost
from burstmesh.testbed.simulator.runtime import Process, ViolationError
from burstmesh.training.codec import get_max_ordinary_bytes
from burstmesh.transfer.messages import POOL_PROTOCOL, Host, Registration, Setup, Stripe
from burstmesh.worker.meter import BusyMeter
from burstmesh.worker.session import WorkerSession
from burstmesh.worker.worker import WorkerResources

KILL_DELAY_S = 2.0
"""The time from SIGTERM to SIGKILL."""

Naming: TypeAlias = Literal["distinct", "shared", "cloned", "pods"]
"""Machines have their own names, one name, or one name and one boot id. With "pods", each two have
their own names and a common boot id."""


@dataclass(frozen=True, kw_only=True)
class WorkerProfile:
    model: FakeModel = field(default_factory=FakeModel)
    launch_s: float = 0.3
    bytes_per_s: float = 1e5
    cpu_bytes_per_s: float = math.inf
    job_duration_s: float = 0.001
    leaf_probability: float = 0.0
    """The share of workers that accept no connections from other machines."""
    has_shared_interface: bool = False
    workers_per_machine: int = 1
    """With 0, all workers run on the peer's machine."""
    core_count: int | None = None
    """Of each machine. By default it has one for each worker."""
    max_cost_factor: float = 1.0
    """Machines are between 1 and this many times slower than `model` says."""
    has_host_aggregators: bool = False
    version_counts: tuple[int, ...] = (1,)
    """With `has_host_aggregators`, the machines have these numbers of aggregators in turn."""
    cache_count: int = 0
    """The weight caches beside each of those aggregators."""
    aggregator_count: int = 0
    """Aggregators on machines of their own, whose links are as fast as their CPU."""
    can_map_memory: bool = True
    naming: Naming = "distinct"
    has_audit_launcher: bool = False
    """Whether the peer's machine can run an audit worker."""


class SimulatedLauncher:
    """Implements Launcher for the pool that listens on `peer_address` in `peer_host`.

    Like a pilot, it also keeps the aggregators running.
    """

    def __init__(
        self,
        peer_host: SimulatedHost,
        peer_address: str,
        layout: Layout,
        profile: WorkerProfile,
    ) -> None:
        self.peer_host = peer_host
        self.peer_address = peer_address
        self.layout = layout
        self.profile = profile
        self.workers: dict[str, SimulatedWorker] = {}
        self.machines: list[Machine] = []
        self.refuses_launches = False
        self.ports = itertools.count()
        """As with fixed ports, the workers of the peer's next process get the same addresses."""
        self.on_message: Callable[[SimulatedWorker, Link, Any], None] = lambda *_: None
        """Called after a worker has handled a message, so that a fault can occur there."""
        self.on_start: Callable[[SimulatedWorker], None] = lambda _: None
        self.on_load: Callable[[SimulatedWorker], None] = lambda _: None
        """Called before a worker's first canary."""
        self._world = peer_host.process.world
        self._world.counters["machine"] += 1
        name = f"machine-{self._world.counters['machine']}"
        self._peer_machine = Machine(name, profile.core_count or 1 << 10)
        peer_host.machine_name = self._peer_machine.name
        self.peer_memory = SimulatedMemory(self._peer_machine, lambda: peer_host.process.is_alive)
        self._listener: LauncherListener | None = None
        self._audit_listener: LauncherListener | None = None

    def create_peer_compute(self, run: RunConfig) -> PeerCompute:
        canary = compute_canary if run.model.engine == "native" else None
        return PeerCompute(
            canary, None, (lambda: self) if self.profile.has_audit_launcher else None
        )

    def start(self, listener: LauncherListener) -> None:
        if isinstance(listener, AuditWorkerLaunches):
            self._audit_listener = listener
            return
        self._listener = listener
        for _ in range(self.profile.aggregator_count):
            self._launch_worker(None, self._create_machine())

    def launch(self, worker_id: str) -> None:
        size, machine = self.profile.workers_per_machine, self._peer_machine
        if size and not worker_id.startswith(AUDIT_WORKER_PREFIX):
            counts = Counter(w.machine for w in self.workers.values() if not w.is_aggregator)
            free = (machine for machine in self.machines if counts[machine] < size)
            machine = next(free, None) or self._add_machine()
        self._launch_worker(worker_id, machine)

    def terminate(self, worker_id: str) -> None:
        if worker := self.workers.get(worker_id):
            worker.terminate()

    def close(self) -> None:
        self._listener = None
        for worker in list(self.workers.values()):
            worker.stop("killed")

    def remove_machine(self, machine: Machine) -> None:
        if machine in self.machines:
            self.machines.remove(machine)
        for worker in [worker for worker in self.workers.values() if worker.machine is machine]:
            worker.stop("killed")

    def report_exit(self, worker: "SimulatedWorker", kind: ExitKind) -> None:
        del self.workers[worker.worker_id]
        process, machine = self.peer_host.process, worker.machine
        is_audit_worker = worker.worker_id.startswith(AUDIT_WORKER_PREFIX)
        listener = self._audit_listener if is_audit_worker else self._listener
        if not (self._listener and listener and process.is_alive):
            return
        if not worker.is_aggregator:
            report = partial(listener.handle_worker_exit, worker.worker_id, WorkerExit(kind))
            process.call_later(self._world.draw_duration(1e-4, 0.05), report)
        elif machine in self.machines:
            self._launch_worker(None, machine, worker.cached_stripe, worker.total_location)
        elif worker.is_standalone:
            self._launch_worker(None, self._create_machine())

    def _create_machine(self) -> Machine:
        self._world.counters["machine"] += 1
        cost_factor = self._world.random.uniform(1, self.profile.max_cost_factor)
        name = f"machine-{self._world.counters['machine']}"
        machine = Machine(
            name, self.profile.core_count or self.profile.workers_per_machine or 1, cost_factor
        )
        machine.host = {
            "distinct": machine.host,
            "shared": Host("ubuntu", name),
            "cloned": Host("ubuntu", "snapshot"),
            "pods": Host(name, f"node-{self._world.counters['machine'] // 2}"),
        }[self.profile.naming]
        return machine

    def _add_machine(self) -> Machine:
        self.machines.append(machine := self._create_machine())
        counts = self.profile.version_counts if self.profile.has_host_aggregators else (0,)
        for _ in range(counts[(len(self.machines) - 1) % len(counts)]):
            location = f"totals-{machine.name}-{len(machine.files)}"
            machine.files[location] = MachineFile()
            self._launch_worker(None, machine, total_location=location)
            for index in range(self.profile.cache_count):
                self._launch_worker(None, machine, Stripe(index, self.profile.cache_count))
        return machine

    def _launch_worker(
        self,
        worker_id: str | None,
        machine: Machine,
        cached_stripe: Stripe | None = None,
        total_location: str = "",
    ) -> None:
        """An aggregator has no id from the pool."""
        worker, world = SimulatedWorker(self, worker_id, machine), self._world
        self.workers[worker.worker_id], worker.cached_stripe = worker, cached_stripe
        worker.total_location = total_location
        delay_s = self.profile.launch_s * world.random.lognormvariate(0, 0.5)
        start = partial(worker.stop, "refused") if self.refuses_launches else worker.start
        worker.process.call_later(delay_s * (10 if world.draw_boolean(0.05) else 1), start)


class SimulatedWorker:
    """The LinkHandler of one worker. It checks the memory budget after every message."""

    def __init__(
        self, launcher: SimulatedLauncher, worker_id: str | None, machine: Machine
    ) -> None:
        network, profile = launcher.peer_host.network, launcher.profile
        world = network.world
        world.counters["worker_process"] += 1
        name = f"{launcher.peer_host.process.name}.{world.counters['worker_process']}"
        self.worker_id, self.is_aggregator = worker_id or f"aggregator-{name}", worker_id is None
        self.is_standalone = self.is_aggregator and machine not in launcher.machines
        self.machine = machine
        self.cached_stripe: Stripe | None = None
        self.total_location = ""
        self.process = Process(world, name, profile.job_duration_s)
        identity = Identity("worker", name)
        bytes_per_s = profile.bytes_per_s * (16 if self.is_standalone else 1)
        self.host = SimulatedHost(network, self.process, identity, bytes_per_s=bytes_per_s)
        self.host.interface = machine.interface if profile.has_shared_interface else None
        self.host.machine_name = machine.name
        self.host.local_bytes_per_s = profile.cpu_bytes_per_s
        self.compute: FakeCompute | None = None
        self.memory = SimulatedMemory(
            machine, lambda: self.process.is_alive, profile.can_map_memory
        )
        self.session = WorkerSession(
            self.process,
            lambda address, protocol: self.host.connect(address, identity, protocol, self),
            lambda protocol: self.host.serve(protocol, self),
            self._create_registration,
            self._load_engine,
            self._handle_exit,
        )
        self._launcher = launcher
        self._address = f"{launcher.peer_host.process.name}:{next(launcher.ports)}"
        self._limit_bytes = math.inf
        self._clocks = (self.process.get_time(), 0.0)

    def start(self) -> None:
        launcher = self._launcher
        peer = launcher.peer_host.identity
        self.session.peer_link = self.host.connect(launcher.peer_address, peer, POOL_PROTOCOL, self)
        launcher.on_start(self)

    def terminate(self) -> None:
        """Send SIGTERM, and later SIGKILL."""

        def exit_soon() -> None:
            self.process.call_later(0.05, partial(self.stop, "exited"))

        def handle_signal() -> None:
            worker = self.session.worker
            if not (worker and worker.hand_off(exit_soon)):
                self.stop("exited" if worker else "killed")

        self.process.call_later(0, handle_signal)
        self.process.world.call_later(KILL_DELAY_S, partial(self.stop, "killed"))

    def stop(self, kind: ExitKind, resets_links: bool = True) -> None:
        if self.process.is_alive:
            self.host.stop(resets_links)
            self.machine.demands.pop(self.worker_id, None)
            self._launcher.report_exit(self, kind)

    def handle_open(self, link: Link) -> None:
        self.session.handle_open(link)

    def handle_message(self, link: Link, message: Any, payload: Buffer) -> None:
        self.session.handle_message(link, message, payload)
        if worker := self.session.worker:
            if (used_bytes := worker.get_used_bytes()) > self._limit_bytes:
                detail = f"{self.process.name} holds {used_bytes} of {self._limit_bytes} bytes"
                raise ViolationError("P5", detail)
            self._launcher.on_message(self, link, message)

    def handle_close(self, link: Link) -> None:
        self.session.handle_close(link)

    def _handle_exit(self, refusal: str | None) -> None:
        self.stop("error" if refusal else "exited")
        if refusal and self.machine in self._launcher.machines:
            self._launcher.remove_machine(self.machine)

    def _create_registration(self) -> Registration:
        name, probability = self.process.name, self._launcher.profile.leaf_probability
        is_listening = self.is_standalone or not self.process.world.draw_boolean(probability)
        previous = self.host.network.listeners.get(self._address)
        public_address = name if previous and previous.process.is_alive else self._address
        addresses = (public_address if is_listening else None, f"@{name}")
        for address in filter(None, addresses):
            self.host.listen(address)
        fields = (self.memory.host, self.memory.beacon, self.machine.cpu_set, *addresses)
        return Registration(
            self.worker_id,
            *fields,
            None,
            self.is_aggregator,
            is_replaceable=self.is_aggregator,
            cached_stripe=self.cached_stripe,
            maps_caches=bool(self._launcher.profile.cache_count),
            total_location=self.total_location,
        )

    def _get_slowdown(self) -> float:
        """A slowed worker gets a fraction of one core, however many threads it has."""
        contention, thread_count = self.machine.get_contention(), self._get_thread_count()
        if self.process.slowdown > 1:
            return max(self.process.slowdown, contention)
        return contention / get_speedup(thread_count)

    def _get_thread_count(self) -> int:
        return max(1, self.compute.get_thread_count()) if self.compute else 1

    def _get_demand(self) -> float:
        thread_count = self.compute.get_thread_count() if self.compute else 0
        if self.process.is_paused or self.process.slowdown > 1:
            return bool(thread_count) * (not self.process.is_paused) / self.process.slowdown
        return thread_count

    def _read_clocks(self) -> tuple[float, float]:
        now, (read_at, cpu_s) = self.process.get_time(), self._clocks
        thread_count = 1 if self.process.slowdown > 1 else self._get_thread_count()
        core_count = thread_count / get_speedup(thread_count) / self._get_slowdown()
        self._clocks = (now, cpu_s + (now - read_at) * core_count)
        return self._clocks

    def _load_engine(self, setup: Setup) -> WorkerResources:
        plan, layout, meter = setup.plan, self._launcher.layout, BusyMeter(self._read_clocks)
        # The overhead budget holds four sums of the largest size, two of them for the codec.
        slack_bytes = 2 * get_max_ordinary_bytes(max(chunk.size for chunk in layout.chunks))
        budgets = (
            plan.weight_bytes,
            plan.relay_bytes,
            plan.get_sum_capacity(True),
            plan.reserved_bytes,
        )
        self._limit_bytes = sum(budgets) + slack_bytes
        if not self.is_aggregator:
            self.compute = FakeCompute(
                self.process,
                setup,
                layout,
                self._launcher.profile.model,
                meter,
                lambda: self._get_slowdown() * self.machine.cost_factor,
            )
            self.machine.demands[self.worker_id] = self._get_demand
            self._launcher.on_load(self)
        return WorkerResources(layout, self.compute, meter, self.memory)
