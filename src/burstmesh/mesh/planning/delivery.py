"""Finds the links that hold up a step, from the receipts of what they should have delivered.

A link may carry heartbeats and no gradient. So once a step's shards are computed, the leader times
how long a majority with workers has nothing left to exchange, and only waits for the other labs.
When that exceeds a multiple of what this majority would need for the step, it continues alone.
"""

import logging
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping
from typing import TypeAlias

from burstmesh.mesh.all_reduce import find_exact_cover
from burstmesh.mesh.messages import Heartbeat, Plan, ShardAssignment, ShardRange, StepReport

MIN_DELIVERY_TIMEOUT_S = 6.0
"""A link that is cut completely is noticed sooner, and then both of its ends keep computing."""
DELIVERY_TIMEOUT_RATIO = 3.0
"""The timeout over the time that the step would take without the late labs."""
EXCLUSION_RATIO = 10.0
"""A late link is avoided for this multiple of its timeout, which bounds the cost of retrying it."""
MAX_SAMPLE_GAP_S = 1.0
"""A longer gap between two samples means that this peer was paused, or did not lead."""

MemberPair: TypeAlias = frozenset[str]
Heartbeats: TypeAlias = Mapping[str, Heartbeat]

logger = logging.getLogger(__name__)


class DeliveryMonitor:
    def __init__(self) -> None:
        self._retry_at: dict[MemberPair, float] = {}
        """When each late link is used again."""
        self._step = 0
        self._sampled_at = 0.0
        self._min_timeout_s = MIN_DELIVERY_TIMEOUT_S
        self._busy_s: defaultdict[frozenset[MemberPair], float] = defaultdict(float)
        """The step's time so far, by the links that were pending.

        It omits the present wait, and the time without a majority or without any pool.
        """
        self._waits_s: defaultdict[MemberPair, float] = defaultdict(float)

    def find_excluded_labs(self, peers: Heartbeats, majority: int, now: float) -> set[str]:
        """Return one end of each late link, or no lab if the rest could not finish a step."""
        self._retry_at = {link: at for link, at in self._retry_at.items() if at > now}
        links = [link for link in self._retry_at if link.issubset(peers)]
        return _select_link_ends(links, peers, majority)

    def check_deliveries(
        self, plan: Plan, shard_count: int, peers: Heartbeats, majority: int, now: float
    ) -> set[str]:
        """Add a sample of the first uncommitted step. Return the labs that have just timed out."""
        elapsed_s, self._sampled_at = min(now - self._sampled_at, MAX_SAMPLE_GAP_S), now
        if plan.step != self._step:
            self._step, elapsed_s = plan.step, 0.0
            self._busy_s.clear()
            self._min_timeout_s = MIN_DELIVERY_TIMEOUT_S
            self._waits_s.clear()
        links = _list_pending_links(plan, shard_count, peers)
        awaited = _select_link_ends(links, peers, majority)
        core_count = _count_cores(peers, peers)
        if not awaited:
            if core_count and len(peers) >= majority:
                self._busy_s[frozenset(links)] += elapsed_s
            return set()
        for link in links:
            self._waits_s[link] += elapsed_s
        others = peers.keys() - awaited
        # Time in which no link among `others` was pending, but another was, would not recur.
        busy_s = sum(
            duration_s
            for pending, duration_s in self._busy_s.items()
            if not pending or any(link.issubset(others) for link in pending)
        )
        repeat_s = busy_s * core_count / _count_cores(others, peers)
        # A leader that was elected during the step has timed only a part of it.
        pools = [peers[name].pool.capacity for name in sorted(others)]
        rates = [c.throughput.shards_per_s for c in pools if c.throughput and c.worker_count]
        if rates:
            repeat_s = max(repeat_s, shard_count / sum(rates))
        timeout_s = max(self._min_timeout_s, DELIVERY_TIMEOUT_RATIO * repeat_s)
        if max(self._waits_s[link] for link in links) <= timeout_s:
            return set()
        # Links do not all begin to wait at the same instant.
        late_links = [link for link in links if self._waits_s[link] > timeout_s / 2]
        # Earlier links stay late, since each plan shows only some of the faulty ones.
        known_links = [link for link in self._retry_at if link.issubset(peers)]
        all_links = known_links + late_links
        if not _select_link_ends(all_links, peers, majority):
            all_links = late_links
        if len(set(all_links)) <= len(known_links) or all_links is late_links:
            self._min_timeout_s = 2 * timeout_s  # So that even the slowest transfer completes.
        self._retry_at = dict.fromkeys(all_links, now + EXCLUSION_RATIO * timeout_s)
        self._waits_s.clear()
        names = ", ".join(sorted("-".join(sorted(link)) for link in late_links))
        logger.warning("step %d: no delivery within %.0f s on %s", plan.step, timeout_s, names)
        return self.find_excluded_labs(peers, majority, now)


