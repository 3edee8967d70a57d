"""Changes the assignments of a step in progress, by one rule.

Shards are repeated when the estimated time until their lab delivers them exceeds the time in which
idle labs would compute and upload them. The first exact cover of the step wins. The shards of
a lab that is lost or has become far too slow, or whose gradient is not finite, go to busy labs too.
"""

import logging
import math
from collections.abc import Collection, Mapping, Sequence
from statistics import median_low

from burstmesh.mesh.all_reduce import find_exact_cover
from burstmesh.mesh.divergence import is_overlapping
from burstmesh.mesh.messages import Failure, Heartbeat, Plan, ShardAssignment, ShardRange
from burstmesh.mesh.planning.allocation import estimate_compute_s, reallocate_shards
from burstmesh.mesh.planning.delivery import (
    Heartbeats,
    get_undelivered_share,
    is_assignment_finished,
)
from burstmesh.mesh.planning.estimate import estimate_overruns, estimate_pools, omit_empty_pools
from burstmesh.mesh.planning.solver import divide_chunks
from burstmesh.mesh.planning.step_model import ChunkShares, Labs, StepModel
from burstmesh.pool.capacity import Throughput

REPEAT_LATENCY_S = 0.5
"""The age of the heartbeats, and the time until a revised plan takes effect."""
REMAINING_NOISE_RATIO = 2.0
"""Remaining times within this factor count as equal."""
CONFIRMATION_SHARE = 0.25
"""A repeat must stay worthwhile for this share of its duration, since pools replace workers."""
MAX_CONFIRMATION_S = 10.0
"""Bounds that wait for labs without workers, since earlier stalls inflate a repeat's estimate."""
SLOW_RATIO = 2.0
MIN_GAIN_S = 1.0
"""A lab is slow from that multiple of the median lab's time, plus the time of a change."""
MIN_GAIN_RATIO = 1.25
"""Its chunks move within a step only if it lengthens the exchange by this factor."""

logger = logging.getLogger(__name__)


