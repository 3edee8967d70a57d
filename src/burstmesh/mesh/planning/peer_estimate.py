"""Turns the labs' heartbeats into the inputs of the `StepModel`."""

import math
from collections.abc import Mapping
from statistics import median_high, median_low

from burstmesh.mesh.messages import CpuReport, Heartbeat, RateReport
from burstmesh.mesh.planning.estimate import estimate_overruns, estimate_pools
from burstmesh.mesh.planning.step_model import Labs, Workload

SUM_GRADIENTS = 1.2
WEIGHT_GRADIENTS = 0.55
"""The sizes of a pool's sum and of the weights' delta, in finished gradients."""
BURST_RATIO = 3.0
"""An unmeasured link is faster than the measured ones only if its peak has this multiple."""
NOISE_RATIO = 1.5
"""Links within this factor count as equal, since a small error would move many chunks."""
CPU_NOISE_RATIO = 1.25
CPU_NOISE_S = 0.6
"""Peers whose optimizer passes are within that factor, or this difference, count as equal."""
MIN_DELAY_S = 0.1
"""Shorter round trips mostly show busy event loops."""


def estimate_workload(
    shard_count: int, gradient_bytes: int, majority: int, window: int
) -> Workload:
    sizes = (gradient_bytes, SUM_GRADIENTS * gradient_bytes, WEIGHT_GRADIENTS * gradient_bytes)
    return Workload(shard_count, *sizes, majority, window)


def estimate_labs(peers: Mapping[str, Heartbeat], step: int) -> Labs:
    """The median overrun is left out, since the model adds the links' time itself."""
    capacities = {name: heartbeat.pool.capacity for name, heartbeat in peers.items()}
    overruns = estimate_overruns(capacities, step, counts_open=True)
    cpu_costs = _estimate_cpu_costs({name: h.speed.cpu for name, h in peers.items()})
    for name, capacity in capacities.items():  # The model has the wait for a slower pass already.
        excess_s = max(0.0, cpu_costs[name][0] - median_low(cpu_costs.values())[0])
        overruns[name] -= excess_s / (capacity.overruns.expected_s or math.inf)
    pools = estimate_pools(capacities, overruns)
    speeds = {name: heartbeat.speed for name, heartbeat in peers.items()}
    median_lan = median_high(speed.lan_bytes_per_s or math.inf for speed in speeds.values())
    uplinks = _estimate_rates(peers, {n: s.uplink for n, s in speeds.items()}, median_lan)
    downlinks = _estimate_rates(peers, {n: s.downlink for n, s in speeds.items()}, median_lan)
    committed_step = median_low(heartbeat.committed_step for heartbeat in peers.values())
    return {
        name: pools[name]._replace(
            uplink=uplinks[name],
            downlink=downlinks[name],
            lan=_remove_noise(heartbeat.speed.lan_bytes_per_s or math.inf, median_lan),
            traffic_s_per_byte=cpu_costs[name][1],
            update_s=cpu_costs[name][0],
            owed_s=cpu_costs[name][0] * max(0.0, committed_step - heartbeat.committed_step - 0.5),
            round_trip_s=max(MIN_DELAY_S, heartbeat.links.round_trip_s),
            relay_names=heartbeat.links.relay_names,
        )
        for name, heartbeat in peers.items()
    }


def _estimate_rates(
    peers: Mapping[str, Heartbeat], reports: Mapping[str, RateReport], lan_rate: float
) -> dict[str, float]:
    """An unmeasured link counts as the median, unless it has clearly outrun its probe.

    If all are unmeasured, they share their interfaces with pools, whose rate is `lan_rate`.
    """
    rates = {name: report.bytes_per_s for name, report in reports.items() if report.bytes_per_s}
    if not rates:
        return dict.fromkeys(
            reports, max(lan_rate, *(r.peak_bytes_per_s for r in reports.values()))
        )
    unmeasured_names = reports.keys() - rates.keys()
    fastest_rate = max([*rates.values(), *(reports[n].peak_bytes_per_s for n in unmeasured_names)])
    if fastest_rate < BURST_RATIO * max(rates.values()):
        fastest_rate = median_high(rates.values())
    median_rate = median_high(rates.get(name, fastest_rate) for name in reports)
    rates |= {name: fastest_rate for name in unmeasured_names if peers[name].speed.is_probed}
    for name, heartbeat in peers.items():
        # With few direct links, a lab may have measured only an uneven share of their other ends.
        live_names = heartbeat.links.live_members
        share = 1 - len(heartbeat.links.relay_names.keys() & live_names) / max(1, len(live_names))
        if share < 1 and share / 2 < rates.get(name, 0.0) / median_rate < 1:
            del rates[name]
    return {name: _remove_noise(rates.get(name), median_rate) for name in reports}


def _estimate_cpu_costs(reports: Mapping[str, CpuReport | None]) -> dict[str, tuple[float, float]]:
    """Return each peer's seconds for a pass and for a byte.

    All have the median CPU time for a byte, since an idle peer's is mostly that of its heartbeats.
    """
    cpus = {name: cpu for name, cpu in reports.items() if cpu}
    byte_cpu_s = median_low([cpu.cpu_s_per_byte for cpu in cpus.values()] or [0.0])
    costs = {n: (c.update_cpu_s / c.core_count, byte_cpu_s / c.core_count) for n, c in cpus.items()}
    median_cost = median_low(costs.values() or [(0.0, 0.0)])

    def remove_noise(cost: tuple[float, float]) -> tuple[float, float]:
        low_s, high_s = sorted((cost[0], median_cost[0]))
        return cost if high_s > max(CPU_NOISE_RATIO * low_s, low_s + CPU_NOISE_S) else median_cost

    return {name: remove_noise(costs.get(name, median_cost)) for name in reports}


def _remove_noise(value: float | None, median: float) -> float:
    return median if not value or median / NOISE_RATIO < value < median * NOISE_RATIO else value
