"""Turns the labs' heartbeats into the inputs of the `StepModel`."""

import math
from collections.abc import Mapping
from statistics import median_high, median_low

from burstmesh.mesh.messages import Heartbeat, RateReport, SpeedReport
from burstmesh.mesh.planning.estimate import estimate_overruns, estimate_pools
from burstmesh.mesh.planning.step_model import Labs, Workload

SUM_GRADIENTS = 1.2
WEIGHT_GRADIENTS = 0.55
"""The sizes of a pool's sum and of the weights' delta, in finished gradients."""
BURST_RATIO = 3.0
"""An unmeasured link is faster than the measured ones only if its peak has this multiple."""
LINK_NOISE_RATIO = 1.5
"""Links within this factor count as equal, since a small error would move many chunks."""
CPU_NOISE_RATIO = 1.5
"""Peers' CPU times within this factor count as equal."""
MIN_DELAY_S = 0.1
"""Shorter round trips, optimizer passes and merges of a gradient mostly show busy event loops."""


def estimate_workload(
    shard_count: int, gradient_bytes: int, majority: int, window: int
) -> Workload:
    sizes = (gradient_bytes, SUM_GRADIENTS * gradient_bytes, WEIGHT_GRADIENTS * gradient_bytes)
    return Workload(shard_count, *sizes, majority, window)


def estimate_labs(
    peers: Mapping[str, Heartbeat], step: int, gradient_bytes: float, window: int = 1
) -> Labs:
    """The median overrun is left out, since the model adds the links' time itself."""
    capacities = {name: heartbeat.pool.capacity for name, heartbeat in peers.items()}
    overruns = estimate_overruns(capacities, step, counts_open=True)
    for name, capacity in capacities.items():
        # With two open steps, only a pool with spare time is timed from the start of its step.
        if (step_count := min(window, capacity.max_open_steps)) > 1:
            overruns[name] = max(1.0, overruns[name] / step_count)
    pools = estimate_pools(capacities, overruns)
    speeds = {name: heartbeat.speed for name, heartbeat in peers.items()}
    probed_names = {name for name, speed in speeds.items() if speed.is_probed}
    median_lan = median_high(speed.lan_bytes_per_s or math.inf for speed in speeds.values())
    uplinks = _estimate_rates({n: s.uplink for n, s in speeds.items()}, probed_names, median_lan)
    downlinks = _estimate_rates(
        {n: s.downlink for n, s in speeds.items()}, probed_names, median_lan
    )
    updates_s = _estimate_costs({n: s.update_s for n, s in speeds.items()}, MIN_DELAY_S)
    merge_costs = _estimate_costs(
        {n: s.merge_s_per_byte for n, s in speeds.items()}, MIN_DELAY_S / max(1, gradient_bytes)
    )
    for name in (name for name, speed in speeds.items() if not speed.merge_s_per_byte):
        merge_costs[name] *= updates_s[name] / median_low(updates_s.values())
    # A merge's wall time overstates its cost, so a low one is no reason to fill that peer's link.
    min_merge_cost = median_low(merge_costs.values())
    traffic_costs = _estimate_traffic_costs(speeds)
    return {
        name: pools[name]._replace(
            uplink=uplinks[name],
            downlink=downlinks[name],
            lan=_remove_noise(heartbeat.speed.lan_bytes_per_s or math.inf, median_lan),
            traffic_s_per_byte=traffic_costs[name],
            update_s=updates_s[name],
            merge_s_per_byte=max(min_merge_cost, merge_costs[name]),
            round_trip_s=max(MIN_DELAY_S, heartbeat.links.round_trip_s),
            relay_names=heartbeat.links.relay_names,
        )
        for name, heartbeat in peers.items()
    }


def _estimate_rates(
    reports: Mapping[str, RateReport], probed_names: set[str], lan_rate: float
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
    rates |= dict.fromkeys(unmeasured_names & probed_names, fastest_rate)
    # A slowdown of all links reaches their estimates at different times, and `latest` ones first.
    latest = {n: reports[n].latest_bytes_per_s or rate for n, rate in rates.items()}
    min_rate = median_high(latest.get(name, fastest_rate) for name in reports) / LINK_NOISE_RATIO
    distinct_rates = {
        name: rate
        for name, rate in rates.items()
        if rate <= min_rate or latest[name] >= LINK_NOISE_RATIO * median_rate
    }
    return {name: distinct_rates.get(name, median_rate) for name in reports}


def _estimate_traffic_costs(speeds: Mapping[str, SpeedReport]) -> dict[str, float]:
    """The peak of a peer whose links were never full shows only the demand.

    A peer whose peak is about that of the others has their cost, whether or not that is known.
    """
    costs = {n: 1 / (speed.total_bytes_per_s or math.inf) for n, speed in speeds.items()}
    max_usual_cost = CPU_NOISE_RATIO * median_low(costs.values())
    for name, speed in speeds.items():
        costs[name] *= bool(speed.uplink.bytes_per_s or speed.downlink.bytes_per_s)
    median_cost = median_low(costs.values())
    costs = {n: c if c > max_usual_cost else min(c, median_cost) for n, c in costs.items()}
    return _estimate_costs(costs, 0.0)


def _estimate_costs(costs: Mapping[str, float | None], min_cost: float) -> dict[str, float]:
    known = {name: max(min_cost, cost) for name, cost in costs.items() if cost is not None}
    median_cost = median_low(known.values() or [min_cost])
    return {name: _remove_noise(known.get(name), median_cost, CPU_NOISE_RATIO) for name in costs}


def _remove_noise(value: float | None, median: float, ratio: float = LINK_NOISE_RATIO) -> float:
    return median if value is None or median / ratio < value < median * ratio else value
