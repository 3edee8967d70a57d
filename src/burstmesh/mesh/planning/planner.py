"""The leader's plans for the current step and the next.

A step that no peer has begun is planned afresh when a pool comes or goes, or when that shortens it
or enlarges a share by more than the estimates' noise. A step in progress is only repaired: a failed
peer's chunks move, `StepRepair` moves or repeats shards, and everything else stays where it is.
A lab whose links do not deliver in time (`DeliveryMonitor`) is treated like a failed one.
"""

import math
from collections.abc import Callable, Collection, Mapping

from msgspec.structs import replace

from burstmesh.config.amendments import get_settings_id
from burstmesh.config.run import RunConfig
from burstmesh.mesh.consensus.paxos import Ballot, get_majority
from burstmesh.mesh.messages import Capacity, Heartbeat, Plan, ShardAssignment
from burstmesh.mesh.pipeline import get_min_committed_step
from burstmesh.mesh.planning import link_balance
from burstmesh.mesh.planning.allocation import allocate_shards
from burstmesh.mesh.planning.delivery import DeliveryMonitor
from burstmesh.mesh.planning.estimate import (
    Labs,
    add_link_rates,
    estimate_labs,
    estimate_overruns,
    omit_empty_pools,
)
from burstmesh.mesh.planning.repair import StepRepair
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

SHARE_GROWTH_RATIO = 1.25
"""A plan is also revised to enlarge a share this much: among many labs, one gains few percent."""

PROBE_INTERVAL_STEPS = 8
"""A lab that its estimates leave without shards computes a share this often, to refresh them."""

SLOW_LEADER_RATIO = 0.6
"""Relative to the contributors' links, which receive two gradients where the leader's needs one."""

Heartbeats = Mapping[str, Heartbeat]


