"""A temporary fault of one machine's link in a simulated pool."""

from itertools import product
from typing import Literal

from burstmesh.testbed.simulator.machine import Machine
from burstmesh.testbed.simulator.pool_simulation import PoolSimulation

LinkFaultKind = Literal["cut", "slow_link"]
"""A cut separates the machine from all other workers, but not from the peer."""

_SLOW_FACTOR = 20
_UPDATE_INTERVAL_S = 0.5


class LinkFault:
    """Begins within `step_s`, lasts for up to three times that, and includes new workers."""

    def __init__(self, simulation: PoolSimulation, kind: LinkFaultKind, step_s: float) -> None:
        self._simulation = simulation
        self._kind = kind
        world = simulation.world
        start_s = world.random.uniform(0, step_s)
        self._ends_at = world.time + start_s + world.random.uniform(0.1, 3) * step_s
        world.call_later(start_s, self._start_fault)

    def _start_fault(self) -> None:
        world = self._simulation.world
        if machines := self._simulation.launcher.machines:
            machine = world.random.choice(machines)
            world.record_event(f"fault:{self._kind}", machine.name)
            self._update_links(machine)

    def _update_links(self, machine: Machine) -> None:
        world, launcher = self._simulation.world, self._simulation.launcher
        is_active = world.time < self._ends_at
        members = [worker for worker in launcher.workers.values() if worker.machine is machine]
        if self._kind == "cut":
            others = [worker for worker in launcher.workers.values() if worker not in members]
            pairs = {(a.process.name, b.process.name) for a, b in product(members, others)}
            pairs |= {(second, first) for first, second in pairs}
            self._simulation.network.cuts[self] = pairs if is_active else set()
        else:
            divisor = _SLOW_FACTOR if is_active else 1
            for worker in members:
                worker.host.bytes_per_s = launcher.profile.bytes_per_s / divisor
            if not is_active:
                machine.interface.accelerate_backlog(world, _SLOW_FACTOR)
        if is_active:
            world.call_later(_UPDATE_INTERVAL_S, lambda: self._update_links(machine))
