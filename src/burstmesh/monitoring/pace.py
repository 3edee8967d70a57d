"""Names what sets the time between commits.

That time is at least the busy time of each lab's hosts, links and peer, and at least a step's
latency divided by the number of open steps. See journal/pace.md.
"""

import statistics
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Literal

import msgspec

from burstmesh.monitoring.step_metrics import (
    LATENCY_PHASES,
    LabWork,
    StepMetrics,
    compute_core_shares,
)

RECENT_STEP_COUNT = 20
START_UP_STEP_COUNT = 2
"""These include the workers' start, the first weights and the probes of the links."""
SATURATED_SHARE = 0.8

PaceLimit = Literal["hosts", "WAN", "peer CPU", "latency"]
LIMITS_BY_RESOURCE: dict[str, PaceLimit] = {
    "hosts": "hosts",
    "uplink": "WAN",
    "downlink": "WAN",
    "peer": "peer CPU",
}


class LabLoad(msgspec.Struct, frozen=True):
    busy_shares: dict[str, float]
    """By resource. A link is absent unless its capacity has been measured."""
    sent_bytes_per_second: float
    received_bytes_per_second: float
    peer_thread: str


class Pace(msgspec.Struct, frozen=True, kw_only=True):
    limit: PaceLimit
    reason: str
    first_step: int
    last_step: int
    step_s: float
    """The mean time between commits."""
    latency_seconds: dict[str, float]
    """The means of `StepMetrics.latency_seconds`."""
    labs: dict[str, LabLoad]


def find_pace(all_steps: Iterable[StepMetrics]) -> Pace | None:
    """Return the pace of the last `RECENT_STEP_COUNT` steps that this peer followed."""
    steps = [
        step
        for step in all_steps
        if step.is_timed and step.step > START_UP_STEP_COUNT and step.latency_seconds
    ][-RECENT_STEP_COUNT:]
    if not (duration_s := sum(step.duration_s for step in steps)):
        return None
    works: defaultdict[str, list[LabWork]] = defaultdict(list)
    for step in steps:
        for name, work in step.labs.items():
            works[name].append(work)
    labs = {name: _compute_load(works[name], duration_s) for name in sorted(works)}
    latency = {
        p: statistics.fmean(s.latency_seconds.get(p, 0) for s in steps) for p in LATENCY_PHASES
    }
    contributors = [name for name in labs if any(work.shard_count for work in works[name])]
    limit, reason = _find_limit(labs, contributors, latency)
    return Pace(
        limit=limit,
        reason=reason,
        first_step=steps[0].step,
        last_step=steps[-1].step,
        step_s=duration_s / len(steps),
        latency_seconds=latency,
        labs=labs,
    )


def _compute_load(works: Sequence[LabWork], duration_s: float) -> LabLoad:
    seconds = {
        "uplink": sum(work.uplink_seconds for work in works),
        "downlink": sum(work.downlink_seconds for work in works),
        "peer": sum(work.peer_seconds for work in works),
    }
    shares = {resource: min(1.0, s / duration_s) for resource, s in seconds.items() if s}
    if core_shares := compute_core_shares(works):
        shares["hosts"] = 1 - core_shares["idle"]
    return LabLoad(
        shares,
        sum(work.sent_bytes for work in works) / duration_s,
        sum(work.received_bytes for work in works) / duration_s,
        statistics.mode(work.peer_thread for work in works),
    )


def _find_limit(
    labs: dict[str, LabLoad], contributors: list[str], latency: dict[str, float]
) -> tuple[PaceLimit, str]:
    """A step waits only for its contributors, and for the least busy majority."""
    ranked = sorted(labs, key=lambda name: max(labs[name].busy_shares.values(), default=0.0))
    names = {*contributors, *ranked[: len(labs) // 2 + 1]}
    loads = [(share, n, resource) for n in names for resource, share in labs[n].busy_shares.items()]
    share, name, resource = max(loads, default=(0.0, "", ""))
    if share >= SATURATED_SHARE:
        subject = f"{labs[name].peer_thread} thread" if resource == "peer" else resource
        return LIMITS_BY_RESOURCE[resource], f"{name}'s {subject}, {share:.0%} busy"
    phase = max(latency, key=latency.__getitem__)
    phase_share = latency[phase] / max(sum(latency.values()), 1e-9)
    if phase == "pools" and phase_share >= SATURATED_SHARE:
        return "hosts", f"pools take {phase_share:.0%} of a step's latency, with cores left unused"
    return "latency", f"{phase_share:.0%} of it is {phase}, and nothing is over {share:.0%} busy"
