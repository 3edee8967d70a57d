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
MIN_LOSS_SHARE = 0.2
"""The loss of time or of cores for which one lab is named."""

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
    paused_share: float = 0.0
    """Of the time, in which the lab's peer did not respond."""
    core_count: float = 0.0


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
        statistics.fmean(work.peer_paused_share for work in works),
        sum(work.core_seconds for work in works) / duration_s,
    )


def _describe_underused_lab(labs: dict[str, LabLoad]) -> str | None:
    """Name the lab, if any, whose cores would add `MIN_LOSS_SHARE` if as busy as the others'.

    Hosts that are stopped or descheduled look idle, and plans move their shards to other labs.
    """
    shares = {n: load.busy_shares["hosts"] for n, load in labs.items() if load.core_count}
    busy_core_count = sum(share * labs[name].core_count for name, share in shares.items())
    if len(shares) < 2 or statistics.median_high(shares.values()) < 0.5:  # Cores are not scarce.
        return None
    median = statistics.median(shares.values())
    lost_core_count, name = max(((median - s) * labs[n].core_count, n) for n, s in shares.items())
    if lost_core_count < MIN_LOSS_SHARE * busy_core_count:
        return None
    return f"{name}'s hosts, only {shares[name]:.0%} busy against {median:.0%} in the median lab"


def _find_limit(
    labs: dict[str, LabLoad], contributors: list[str], latency: dict[str, float]
) -> tuple[PaceLimit, str]:
    """A step waits only for its contributors, and for the least busy majority."""
    ranked = sorted(labs, key=lambda name: max(labs[name].busy_shares.values(), default=0.0))
    names = {*contributors, *ranked[: len(labs) // 2 + 1]}
    loads = [(share, n, resource) for n in names for resource, share in labs[n].busy_shares.items()]
    share, name, resource = max(loads, default=(0.0, "", ""))
    paused_share, paused_name = max(((labs[n].paused_share, n) for n in names), default=(0.0, ""))
    if paused_share >= MIN_LOSS_SHARE:
        return "peer CPU", f"{paused_name}'s peer, unresponsive for {paused_share:.0%} of the time"
    is_saturated = share >= SATURATED_SHARE
    reason = _describe_underused_lab({n: labs[n] for n in contributors})
    if reason and (resource == "hosts" or not is_saturated):
        return "hosts", reason
    if is_saturated:
        subject = f"{labs[name].peer_thread} thread" if resource == "peer" else resource
        return LIMITS_BY_RESOURCE[resource], f"{name}'s {subject}, {share:.0%} busy"
    phase = max(latency, key=latency.__getitem__)
    phase_share = latency[phase] / max(sum(latency.values()), 1e-9)
    if phase == "pools" and phase_share >= SATURATED_SHARE:
        return "hosts", f"pools take {phase_share:.0%} of a step's latency, with cores left unused"
    return "latency", f"{phase_share:.0%} of it is {phase}, and nothing is over {share:.0%} busy"
