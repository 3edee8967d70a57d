"""Cases with relayed, asymmetric or lossy links."""

import argparse
from collections.abc import Sequence

from benchmarks.cliffs.hosts import HostSettings
from benchmarks.cliffs.mesh import Measurement, MeshSettings, run_mesh
from benchmarks.cliffs.outcome import Outcome, compare_steps
from benchmarks.cliffs.wan import WanSettings

MEAN_UPLOAD_MEGABITS = 3.1 * 8
"""What a lab of the default mesh sends in a step."""


def measure_nat(arguments: argparse.Namespace) -> Outcome:
    """Six of eight labs are behind NATs that drop inbound SYNs, on links that limit the step."""
    wan = WanSettings(megabits_per_s=8, queue_s=0.1)
    control = _measure_mesh(arguments, "control", wan)
    return compare_steps(control, _measure_mesh(arguments, "nat", wan, ["dropping NAT"] * 6), 1.0)


def measure_symmetric_nats(arguments: argparse.Namespace) -> Outcome:
    """Two of those six NATs are symmetric, so the two relays forward 9 of the 28 links."""
    wan = WanSettings(megabits_per_s=8, queue_s=0.1)
    control = _measure_mesh(arguments, "control", wan)
    kinds = ["dropping NAT"] * 4 + ["symmetric NAT"] * 2
    # With equal owners, a relay moves the bytes of its own 7 links, and twice those of 4.5 others.
    ideal = min(1.0, control.step_s * wan.megabits_per_s / (MEAN_UPLOAD_MEGABITS * 16 / 7))
    return compare_steps(control, _measure_mesh(arguments, "symmetric", wan, kinds), ideal)


def measure_slow_uplinks(arguments: argparse.Namespace) -> Outcome:
    """Each uplink has a fifth of its downlink's rate."""
    control = _measure_mesh(arguments, "control", symmetric := WanSettings(queue_s=0.1))
    uplink_rate = symmetric.megabits_per_s / 5
    wan = WanSettings(queue_s=0.1, uplink_megabits_per_s=uplink_rate)
    ideal = min(1.0, control.step_s * uplink_rate / MEAN_UPLOAD_MEGABITS)
    return compare_steps(control, _measure_mesh(arguments, "slow uplinks", wan), ideal)


def _measure_mesh(
    arguments: argparse.Namespace, name: str, wan: WanSettings, router_kinds: Sequence[str] = ()
) -> Measurement:
    settings = MeshSettings(
        wan=wan, address_count=8 - len(router_kinds), router_kinds=router_kinds, warm_up_steps=8
    )
    with run_mesh(arguments, settings) as mesh:
        return mesh.measure_steps(name, 12)


def measure_lossy_wan(
    arguments: argparse.Namespace, loss_fraction: float, congestion_control: str | None = None
) -> Outcome:
    """Four labs, two behind NATs, are 100 ms apart. Steps wait only for the exchange."""
    settings = MeshSettings(
        host_counts=(0,) * 4,
        host=HostSettings(worker_memory="512MiB"),
        wan=WanSettings(megabits_per_s=100, round_trip_s=0.1, queue_s=0.1),
        address_count=2,
        router_kinds=["dropping NAT"] * 2,
        congestion_control=congestion_control,
        warm_up_steps=8,
        sequences=8,
        model={"layers": 4, "width": 384, "heads": 6, "context_length": 32},
        optimizer={"name": "adamw", "gradient_resolution": 1024},
    )
    with run_mesh(arguments, settings) as mesh:
        control = mesh.measure_steps("control", 8, 20)
        mesh.wan.set_loss(loss_fraction)
        mesh.measure_steps("settling", 2, 6)
        result = mesh.measure_steps(f"loss of {loss_fraction:.1%}", 4, 25)
    return compare_steps(control, result, 1 - loss_fraction)
