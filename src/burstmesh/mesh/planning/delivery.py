"""Finds the lost links of a step, from the receipts of what they should have delivered.

A link may carry heartbeats and no gradient. So once a step's shards are computed, the leader counts
the chunks that each link still owes. A link that keeps delivering them is never lost. One that does
not is timed while a majority with workers has nothing left to exchange, and could continue alone.
Other chunks may precede the owed ones at either end or at a relay, so any link's count as progress.
"""

import logging
from collections import Counter
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from typing import TypeAlias

from burstmesh.mesh.all_reduce import find_exact_cover
from burstmesh.mesh.messages import Heartbeat, Plan, ShardAssignment, StepReport

MIN_STALL_S = 6.0
"""A link that is cut completely is noticed sooner, and then both of its ends keep computing."""
MAX_DELIVERY_STEPS = 5.0
"""A link stalls if its chunks would take this many steps: about a tenth of its planned rate."""
EXCLUSION_S = 60.0
"""A lost link is avoided for this long, and for twice as long after each further loss."""
MAX_EXCLUSION_S = 16 * EXCLUSION_S
MAX_SAMPLE_GAP_S = 1.0
"""A longer gap between two samples means that this peer was paused, or did not lead."""

MemberPair: TypeAlias = frozenset[str]
Heartbeats: TypeAlias = Mapping[str, Heartbeat]

logger = logging.getLogger(__name__)


@dataclass
class _Stall:
    owed_count: int
    total_count: int
    reported_at: float
    """At the last progress: the link's owed chunks, all peers' chunks, the recipient's clock."""
    duration_s: float = 0.0


class DeliveryMonitor:
    def __init__(self) -> None:
        self._lost_links: list[MemberPair] = []
        self._retry_at = self._exclusion_s = 0.0
        self._step = 0
        self._sampled_at = 0.0
        self._min_stall_s = MIN_STALL_S
        self._stalls: dict[tuple[str, str], _Stall] = {}

    def find_excluded_labs(self, peers: Heartbeats, majority: int, now: float) -> set[str]:
        """Return one end of each lost link, or no lab if the rest could not finish a step."""
        self._lost_links = self._lost_links if now < self._retry_at else []
        links = [link for link in self._lost_links if link.issubset(peers)]
        return _select_link_ends(links, peers, majority)

    def check_deliveries(
        self,
        plan: Plan,
        owed_counts: Mapping[tuple[str, str], int],
        age_s: float,
        peers: Heartbeats,
        majority: int,
        now: float,
    ) -> set[str]:
        """Add a sample of the first uncommitted step, which began `age_s` ago.

        Return the excluded labs if a link has just been lost.
        """
        elapsed_s, self._sampled_at = min(now - self._sampled_at, MAX_SAMPLE_GAP_S), now
        if plan.step != self._step:
            self._step, self._min_stall_s, self._stalls = plan.step, MIN_STALL_S, {}
        awaited = _select_link_ends(_list_pairs(owed_counts), peers, majority)
        leaders = (name for name in awaited if peers[name].vote.ballot)
        if awaited.isdisjoint({*plan.owners, *plan.list_contributors(), *leaders}):
            return set()
        stalls = (self._stalls[link] for link in owed_counts if link in self._stalls)
        step_s = age_s - max((stall.duration_s for stall in stalls), default=0.0)
        limit_s = max(self._min_stall_s, step_s / 2)
        min_progress = limit_s / max(3 * limit_s, MAX_DELIVERY_STEPS * step_s)
        min_total_count = min_progress * sum(map(len, plan.owners.values()))
        total_count = sum(count_received_chunks(h, plan.step) for h in peers.values())
        for link, count in owed_counts.items():
            stall = self._stalls.get(link)
            if (
                stall
                and 0 <= stall.owed_count - count < min_progress * stall.owed_count
                and total_count - stall.total_count < min_total_count
            ):
                stall.duration_s += elapsed_s
            else:
                self._stalls[link] = _Stall(count, total_count, peers[link[1]].links.sent_at)
        # A busy recipient reports rarely, so only the time that it has reported counts.
        durations_s = {
            link: min(stall.duration_s, peers[link[1]].links.sent_at - stall.reported_at)
            for link, stall in self._stalls.items()
            if link in owed_counts
        }
        if max(durations_s.values()) <= limit_s:
            return set()
        # Links do not all begin to stall at the same instant.
        links = _list_pairs([link for link in owed_counts if durations_s[link] > limit_s / 2])
        names = ", ".join(sorted("-".join(sorted(link)) for link in links))
        logger.warning("step %d: no delivery within %.0f s on %s", plan.step, limit_s, names)
        if not self._add_lost_links(links, peers, majority):
            self._min_stall_s = 2 * limit_s  # So that even the slowest transfer completes.
        self._schedule_retry(limit_s, now)
        self._stalls = {}
        return self.find_excluded_labs(peers, majority, now)

    def _schedule_retry(self, limit_s: float, now: float) -> None:
        if now > self._retry_at + MAX_EXCLUSION_S or not self._exclusion_s:
            self._exclusion_s = EXCLUSION_S
        elif now > self._retry_at:
            self._exclusion_s = min(2 * self._exclusion_s, MAX_EXCLUSION_S)
        self._retry_at = now + max(self._exclusion_s, 2 * MAX_DELIVERY_STEPS * limit_s)

    def _add_lost_links(self, links: list[MemberPair], peers: Heartbeats, majority: int) -> bool:
        """Return whether the next plan avoids more links than the last one did."""
        # Earlier links stay lost, since each plan shows only some of the faulty ones.
        known_links = [link for link in self._lost_links if link.issubset(peers)]
        all_links = list(dict.fromkeys(known_links + links))
        is_avoidable = bool(_select_link_ends(all_links, peers, majority))
        self._lost_links = all_links if is_avoidable else links
        return is_avoidable and len(all_links) > len(known_links)