class Planner:
    def __init__(
        self,
        runtime: Runtime,
        run: RunConfig,
        layout: Layout,
        get_plans: Callable[[], Mapping[int, Plan]],
    ) -> None:
        self.is_leader_link_slow = False
        """The leader would hold the gradient later than the latest plan's contributors."""
        self.is_leader_late = False
        """The latest revision found that the step waits for the leader's own links."""
        self._deliveries = DeliveryMonitor()
        self._runtime = runtime
        self._run = run
        self._get_plans = get_plans
        self._chunk_sizes = [(chunk.index, chunk.size) for chunk in layout.gradient_chunks]
        self._repairs: dict[int, StepRepair] = {}
        self._planned_pools: dict[int, set[str]] = {}
        """The labs that had cores when this leader last planned each step afresh."""
        self._max_core_counts: dict[str, int] = {}
        self._grown_at, self._settling_deadline = -math.inf, math.inf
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

    def revise_plans(
        self,
        ballot: Ballot,
        peers: Heartbeats,
        member_count: int,
        gradient_bytes: int,
        timeout_s: float,
    ) -> list[Plan]:
        """Return the plans that change. `peers` holds the leader and the members it reaches."""
        now = self._runtime.get_time()
        first_step = peers[ballot.leader].committed_step + 1
        self._repairs = {step: r for step, r in self._repairs.items() if step >= first_step}
        self._planned_pools = {s: p for s, p in self._planned_pools.items() if s >= first_step}
        is_large = sum(h.pool.capacity.core_count for h in peers.values()) > MAX_PROVISIONAL_CORES
        self._pool_names = {
            n for n, h in peers.items() if h.is_ready and h.pool.capacity.core_count
        }
        pool_count = len(self._pool_names)
        settling_s = ABSENT_SETTLING_S if is_large and pool_count < member_count else SETTLING_S
        is_settling = member_count > 1 and self._is_settling(peers, settling_s)
        self._find_cut_links(peers, timeout_s)

        majority = get_majority(member_count)
        revised_plans, self.is_leader_link_slow, self.is_leader_late = [], False, False
        delay = self._run.get_settings(first_step + 1).optimizer.gradient_delay
        for step in range(
            first_step, min(first_step + 1 + delay, peers[ballot.leader].last_step) + 1
        ):
            plan = self._get_plans().get(step)
            usable = {
                name: heartbeat
                for name, heartbeat in sorted(peers.items())
                if heartbeat.is_ready
                and get_min_committed_step(self._run, step) <= heartbeat.committed_step
                and step <= heartbeat.last_step
            }
            if ballot.leader not in usable:
                break
            is_begun = any(heartbeat.pool.has_begun(step) for heartbeat in peers.values())
            if plan and is_begun and step == first_step:
                shard_count = self._run.get_shard_count(step)
                late = self._deliveries.check_deliveries(plan, shard_count, usable, majority, now)
                self.is_leader_late = ballot.leader in late
            excluded = self._deliveries.find_excluded_labs(usable, majority, now) - {ballot.leader}
            usable = {name: h for name, h in usable.items() if name not in excluded}
            # A plan that was made without core counts is provisional.
            if plan and plan.assignments and is_begun and self._planned_pools.get(step) != set():
                repair = self._repairs.setdefault(step, StepRepair(self._run.get_shard_count(step)))
                usable = _omit_unstarted(plan, usable, ballot.leader)
                assignments = repair.repair_assignments(plan, usable, now)
                labs = _estimate_labs(usable, step, gradient_bytes)
                owners = self._repair_owners(plan.owners, assignments, labs, ballot.leader)
            elif is_settling and is_large:
                assignments, owners = [], {}
            else:
                self._repairs.pop(step, None)
                usable = self._omit_lagging(step, first_step, usable, ballot.leader)
                if is_settling:
                    usable = {
                        name: replace(h, pool=replace(h.pool, capacity=Capacity()))
                        for name, h in usable.items()
                    }
                labs = _estimate_labs(usable, step, gradient_bytes)
                round_trips_s = {name: h.links.round_trip_s for name, h in usable.items()}
                distant = link_balance.find_distant_labs(
                    labs, round_trips_s, self._run.get_shard_count(step), gradient_bytes, majority
                )
                labs = {n: lab for n, lab in labs.items() if n == ballot.leader or n not in distant}
                assignments, owners = self._plan_step(
                    step, labs, ballot.leader, gradient_bytes, majority
                )
                self.is_leader_link_slow |= ballot.leader in distant
            sequence = plan.version[1] if plan else self._first_sequence
            settings_id = get_settings_id(self._run.amendments, step)
            revised = Plan(step, (ballot, sequence), tuple(assignments), owners, settings_id)
            if revised != plan:
                revised_plans.append(replace(revised, version=(ballot, sequence + 1)))
        return revised_plans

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
            if now - since > timeout_s
        }

    def _is_settling(self, peers: Heartbeats, settling_s: float) -> bool:
        """Return whether the first workers are still connecting.

        A lab's range of shards cannot change without cancelling all of its attempts.
        """
        now = self._runtime.get_time()
        for name, heartbeat in peers.items():
            core_count = heartbeat.pool.capacity.core_count
            if core_count > self._max_core_counts.get(name, -1):
                self._max_core_counts[name], self._grown_at = core_count, now
                if core_count:
                    self._settling_deadline = min(self._settling_deadline, now + MAX_SETTLING_S)
        settled_at = min(self._grown_at + settling_s, self._settling_deadline)
        # A pool has a throughput after its first stage, when other labs may have no workers yet.
        return now < settled_at and not any(
            h.pool.capacity.overruns.samples for h in peers.values()
        )

    def _plan_step(
        self, step: int, labs: Labs, leader: str, gradient_bytes: int, majority: int
    ) -> tuple[list[ShardAssignment], dict[str, ChunkSet]]:
        """Return new assignments and owners, or the present ones if they are about as good."""
        shard_count = self._run.get_shard_count(step)
        assignments = link_balance.assign_step(labs, shard_count, gradient_bytes, majority)
        rates = {name: link_balance.get_link_rate(lab) for name, lab in labs.items()}
        slowest_rate = min(rates[assignment.name] for assignment in assignments)
        self.is_leader_link_slow = rates[leader] < SLOW_LEADER_RATIO * slowest_rate
        assignments += _list_probes(step, assignments, labs, self._list_contributors(step - 1))
        owners = self._repair_owners({}, assignments, labs, leader)

        def estimate_s(assignments: list[ShardAssignment], owners: dict[str, ChunkSet]) -> float:
            awaited = [assignment for assignment in assignments if not assignment.is_probe]
            shares = {name: len(chunks) / len(self._chunk_sizes) for name, chunks in owners.items()}
            return link_balance.estimate_step_s(labs, awaited, gradient_bytes, majority, shares)

        pools, plan = (
            {name for name, lab in labs.items() if lab.core_count},
            self._get_plans().get(step),
        )
        if plan and plan.assignments and self._planned_pools.get(step) == pools:
            kept = list(plan.assignments)
            if (
                all(assignment.name in labs for assignment in kept)
                and not _has_larger_share(assignments, plan)
                and self._repair_owners(plan.owners, kept, labs, leader) == plan.owners
                and estimate_s(assignments, owners)
                > link_balance.MIN_GAIN * estimate_s(kept, plan.owners)
            ):
                return kept, plan.owners
        self._planned_pools[step] = pools
        return assignments, owners

    def _omit_lagging(
        self, step: int, first_step: int, usable: Heartbeats, leader: str
    ) -> dict[str, Heartbeat]:
        """Keep the previous step's contributors, and the peers that are as far as the leader."""
        contributors = self._list_contributors(step - 1)
        return {
            name: heartbeat
            for name, heartbeat in usable.items()
            if name in contributors
            or name == leader
            or max(heartbeat.pool.working_step - 1, heartbeat.committed_step) >= first_step - 1
        }

    def _list_contributors(self, step: int) -> list[str]:
        plan = self._get_plans().get(step)
        return plan.list_contributors() if plan else []

    def _repair_owners(
        self,
        owners: dict[str, ChunkSet],
        assignments: list[ShardAssignment],
        labs: Labs,
        leader: str,
    ) -> dict[str, ChunkSet]:
        """Give every chunk an owner that all contributors reach. The leader always qualifies."""
        contributors = list(dict.fromkeys(a.name for a in assignments if not a.is_probe))

        def is_eligible(name: str) -> bool:
            # A pool that lacks an owner's chunks lags, and so would never become a contributor.
            others = self._pool_names.union(contributors if name in contributors else labs)
            is_cut = any(frozenset((name, other)) in self._cut_links for other in others)
            return name == leader or not is_cut

        kept = {name: chunks for name, chunks in owners.items() if name in labs}
        kept = {name: chunks for name, chunks in kept.items() if is_eligible(name)}
        if owners and len(kept) == len(owners):
            return owners
        owned = ChunkSet(sum(chunks.mask for chunks in kept.values()))
        unowned = [(index, size) for index, size in self._chunk_sizes if index not in owned]
        candidates = {name: lab for name, lab in labs.items() if is_eligible(name)}
        # A probe may fill its lab's link, and nobody should wait for that.
        probed = {assignment.name for assignment in assignments if assignment.is_probe}
        candidates = {n: c for n, c in candidates.items() if n not in probed} or candidates
        added = link_balance.allocate_owners(candidates, contributors, unowned, len(labs))
        for name, chunks in added.items():
            kept[name] = kept.get(name, ChunkSet()) | chunks
        return kept


