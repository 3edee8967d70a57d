"""The leader's plans for the open steps and the next.

Each step gets one plan, a step ahead. Until a peer has begun it, the plan is checked again when a
lab, pool or link comes or goes, and when the previous step's shards are computed. A step in
progress is only repaired: a failed or slow peer's chunks move, `StepRepair` repeats shards,
and all else stays. One end of a lost link (`DeliveryMonitor`) is treated like a failed lab.
"""

import logging
import math
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import TypeAlias

from msgspec.structs import replace

from burstmesh.config.amendments import get_settings_id
from burstmesh.config.run import RunConfig
from burstmesh.mesh.chunk_sender import MIN_CODED_BYTES
from burstmesh.mesh.consensus.paxos import Ballot, get_majority
from burstmesh.mesh.messages import Capacity, Heartbeat, Plan, ShardAssignment
from burstmesh.mesh.pipeline import get_min_committed_step
from burstmesh.mesh.planning.delivery import (
    DeliveryMonitor,
    Heartbeats,
    count_owed_chunks,
    count_received_chunks,
    list_computed,
)
from burstmesh.mesh.planning.lab_memory import LINK_RETURN_S, LabMemory
from burstmesh.mesh.planning.peer_estimate import estimate_labs, estimate_workload
from burstmesh.mesh.planning.plan_choice import PlanChoice, get_division
from burstmesh.mesh.planning.repair import StepRepair, find_slow_contributors, find_slow_owners
from burstmesh.mesh.planning.solver import (
    Shortfall,
    divide_chunks,
    find_lagging_labs,
    interleave_chunks,
    solve_step,
    solve_with_hysteresis,
)
from burstmesh.mesh.planning.step_model import (
    CODED_SHARE,
    ROUND_TRIP_COUNT,
    Labs,
    StepModel,
    Workload,
    estimate_step_s,
)
from burstmesh.model.layout import Layout
from burstmesh.runtime import Runtime
from burstmesh.training.shards import ChunkSet

SETTLING_S = 2.0
"""Before any assignment ends, core counts are used only once no pool has grown for this long."""
ABSENT_SETTLING_S = 10.0
"""The same while a member is absent or has no cores, for a mesh that waits for its plan."""
MAX_SETTLING_S = 30.0
MAX_PROVISIONAL_CORES = 32
"""Until then a mesh of this size computes equal shares. A larger one waits for its plan."""

SHORT_STEP_S = 3.0
"""Shorter steps are planned as early as possible, since a plan takes a tick and a hop."""
RECHECK_INTERVAL_S = 2.0
"""While a step waits only for its exchange, the next plan is checked this often."""
MAX_AGE_RATIO = 4.0
"""A step that exceeds both its prediction and the last two steps this much has had an outage."""
SLOW_LEADER_RATIO = 1.5
"""A leader resigns if its download or pass takes over a step, and this multiple of a majority's."""

logger = logging.getLogger(__name__)

Work: TypeAlias = tuple[Sequence[ShardAssignment], dict[str, ChunkSet]]