class StepRepair:
    """The leader's view of one step, from the moment when some peer has begun it."""

    def __init__(self, shard_count: int) -> None:
        self._shard_count = shard_count
        self._started_at: dict[ShardAssignment, float] = {}
        self._begun_names: set[str] = set()
        self._late_since: float | None = None

    def repair_assignments(
        self, plan: Plan, peers: Heartbeats, model: StepModel, later_plans: list[Plan], now: float
    ) -> list[ShardAssignment]:
        capacities = {name: heartbeat.pool.capacity for name, heartbeat in peers.items()}
        latest = {n: c.overruns.samples[-1][1] for n, c in capacities.items() if c.overruns.samples}
        recent = [overrun for c in capacities.values() for _, overrun in c.overruns.samples]
        # The first samples of a step are its lowest, so they may only raise the median.
        median_overrun = max(median_low(latest.values() or [1.0]), median_low(recent or [1.0]))
        ratios = estimate_overruns(capacities, plan.step, counts_open=False)
        overruns = {name: median_overrun * ratio for name, ratio in ratios.items()}
        labs = _add_peer_delays(estimate_pools(capacities, overruns), model, {})
        failures = [
            failure
            for heartbeat in peers.values()
            for failure in heartbeat.faults.failures
            if (failure.step_id.step, failure.step_id.settings_id) == (plan.step, plan.settings_id)
        ]
        begun_names = {n for n, h in peers.items() if h.pool.has_begun(plan.step)}
        if new_names := begun_names - self._begun_names:  # A late start predicts no further delay.
            self._started_at = {
                a: t for a, t in self._started_at.items() if a.name not in new_names
            }
            self._begun_names |= new_names
        assignments = self._replace_lost(plan, peers, labs, failures, now)
        if all(heartbeat.pool.working_step < plan.step for heartbeat in peers.values()):
            self._started_at = {}  # No shard is late while an earlier gradient is incomplete.
            return assignments + [a for a in plan.assignments if a.is_probe and a.name in peers]
        valid = [a for a in assignments if not _has_failed(a, failures)]
        remaining_s = {
            assignment: _estimate_remaining(peers[assignment.name], due_s)
            for assignment, due_s in self._estimate_due_times(valid, labs, now).items()
            if not is_assignment_finished(assignment, plan.step, peers[assignment.name])
        }
        busy_names = {a.name for a in remaining_s}
        for assignment in () if _is_link_bound(plan, peers) else valid:
            if share := get_undelivered_share(plan, assignment, peers):
                upload_s = share * model.list_link_times_s(assignment.name)[0]
                remaining_s[assignment] = max(remaining_s.get(assignment, 0.0), upload_s)
        late = self._list_late(valid, remaining_s)
        busy_names |= {a.name for a in late}
        if math.inf not in remaining_s.values():
            busy_names |= _find_busy_labs(later_plans, peers)
        # What a lab has just needed counts in full, since all labs may be slow in this step.
        overruns = {name: max(overrun, latest.get(name, 0)) for name, overrun in overruns.items()}
        pools = _add_peer_delays(estimate_pools(capacities, overruns), model, overruns)
        idle = {n: lab for n, lab in pools.items() if lab.core_count and n not in busy_names}
        repeats: list[ShardAssignment] = []
        for assignment in late if idle else ():
            busy_s = {
                n: estimate_compute_s(idle, [a for a in repeats if a.name == n]) for n in idle
            }
            if candidates := _omit_failed_labs(idle, assignment.shards, failures):
                repeats += reallocate_shards(candidates, assignment.shards, busy_s)
        upload_s = max((model.list_link_times_s(a.name)[0] for a in repeats), default=0.0)
        repeat_s = max(estimate_compute_s(idle, repeats), upload_s) + REPEAT_LATENCY_S
        late_s = max(map(remaining_s.__getitem__, late), default=0.0)
        max_wait_s = MAX_CONFIRMATION_S if late_s == math.inf else math.inf
        if not repeats and late_s == math.inf:
            pass  # The late labs have no workers, so a gap in another pool does not end the wait.
        elif not repeats or late_s <= repeat_s:
            self._late_since = None
        elif self._late_since is None:
            self._late_since = now
        elif now - self._late_since >= min(CONFIRMATION_SHARE * repeat_s, max_wait_s):
            names = ", ".join(sorted({assignment.name for assignment in late}))
            logger.info("step %d: repeating the shards of %s", plan.step, names)
            assignments, self._late_since = assignments + repeats, None
        unassigned = peers.keys() - {assignment.name for assignment in assignments}
        probes = [a for a in plan.assignments if a.is_probe and a.name in unassigned]
        return list(dict.fromkeys(assignments + probes))

    def _replace_lost(
        self, plan: Plan, peers: Heartbeats, labs: Labs, failures: Sequence[Failure], now: float
    ) -> list[ShardAssignment]:
        """A failed assignment stays in the plan, so that it waits there until a lab can take it."""
        planned = [a for a in plan.assignments if not a.is_probe]
        assignments = [a for a in planned if a.name in peers or _has_failed(a, failures)]
        for lost in [a for a in planned if a.name not in peers or _has_failed(a, failures)]:
            valid = [a for a in assignments if not _has_failed(a, failures)]
            if _is_covered((0, self._shard_count), valid) or _is_covered(lost.shards, valid):
                continue
            candidates = _omit_failed_labs(labs, lost.shards, failures)
            if not candidates and lost not in assignments:
                candidates = dict(labs)  # The plan must keep covering the step.
            if candidates:
                logger.info("step %d: reassigning the shards of %s", plan.step, lost.name)
                remaining_s = {
                    assignment.name: due_s
                    for assignment, due_s in self._estimate_due_times(valid, labs, now).items()
                    if not is_assignment_finished(assignment, plan.step, peers[assignment.name])
                }
                pools = omit_empty_pools(candidates)
                assignments += reallocate_shards(pools, lost.shards, remaining_s)
        return assignments

    def _estimate_due_times(
        self, assignments: Sequence[ShardAssignment], labs: Labs, now: float
    ) -> dict[ShardAssignment, float]:
        """Return the time until each is due. It queues behind its lab's earlier ones."""
        due_times_s, lab_due_s = {}, dict[str, float]()
        for assignment in assignments:
            name, count = assignment.name, assignment.shard_count
            elapsed_s = now - self._started_at.setdefault(assignment, now)
            queued_s = lab_due_s.get(name, -math.inf) + count / labs[name].throughput.shards_per_s
            due_s = max(queued_s, labs[name].throughput.estimate_end_s(count) - elapsed_s)
            due_times_s[assignment] = lab_due_s[name] = due_s
        return due_times_s

    def _list_late(
        self, assignments: Sequence[ShardAssignment], remaining_s: Mapping[ShardAssignment, float]
    ) -> list[ShardAssignment]:
        """Return the last assignments of the exact cover that is expected first."""

        def list_times(cover: Sequence[ShardAssignment]) -> list[float]:
            return sorted((remaining_s.get(a, 0.0) for a in cover), reverse=True)

        covers: dict[int, list[ShardAssignment]] = {0: []}
        for assignment in sorted(assignments, key=lambda a: a.shards):
            start, stop = assignment.shards
            if start in covers:
                cover = [*covers[start], assignment]
                covers[stop] = min(covers.get(stop, cover), cover, key=list_times)
        cover = covers.get(self._shard_count, [])
        limit_s = max(list_times(cover), default=0.0) / REMAINING_NOISE_RATIO
        return [a for a in cover if remaining_s.get(a, 0.0) >= limit_s > 0]