def _has_larger_share(assignments: list[ShardAssignment], plan: Plan) -> bool:
    """A difference of one shard may come from rounding."""
    return any(
        assignment.shard_count - 1 > SHARE_GROWTH_RATIO * plan.count_shards(assignment.name)
        for assignment in assignments
        if not assignment.is_probe
    )


def _omit_unstarted(plan: Plan, usable: Heartbeats, leader: str) -> dict[str, Heartbeat]:
    """A peer that is still catching up takes no shards and no chunks of a step in progress."""
    planned = {leader, *plan.owners, *(assignment.name for assignment in plan.assignments)}
    return {n: h for n, h in usable.items() if n in planned or h.pool.has_begun(plan.step)}


def _estimate_labs(usable: Heartbeats, step: int, gradient_bytes: int) -> Labs:
    """The median overrun is left out, since `link_balance` adds the links' time itself."""
    capacities = {name: heartbeat.pool.capacity for name, heartbeat in usable.items()}
    overruns = estimate_overruns(capacities, step, counts_open=True)
    return add_link_rates(estimate_labs(capacities, overruns), capacities, gradient_bytes)


def _list_probes(
    step: int, assignments: list[ShardAssignment], labs: Labs, previous_names: Collection[str]
) -> list[ShardAssignment]:
    """A probe is as large as a real share, since some pools are slow only when they are full.

    It is due at once for a cold pool, and for the previous step's contributors.
    """
    due_names = {
        name
        for index, (name, lab) in enumerate(labs.items())
        if (step + index) % PROBE_INTERVAL_STEPS == 0 or name in previous_names or lab.is_cold
    }
    shard_count = sum(assignment.shard_count for assignment in assignments)
    shards_per_core = shard_count / max(1, sum(lab.core_count for lab in labs.values()))
    shares = {name: shards_per_core * lab.core_count for name, lab in labs.items()}
    times_s = {name: labs[name].throughput.estimate_end_s(share) for name, share in shares.items()}
    rates = link_balance.get_link_rates(labs)
    slowest_s = max(times_s[assignment.name] for assignment in assignments)
    slowest_rate = min(rates[assignment.name] for assignment in assignments)
    if slow_names := {name for name in due_names if shares[name] and rates[name] < slowest_rate}:
        # A probe measures a link only if its sums are ready before the step's chunks are finished.
        for assignment in allocate_shards(omit_empty_pools(labs), (0, shard_count)):
            if assignment.name in slow_names:
                shares[assignment.name] = min(shares[assignment.name], assignment.shard_count)
    return [
        ShardAssignment(name, (0, min(shard_count, math.ceil(share))), is_probe=True)
        for name, share in shares.items()
        if name in due_names and share and (times_s[name] > slowest_s or rates[name] < slowest_rate)
    ]