class Planner:
    def __init__(
        self,
        runtime: Runtime,
        run: RunConfig,
        layout: Layout,
        get_plans: Callable[[], Mapping[int, Plan]],
    ) -> None:
        self.is_leader_link_slow = False
        """The leader would hold the gradient later than a majority, and cannot keep up."""
        self.is_leader_late = False
        """The latest revision found that the step waits for the leader's own links."""
        self._deliveries = DeliveryMonitor()
        self._runtime = runtime
        self._run = run
        self._get_plans = get_plans
        self._chunk_sizes = [(chunk.index, chunk.size) for chunk in layout.gradient_chunks]
        self._repairs: dict[int, StepRepair] = {}
        self._memory = LabMemory()
        self._choice = PlanChoice(self._chunk_sizes)
        self._conditions: dict[int, object] = {}
        """Those under which this leader last checked each step's plan."""
        self._predictions_s: dict[int, float] = {}
        self._relayed_count, self._has_new_routes = 0, False
        self._begun_at: dict[int, float] = {}
        self._commit_times: dict[int, float] = {}
        self._provisional_steps: set[int] = set()
        """Their plans were made without core counts."""
        self._max_core_counts: dict[str, int] = {}
        self._grown_at, self._settling_deadline = -math.inf, math.inf
        self._is_starting = True
        self._first_sequence = 0
        self._missing_since: dict[tuple[str, str], float] = {}
        self._cut_links: set[frozenset[str]] = set()
        self._pool_names: set[str] = set()

    def set_run(self, run: RunConfig, first_step: int) -> None:
        """Call this before the plans from `first_step` on are dropped for their old settings."""
        self._run = run
        self._repairs = {step: r for step, r in self._repairs.items() if step < first_step}
        # A member may keep a dropped plan, so its version must not occur again.
        sequences = [plan.version[1] for plan in self._get_plans().values()]
        self._first_sequence = max([self._first_sequence, *sequences])

    def remember_labs(self, peers: Heartbeats) -> None:
        """Call this on every peer, since any may become the leader."""
        for name, heartbeat in peers.items():
            self._memory.record_heartbeat(name, heartbeat, self._runtime.get_time())

    def find_lagging_labs(
        self, peers: Heartbeats, step: int, member_count: int, gradient_bytes: int
    ) -> dict[str, Shortfall]:
        """Return the labs with workers that have no shards of `step` because they are too slow."""
        plan = self._get_plans().get(step)
        names = plan.list_contributors() if plan else []
        idle_names = {n for n, h in peers.items() if h.pool.capacity.worker_count} - set(names)
        if not idle_names:
            return {}
        workload = self._estimate_workload(step, member_count, gradient_bytes)
        labs = estimate_labs(peers, step)
        division = solve_with_hysteresis(labs, workload, labs, names)
        shortfalls = find_lagging_labs(labs, workload, division)
        return {name: shortfalls[name] for name in idle_names & shortfalls.keys()}

    def revise_plans(
        self,
        ballot: Ballot,
        peers: Heartbeats,
        member_count: int,
        gradient_bytes: int,
        timeout_s: float,
    ) -> list[Plan]:
        """Return the plans that change. `peers` holds the leader and the members it reaches."""
        now, leader = self._runtime.get_time(), ballot.leader
        peers = self._memory.complete_peers(leader, peers, now)
        first_step = peers[leader].committed_step + 1
        self._repairs = {step: r for step, r in self._repairs.items() if step >= first_step}
        self._conditions = {step: c for step, c in self._conditions.items() if step >= first_step}
        self._predictions_s = {s: t for s, t in self._predictions_s.items() if s >= first_step}
        self._begun_at = {step: time for step, time in self._begun_at.items() if step >= first_step}
        commits = {first_step - 1: now} | self._commit_times
        self._commit_times = {s: time for s, time in commits.items() if s >= max(1, first_step - 3)}
        self._provisional_steps = {s for s in self._provisional_steps if s >= first_step - 1}
        is_large = sum(h.pool.capacity.core_count for h in peers.values()) > MAX_PROVISIONAL_CORES
        self._pool_names = {
            n for n, h in peers.items() if h.is_ready and h.pool.capacity.core_count
        }
        pool_count = len(self._pool_names)
        settling_s = ABSENT_SETTLING_S if is_large and pool_count < member_count else SETTLING_S
        is_settling = member_count > 1 and self._is_settling(peers, settling_s)
        self._find_cut_links(peers, timeout_s)
        count = sum(len(heartbeat.links.relay_names) for heartbeat in peers.values())
        self._relayed_count, self._has_new_routes = count, count != self._relayed_count

        plans = dict(self._get_plans())
        revised_plans, self.is_leader_link_slow, self.is_leader_late = [], False, False
        delay = self._run.get_settings(first_step + 1).optimizer.gradient_delay
        # The step that needs the first one's gradient is planned late, to use its measurements.
        finished_count = peers[leader].get_finished_mask(first_step).bit_count()
        is_due = 2 * finished_count > len(self._chunk_sizes) or first_step + 2 in plans
        is_due |= self._predictions_s.get(first_step, 0.0) < SHORT_STEP_S
        last_step = min(first_step + 1 + delay * is_due, peers[leader].last_step)
        for step in range(first_step, last_step + 1):
            plan = plans.get(step)
            usable = {
                name: heartbeat
                for name, heartbeat in peers.items()
                if heartbeat.is_ready
                and get_min_committed_step(self._run, step) <= heartbeat.committed_step
                and step <= heartbeat.last_step
            }
            if leader not in usable:
                break
            workload = self._estimate_workload(step, member_count, gradient_bytes)
            is_begun = any(heartbeat.pool.has_begun(step) for heartbeat in peers.values())
            if plan and plan.assignments and is_begun:
                self._begun_at.setdefault(step, now)
            if plan and plan.assignments and is_begun and step == first_step:
                self.is_leader_late = leader in self._check_deliveries(plan, usable, workload)
            excluded = self._deliveries.find_excluded_labs(usable, workload.majority, now)
            usable = {n: h for n, h in usable.items() if n == leader or n not in excluded}
            work: Work
            if plan and plan.assignments and is_begun and step not in self._provisional_steps:
                work = self._repair_step(plan, usable, workload, leader)
            elif is_settling and (is_large or (not plan and _is_incomplete(peers))):
                work = [], {}
            else:
                self._repairs.pop(step, None)
                usable = _omit_lagging(plans.get(step - 1), first_step, usable, leader)
                if is_settling:
                    usable = {
                        name: replace(h, pool=replace(h.pool, capacity=Capacity()))
                        for name, h in usable.items()
                    }
                work = self._plan_step(step, plans, usable, workload, leader)
            sequence = plan.version[1] if plan else self._first_sequence
            settings_id = get_settings_id(self._run.amendments, step)
            revised = Plan(step, (ballot, sequence), tuple(work[0]), work[1], settings_id)
            if revised != plan and (plan or revised.assignments):
                plans[step] = replace(revised, version=(ballot, sequence + 1))
                revised_plans.append(plans[step])
        return revised_plans

    def _estimate_workload(self, step: int, member_count: int, gradient_bytes: int) -> Workload:
        shard_count, majority = self._run.get_shard_count(step), get_majority(member_count)
        if gradient_bytes > MIN_CODED_BYTES * len(self._chunk_sizes):
            gradient_bytes = round(CODED_SHARE * gradient_bytes)
        window = step - self._run.get_version_step(step)
        return estimate_workload(shard_count, gradient_bytes, majority, window)

    def _check_deliveries(self, plan: Plan, usable: Heartbeats, workload: Workload) -> set[str]:
        failovers = {
            frozenset(link) for link in self._missing_since if self._memory.is_expected_back(*link)
        } - self._cut_links
        counts = count_owed_chunks(plan, workload.shard_count, usable)
        counts = {link: count for link, count in counts.items() if frozenset(link) not in failovers}
        if plan.step not in self._predictions_s:  # An earlier leader has planned it.
            labs = estimate_labs(usable, plan.step)
            division = solve_step(labs, workload, labs)
            self._predictions_s[plan.step] = estimate_step_s(labs, workload, division)
        now = self._runtime.get_time()
        times = self._commit_times
        recent_s = sum(times[step] - times.get(step - 1, times[step]) for step in times) / 2
        usual_s = max(self._predictions_s[plan.step], recent_s)
        age_s = min(now - self._begun_at[plan.step], MAX_AGE_RATIO * usual_s)
        return self._deliveries.check_deliveries(
            plan, counts, age_s, usable, workload.majority, now
        )

    def _find_cut_links(self, peers: Heartbeats, timeout_s: float) -> None:
        """A link counts as cut once the leader has had `timeout_s` to lose one of its ends too.

        Otherwise each peer that times out a failed one before the leader would lose its chunks.
        """
        now = self._runtime.get_time()
        self._missing_since = {
            (name, other): self._missing_since.get((name, other), now)
            for name, heartbeat in peers.items()
            for other in peers.keys() - {name, *heartbeat.links.live_members}
        }
        self._cut_links = {
            frozenset(link)
            for link, since in self._missing_since.items()
            if now - since > max(timeout_s, LINK_RETURN_S * self._memory.is_expected_back(*link))
        }

    def _is_settling(self, peers: Heartbeats, settling_s: float) -> bool:
        """Return whether the first workers are still connecting, or the links being probed.

        A lab's range of shards cannot change without cancelling all of its attempts.
        """
        now = self._runtime.get_time()
        for name, heartbeat in peers.items():
            core_count = heartbeat.pool.capacity.core_count
            if core_count > self._max_core_counts.get(name, -1):
                self._max_core_counts[name], self._grown_at = core_count, now
                if core_count:
                    self._settling_deadline = min(self._settling_deadline, now + MAX_SETTLING_S)
        settled_at = self._grown_at + settling_s
        if self._is_starting and any(heartbeat.speed.probe for heartbeat in peers.values()):
            settled_at = math.inf
        settled_at = min(settled_at, self._settling_deadline)
        self._is_starting &= now < settled_at
        # A pool has a throughput after its first stage, when other labs may have no workers yet.
        return now < settled_at and not any(
            h.pool.capacity.overruns.samples for h in peers.values()
        )

    def _plan_step(
        self,
        step: int,
        plans: Mapping[int, Plan],
        usable: Heartbeats,
        workload: Workload,
        leader: str,
    ) -> Work:
        plan, previous = plans.get(step), plans.get(step - 1)
        capacities = {name: heartbeat.pool.capacity for name, heartbeat in usable.items()}
        pools = {name for name, c in capacities.items() if c.worker_count and c.core_count}
        owners = self._list_possible_owners(usable, pools, leader)
        is_due = previous and list_computed(previous, self._run.get_shard_count(step - 1), usable)
        period = self._runtime.get_time() // RECHECK_INTERVAL_S if is_due else None
        sizes = {n: (c.core_count.bit_length(), bool(c.throughput)) for n, c in capacities.items()}
        probes = (a for a in (previous.assignments if previous else ()) if a.is_probe)
        samples = [capacities[a.name].overruns.samples for a in probes if a.name in capacities]
        version = previous and previous.version
        conditions = (pools, sizes, samples, owners, version, period, self._relayed_count)
        if plan and self._conditions.get(step) == (conditions, plan.assignments, plan.owners):
            return plan.assignments, plan.owners
        labs = estimate_labs(usable, step)
        last_plan = plan if plan and plan.assignments else previous
        assignments, chunks = self._choice.plan_step(step, labs, workload, owners, last_plan)
        self._conditions[step] = (conditions, tuple(assignments), chunks)
        self._predictions_s[step] = self._choice.step_s
        self._provisional_steps = self._provisional_steps - {step} | (set() if pools else {step})
        self.is_leader_link_slow |= _is_slow_leader(leader, labs, workload, self._choice.step_s)
        return assignments, chunks

    def _repair_step(self, plan: Plan, usable: Heartbeats, workload: Workload, leader: str) -> Work:
        usable = _omit_unstarted(plan, usable, leader)
        repair = self._repairs.setdefault(plan.step, StepRepair(workload.shard_count))
        later_plans = [later for step, later in self._get_plans().items() if step > plan.step]
        labs = estimate_labs(usable, plan.step)
        model = StepModel(labs, workload, [n for n in labs if plan.count_shards(n)] or labs)
        now, step_s = self._runtime.get_time(), self._predictions_s.get(plan.step, math.inf)
        slow_names = find_slow_contributors(plan, usable, model, step_s)
        self.is_leader_link_slow |= leader in slow_names
        peers = {name: heartbeat for name, heartbeat in usable.items() if name not in slow_names}
        assignments = repair.repair_assignments(plan, peers, model, later_plans, now)
        contributors = {a.name for a in assignments if not a.is_probe and a.name in usable}
        possible_owners = self._list_possible_owners(usable, contributors, leader)
        return assignments, self._repair_owners(plan, usable, model, possible_owners)

    def _repair_owners(
        self, plan: Plan, usable: Heartbeats, model: StepModel, names: Collection[str]
    ) -> dict[str, ChunkSet]:
        """Move a lost or slow owner's chunks among `names`, or all if routes change before sums."""
        is_flowing = any(count_received_chunks(h, plan.step) for h in usable.values())
        if self._has_new_routes and not is_flowing:
            return interleave_chunks(divide_chunks(model, names), self._chunk_sizes)
        shares = get_division(plan, self._chunk_sizes).chunk_shares
        if slow_names := find_slow_owners(plan, usable, model, shares, names):
            logger.info("step %d: moving the chunks of %s", plan.step, ", ".join(slow_names))
            names = [name for name in names if name not in slow_names]
        owners = {name: chunks for name, chunks in plan.owners.items() if name in names}
        if len(owners) < len(plan.owners):
            owned = ChunkSet(sum(chunks.mask for chunks in owners.values()))
            unowned = [(index, size) for index, size in self._chunk_sizes if index not in owned]
            added = interleave_chunks(divide_chunks(model, names), unowned)
            owners |= {name: owners.get(name, ChunkSet()) | added[name] for name in added}
        return owners

    def _list_possible_owners(
        self, names: Collection[str], contributors: Collection[str], leader: str
    ) -> list[str]:
        """Return the labs that all contributors reach. The leader always qualifies."""

        def is_cut(name: str) -> bool:
            # A pool that lacks an owner's chunks lags, and so would never become a contributor.
            others = self._pool_names.union(contributors if name in contributors else names)
            return any(name in link and link - {name} <= others for link in self._cut_links)

        return [name for name in names if name == leader or not (self._cut_links and is_cut(name))]