def find_slow_contributors(
    plan: Plan, peers: Heartbeats, model: StepModel, step_s: float
) -> set[str]:
    """Return the labs that have become too slow for `step_s`, and would need over half of it."""
    times_s = {name: model.estimate_min_step_s(name) for name in peers}
    names = [name for name in _list_outliers(times_s, plan, peers) if times_s[name] > step_s]
    own = [a for a in plan.assignments if a.name in names and not a.is_probe]
    late = [a for a in own if 2 * get_undelivered_share(plan, a, peers) * times_s[a.name] > step_s]
    is_minority = 2 * sum(a.shard_count for a in late) < model.workload.shard_count
    return {a.name for a in late if is_minority}


def find_slow_owners(
    plan: Plan, peers: Heartbeats, model: StepModel, shares: ChunkShares, names: Collection[str]
) -> list[str]:
    if not shares.keys() <= set(names):
        return []
    times_s = model.estimate_owner_times_s(shares)
    if slow_names := _list_outliers({n: times_s.get(n, 0.0) for n in shares}, plan, peers):
        others = divide_chunks(model, [name for name in names if name not in slow_names])
        if MIN_GAIN_RATIO * model.estimate_transfer_s(others) > max(times_s.values()):
            return []
    return slow_names


def _is_link_bound(plan: Plan, peers: Heartbeats) -> bool:
    """While data waits on most links, no lab is evidently slow, and moved work only adds bytes."""
    backlog_count = median_low(len(h.speed.backlogged_members) for h in peers.values())
    return 2 * backlog_count >= max(3, len(plan.owners))


def _list_outliers(times_s: Mapping[str, float], plan: Plan, peers: Heartbeats) -> list[str]:
    limit_s = SLOW_RATIO * median_low(times_s.values()) + MIN_GAIN_S
    return [] if _is_link_bound(plan, peers) else [n for n in times_s if times_s[n] > limit_s]


def _find_busy_labs(plans: Sequence[Plan], peers: Heartbeats) -> set[str]:
    """Return the labs that have begun an assignment of `plans`, and are computing or uploading."""
    return {
        assignment.name
        for plan in plans
        for assignment in plan.assignments
        if (heartbeat := peers.get(assignment.name))
        and heartbeat.pool.has_begun(plan.step)
        and not assignment.is_probe
        and (
            2 * len(heartbeat.speed.backlogged_members) >= len(peers)
            or not is_assignment_finished(assignment, plan.step, heartbeat)
        )
    }


def _add_peer_delays(labs: Labs, model: StepModel, slowdowns: Mapping[str, float]) -> Labs:
    """A peer or link that is slower than the median one delays any number of shards."""
    times_s = {name: model.estimate_min_step_s(name) for name in labs}
    delayed, median_s = {}, median_low(times_s.values())
    for name, lab in labs.items():
        latency_s, rate, min_s = lab.throughput
        latency_s += max(0.0, times_s[name] - median_s)
        throughput = Throughput(latency_s, rate / slowdowns.get(name, 1.0), min_s)
        delayed[name] = lab._replace(throughput=throughput)
    return delayed


def _estimate_remaining(heartbeat: Heartbeat, due_s: float) -> float:
    """An overdue assignment is expected to take as long again as it is overdue."""
    return max(-due_s, (heartbeat.pool.capacity.remaining_s or due_s) / REMAINING_NOISE_RATIO)


def _has_failed(assignment: ShardAssignment, failures: Sequence[Failure]) -> bool:
    return any((f.name, f.shards) == (assignment.name, assignment.shards) for f in failures)


def _omit_failed_labs(labs: Labs, shards: ShardRange, failures: Sequence[Failure]) -> Labs:
    names = {failure.name for failure in failures if is_overlapping(failure.shards, shards)}
    return {name: lab for name, lab in labs.items() if name not in names}


def _is_covered(shards: ShardRange, assignments: Sequence[ShardAssignment]) -> bool:
    start, stop = shards
    ranges = [(a.shards[0] - start, a.shards[1] - start) for a in assignments]
    return find_exact_cover(ranges, stop - start) is not None
