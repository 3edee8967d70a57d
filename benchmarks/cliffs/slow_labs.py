"""Cases with eight labs, whose peers, links or hosts turn slow."""

import argparse
from collections.abc import Callable

from benchmarks.cliffs.hosts import set_quota
from benchmarks.cliffs.mesh import Mesh, MeshSettings, run_mesh
from benchmarks.cliffs.outcome import Outcome, compare_steps

LAB_COUNT = 8
CONTROL_STEPS = 8
SLOW_STEPS = 3
PEER_CORES = 0.3
"""About twice a peer's mean use, as in the main job."""
SLOW_HOST_SPEED = 0.3


def measure_slow_peer(arguments: argparse.Namespace) -> Outcome:
    """One lab's peer has a quarter of its CPU."""

    def set_slow(mesh: Mesh, index: int, is_slow: bool) -> None:
        set_quota(mesh.peer_cgroups[index], PEER_CORES / (4 if is_slow else 1))

    return _rotate_slow_lab(arguments, MeshSettings(peer_cores=PEER_CORES), set_slow, 1.0)


def measure_slow_link(arguments: argparse.Namespace) -> Outcome:
    """One lab's link has a tenth of its rate."""

    def set_slow(mesh: Mesh, index: int, is_slow: bool) -> None:
        mesh.wan.set_rate_factor(index, 0.1 if is_slow else 1.0)

    return _rotate_slow_lab(arguments, MeshSettings(), set_slow, 1.0)


def measure_slow_hosts(arguments: argparse.Namespace) -> Outcome:
    """One lab's hosts have 30% of their CPU."""

    def set_slow(mesh: Mesh, index: int, is_slow: bool) -> None:
        mesh.hosts[index].set_speed(SLOW_HOST_SPEED if is_slow else 1.0)

    return _rotate_slow_lab(arguments, MeshSettings(), set_slow, 1 - SLOW_HOST_SPEED)


def _rotate_slow_lab(
    arguments: argparse.Namespace,
    settings: MeshSettings,
    set_slow: Callable[[Mesh, int, bool], None],
    lost_labs: float,
) -> Outcome:
    """Slow another lab after every `SLOW_STEPS` of the control's. Ideally it costs `lost_labs`."""
    with run_mesh(arguments, settings) as mesh:
        control = mesh.measure_steps("control", CONTROL_STEPS)
        order, slow_index = mesh.random.sample(range(LAB_COUNT), LAB_COUNT), None

        def disturb(elapsed_s: float) -> None:
            nonlocal slow_index
            index = order[int(elapsed_s / control.step_s / SLOW_STEPS) % LAB_COUNT]
            if index != slow_index:
                if slow_index is not None:
                    set_slow(mesh, slow_index, False)
                set_slow(mesh, slow_index := index, True)

        duration_s = (SLOW_STEPS * LAB_COUNT - 1) * control.step_s
        result = mesh.measure_steps("one slow lab", duration_s=duration_s, disturb=disturb)
    return compare_steps(control, result, 1 - lost_labs / LAB_COUNT)


def measure_fluctuating_hosts(arguments: argparse.Namespace) -> Outcome:
    """Every host loses 30 to 70% of its CPU for 1 to 3 steps, and is then healthy for as long."""
    with run_mesh(arguments, MeshSettings()) as mesh:
        control = mesh.measure_steps("control", CONTROL_STEPS)
        change_times = {host: mesh.random.uniform(0, 3) * control.step_s for host in mesh.hosts}

        def disturb(elapsed_s: float) -> None:
            for host in mesh.hosts:
                if elapsed_s >= change_times[host]:
                    host.set_speed(mesh.random.uniform(0.3, 0.7) if host.speed == 1 else 1.0)
                    change_times[host] = elapsed_s + mesh.random.uniform(1, 3) * control.step_s

        result = mesh.measure_steps("fluctuating", duration_s=26 * control.step_s, disturb=disturb)
    return compare_steps(control, result)