def _is_incomplete(peers: Heartbeats) -> bool:
    """Return whether a member is still recovering, or has a link that its probe is filling."""
    return any(not h.is_ready or h.speed.backlogged_members for h in peers.values())


def _is_slow_leader(leader: str, labs: Labs, workload: Workload, step_s: float) -> bool:
    times_s = {
        name: max(workload.gradient_bytes / lab.downlink, lab.update_s)
        + ROUND_TRIP_COUNT * lab.round_trip_s
        for name, lab in labs.items()
    }
    majority_s = sorted(times_s.values())[: workload.majority][-1]
    return times_s[leader] > max(SLOW_LEADER_RATIO * majority_s, step_s)


def _omit_lagging(
    previous: Plan | None, first_step: int, usable: Heartbeats, leader: str
) -> dict[str, Heartbeat]:
    """Keep the previous step's contributors, and the peers that are as far as the leader."""
    kept_names = {leader, *(previous.list_contributors() if previous else ())}
    return {
        name: heartbeat
        for name, heartbeat in usable.items()
        if name in kept_names
        or max(heartbeat.pool.working_step - 1, heartbeat.committed_step) >= first_step - 1
    }


def _omit_unstarted(plan: Plan, usable: Heartbeats, leader: str) -> dict[str, Heartbeat]:
    """A peer that is still catching up takes no shards and no chunks of a step in progress."""
    planned = {leader, *plan.owners, *(assignment.name for assignment in plan.assignments)}
    return {n: h for n, h in usable.items() if n in planned or h.pool.has_begun(plan.step)}
