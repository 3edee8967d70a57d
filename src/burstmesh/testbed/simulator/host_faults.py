"""A machine that flips bits in one simulated pool, and the check that no other is excluded."""

from collections.abc import Callable
from functools import partial
from typing import Any, Literal, TypeAlias

from burstmesh.errors import ProtocolError
from burstmesh.pool.context import Worker
from burstmesh.pool.pool import Pool
from burstmesh.runtime import Buffer, Link
from burstmesh.testbed.simulator.machine import Machine, SimulatedFile
from burstmesh.testbed.simulator.pool_simulation import PoolSimulation
from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.testbed.simulator.workers import SimulatedWorker
from burstmesh.transfer.messages import Boundary, DesiredState, Sum, Weights

HostFaultKind: TypeAlias = Literal[
    "received_sum", "retained_sum", "received_boundary", "stored_boundary", "resident_weights"
]


def readmit_all_hosts(pool: Pool) -> bool:
    """Act as an operator if the lab cannot compute without `readmit`, and return True then."""
    records, workers = pool.manager.ledger.records, pool.manager.list_computing()
    is_alone = len({worker.machine_id for worker in workers}) == 1
    is_unconfirmable = is_alone and pool.hosts.may_be_recorded(workers[0])
    if not (is_unconfirmable or (pool.manager.list_quarantined() and not workers)):
        return False
    for name in sorted(
        {record.host.name for record in (*records.quarantines, *records.exclusions)}
    ):
        pool.set_fault_records(pool.manager.ledger.records.readmit_host(name))
    return True


class HostFaultInjector:
    """The first machine that handles a value of `kind` becomes the faulty one.

    It corrupts each such value with `probability`, and at most `max_count` of them.
    """

    def __init__(
        self,
        simulation: PoolSimulation,
        kind: HostFaultKind | None,
        probability: float = 1.0,
        max_count: int = 1,
    ) -> None:
        self.faulty_machine: Machine | None = None
        self._world = simulation.world
        self._network = simulation.network
        self._kind = kind
        self._probability = probability
        self._remaining_count = max_count
        self._machines: dict[str, Machine] = {}
        launcher, hosts = simulation.launcher, simulation.pool.hosts
        on_start, exclude_host = launcher.on_start, hosts.exclude_host

        def start_worker(worker: SimulatedWorker) -> None:
            self._intercept_messages(worker)
            on_start(worker)

        def check_exclusion(worker: Worker, reason: str) -> None:
            machine = self._machines[worker.name]
            if machine is not self.faulty_machine:
                raise ViolationError("exclusion", f"the healthy {machine.name} {reason}")
            exclude_host(worker, reason)

        launcher.on_start = start_worker
        hosts.exclude_host = check_exclusion  # type: ignore[method-assign]
        for worker in launcher.workers.values():
            self._intercept_messages(worker)

    def _intercept_messages(self, worker: SimulatedWorker) -> None:
        if worker.worker_id not in self._machines:
            self._machines[worker.worker_id] = worker.machine
            handle = partial(self._handle_message, worker, worker.session.handle_message)
            worker.session.handle_message = handle  # type: ignore[method-assign]
            worker.memory.open_file = partial(  # type: ignore[method-assign]
                self._open_file, worker, worker.memory.open_file
            )

    def _open_file(
        self,
        worker: SimulatedWorker,
        open_file: Callable[[str], SimulatedFile | None],
        location: str,
    ) -> SimulatedFile | None:
        """A sum that is read from a total counts as received."""
        if (file := open_file(location)) and self._kind == "received_sum":
            read_bytes = file.read_bytes
            file.read_bytes = lambda offset, byte_count: self._corrupt_copy(  # type: ignore[method-assign]
                worker, read_bytes(offset, byte_count)
            )
        return file

    def _handle_message(
        self,
        worker: SimulatedWorker,
        handle_message: Callable[[Link, Any, Buffer], None],
        link: Link,
        message: Any,
        payload: Buffer,
    ) -> None:
        kind, state, sent_payload = self._kind, worker.session.worker, payload
        if (kind, type(message)) in (("received_sum", Sum), ("received_boundary", Boundary)):
            payload = self._corrupt_copy(worker, payload)
        is_stored = kind == "stored_boundary" and isinstance(message, Boundary)
        try:
            handle_message(link, message, stored := bytearray(payload) if is_stored else payload)
        except ProtocolError:
            if payload is not sent_payload:  # The network knows only the bytes before the flip.
                self._network.corrupt_payloads.add(bytes(sent_payload))
            raise
        if is_stored and message.role_id is None:
            self._flip_bit(worker, memoryview(stored))
        elif state and kind == "retained_sum" and isinstance(message, Sum | DesiredState):
            for source in state.outbox.sources.values():
                for retained in source.sums.values():
                    retained.packed = self._corrupt_copy(worker, retained.packed)
        elif state and kind == "resident_weights" and isinstance(message, Weights):
            store = state.store
            for index in [i for i in store.buffers if store.is_own_chunk(i)][-1:]:
                self._flip_bit(worker, memoryview(store.buffers[index]))

    def _corrupt_copy(self, worker: SimulatedWorker, values: Buffer) -> Buffer:
        """Simulated links do not copy, so the original may be another process's too."""
        copy = bytearray(values)
        return copy if self._flip_bit(worker, memoryview(copy)) else values

    def _flip_bit(self, worker: SimulatedWorker, values: memoryview) -> bool:
        world = self._world
        is_eligible = self._remaining_count and self.faulty_machine in (None, worker.machine)
        if not (is_eligible and values and world.draw_boolean(self._probability)):
            return False
        self.faulty_machine = worker.machine
        self._remaining_count -= 1
        world.record_event(f"fault:{self._kind}", worker.process.name)
        values[self._choose_offset(values)] ^= 1 << world.random.randrange(8)
        self._network.corrupt_payloads.add(bytes(values))
        return True

    def _choose_offset(self, values: memoryview) -> int:
        return self._world.random.randrange(len(values))