def is_assignment_finished(assignment: ShardAssignment, step: int, heartbeat: Heartbeat) -> bool:
    """A peer at a later step holds the whole gradient."""
    is_computed = (
        heartbeat.pool.working_step == step and assignment.shards in heartbeat.pool.computed
    )
    is_computed |= assignment.shards in heartbeat.pool.later_steps.get(step, ())
    return is_computed or heartbeat.pool.working_step > step


def list_awaited_senders(plan: Plan, owner: str, report: StepReport) -> tuple[str, ...]:
    """Return the labs whose sums `owner` lacks. Its `report` must have all of its receipts."""
    owned_mask = plan.owners[owner].mask if owner in plan.owners else 0
    unfinished_mask = owned_mask & ~report.finished_mask
    return tuple(
        assignment.name
        for assignment in plan.assignments
        if unfinished_mask & ~report.get_received_mask(assignment.shards)
    )


def _list_pending_links(plan: Plan, shard_count: int, peers: Heartbeats) -> list[MemberPair]:
    """Return the links that owe a sum or a finished chunk, or none while pools are awaited."""
    computed = [
        a
        for a in plan.assignments
        if not a.is_probe
        and a.name in peers
        and is_assignment_finished(a, plan.step, peers[a.name])
    ]
    if not find_exact_cover([assignment.shards for assignment in computed], shard_count):
        return []
    finished = {name: -1 if h.committed_step >= plan.step else 0 for name, h in peers.items()}
    received: defaultdict[tuple[str, ShardRange], int] = defaultdict(int)
    for name, heartbeat in peers.items():
        for receipt in heartbeat.get_step_report(plan.step).receipts:
            finished[name] |= receipt.finished.mask
            for shards, chunks in receipt.pool_sums:
                received[name, shards] |= chunks.mask
    pairs = set()
    for owner in plan.owners.keys() & peers.keys():
        owned = plan.owners[owner].mask
        unfinished = owned & ~finished[owner]
        pairs |= {(a.name, owner) for a in computed if unfinished & ~received[owner, a.shards]}
        pairs |= {(owner, name) for name in peers if owned & finished[owner] & ~finished[name]}
    return list(dict.fromkeys(frozenset(pair) for pair in sorted(pairs) if pair[0] != pair[1]))


def _select_link_ends(links: Collection[MemberPair], peers: Heartbeats, majority: int) -> set[str]:
    """Return few labs that touch all `links` and leave a majority with cores, if there are any."""
    core_counts = {name: _count_cores([name], peers) for name in peers}

    def extend_selection(selected: set[str]) -> set[str]:
        others = peers.keys() - selected
        if len(others) < majority or not any(core_counts[name] for name in others):
            return set()
        remaining = [link for link in links if link.isdisjoint(selected)]
        if not remaining:
            return selected
        counts = Counter(name for link in remaining for name in link)
        name = max(counts, key=lambda n: (counts[n], -core_counts[n], not peers[n].vote.ballot, n))
        if len(remaining) > counts[name] * (len(others) - majority):
            return set()
        other_ends = {end for link in remaining if name in link for end in link} - {name}
        return extend_selection(selected | {name}) or extend_selection(selected | other_ends)

    return extend_selection(set())


def _count_cores(names: Collection[str], peers: Heartbeats) -> int:
    return sum(
        peers[n].pool.capacity.core_count for n in names if peers[n].pool.capacity.worker_count
    )