def is_assignment_finished(assignment: ShardAssignment, step: int, heartbeat: Heartbeat) -> bool:
    """A peer at a later step holds the whole gradient."""
    is_computed = (
        heartbeat.pool.working_step == step and assignment.shards in heartbeat.pool.computed
    )
    is_computed |= assignment.shards in heartbeat.pool.later_steps.get(step, ())
    return is_computed or heartbeat.pool.working_step > step


def get_undelivered_share(plan: Plan, assignment: ShardAssignment, peers: Heartbeats) -> float:
    """Return the share of the chunks whose owners need the sum of `assignment`, and lack it."""
    missing_count = 0
    for owner in plan.owners.keys() & peers.keys():
        heartbeat = peers[owner]
        mask = plan.owners[owner].mask & ~heartbeat.get_finished_mask(plan.step)
        received_mask = heartbeat.get_step_report(plan.step).get_received_mask(assignment.shards)
        missing_count += (mask & ~received_mask).bit_count()
    return missing_count / max(1, sum(map(len, plan.owners.values())))


def list_awaited_senders(plan: Plan, owner: str, report: StepReport) -> tuple[str, ...]:
    """Return the labs whose sums `owner` lacks. Its `report` must have all of its receipts."""
    owned_mask = plan.owners[owner].mask if owner in plan.owners else 0
    unfinished_mask = owned_mask & ~report.finished_mask
    return tuple(
        assignment.name
        for assignment in plan.assignments
        if unfinished_mask & ~report.get_received_mask(assignment.shards)
    )


def list_computed(plan: Plan, shard_count: int, peers: Heartbeats) -> list[ShardAssignment]:
    """Return the finished assignments of `peers`, or none until they cover the step."""
    computed = [
        a
        for a in plan.assignments
        if not a.is_probe
        and a.name in peers
        and is_assignment_finished(a, plan.step, peers[a.name])
    ]
    return computed if find_exact_cover([a.shards for a in computed], shard_count) else []


def count_owed_chunks(
    plan: Plan, shard_count: int, peers: Heartbeats
) -> dict[tuple[str, str], int]:
    """Return the undelivered chunks of each (sender, recipient) of which the sender has any."""
    if not (computed := list_computed(plan, shard_count, peers)):
        return {}
    finished = {name: heartbeat.get_finished_mask(plan.step) for name, heartbeat in peers.items()}
    counts, ready_links = Counter[tuple[str, str]](), set()
    for owner in plan.owners.keys() & peers.keys():
        owned, report = plan.owners[owner].mask, peers[owner].get_step_report(plan.step)
        for assignment in computed:
            if mask := owned & ~finished[owner] & ~report.get_received_mask(assignment.shards):
                counts[assignment.name, owner] += mask.bit_count()
                ready_links.add((assignment.name, owner))
        for name in peers:
            counts[owner, name] += (owned & ~finished[name]).bit_count()
            if owned & finished[owner] & ~finished[name]:
                ready_links.add((owner, name))
    return {link: counts[link] for link in sorted(ready_links) if link[0] != link[1]}


def count_received_chunks(heartbeat: Heartbeat, first_step: int) -> int:
    """Return the number of sums and finished chunks that the peer has from `first_step` on."""
    return sum(
        len(receipt.finished) + sum(len(chunks) for _, chunks in receipt.pool_sums)
        for step, report in heartbeat.steps.items()
        if step >= first_step
        for receipt in report.receipts
    )


def _list_pairs(links: Collection[tuple[str, str]]) -> list[MemberPair]:
    return list(dict.fromkeys(map(frozenset, links)))


def _select_link_ends(links: Collection[MemberPair], peers: Heartbeats, majority: int) -> set[str]:
    """Return few labs that touch all `links` and leave a majority with cores, if there are any."""
    pools = {name: heartbeat.pool.capacity for name, heartbeat in peers.items()}
    core_counts = {name: pool.core_count * bool(pool.worker_count) for name, pool in pools.items()}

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
