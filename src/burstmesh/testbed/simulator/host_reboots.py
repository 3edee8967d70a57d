"""Machines of a simulated pool that reboot, and return with their name and a new boot id."""

from collections.abc import Callable

from msgspec.structs import replace

from burstmesh.testbed.simulator.machine import Machine
from burstmesh.testbed.simulator.pool_simulation import PoolSimulation

_REBOOT_COUNT = 3


def schedule_reboots(
    simulation: PoolSimulation,
    faulty_machine: Machine,
    mean_interval_s: float,
    on_reboot: Callable[[Machine], None],
) -> None:
    """Most reboots are of `faulty_machine`, which then returns even if it has been excluded."""
    world, launcher = simulation.world, simulation.launcher

    def reboot_machine() -> None:
        candidates = launcher.machines if world.draw_boolean(0.3) else []
        machine = world.random.choice(candidates or [faulty_machine])
        world.record_event("fault:reboot", machine.name)
        boot_id = f"boot-{world.counters['fault:reboot']}"
        machine.host = replace(machine.host, boot_id=boot_id)
        machine.cpu_set = replace(machine.cpu_set, set_id=boot_id)
        # The payloads for its dead workers would otherwise keep occupying its link.
        machine.interface.received_until = min(machine.interface.received_until, world.time)
        if machine not in launcher.machines:
            launcher.machines.insert(0, machine)
        for worker in [w for w in launcher.workers.values() if w.machine is machine]:
            worker.stop("killed")
        on_reboot(machine)

    delay_s = 0.0
    for _ in range(_REBOOT_COUNT):
        delay_s += world.random.expovariate(1 / mean_interval_s)
        world.call_later(delay_s, reboot_machine)
