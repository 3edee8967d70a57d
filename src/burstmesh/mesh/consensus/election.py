"""When a peer campaigns and when it resigns. Safety does not depend on these choices.

A heartbeat that reports no leader is a pre-vote, and it counts only from a peer that also hears
the candidate. So a peer that is cut off in either direction never replaces a working leader.

A leader plans only for the labs that it reaches, so it yields to a member that reaches more pools.
A pool behind a bottleneck costs more than it adds, so it counts only if there is no other pool.
"""

import logging
import math
from collections.abc import Mapping

from burstmesh.mesh.consensus.core import Consensus
from burstmesh.mesh.consensus.paxos import get_majority
from burstmesh.mesh.messages import STEP_WINDOW, Heartbeat
from burstmesh.runtime import Runtime

STALL_TIMEOUT_FACTOR = 3
"""A campaign, or the fetch of an accepted gradient, may stall for this many link timeouts."""
SLOW_LINK_EXPIRY_S = 600.0
"""A peer that has resigned for its link counts as a bottleneck for this long."""

logger = logging.getLogger(__name__)


def count_pools(peers: Mapping[str, Heartbeat], majority: int) -> int:
    """Return how many labs with workers a leader that reaches `peers` could plan for.

    Only the members that a contributor reaches can own chunks, so a lab that reaches no majority
    counts only if no other does.
    """
    ready = [heartbeat for heartbeat in peers.values() if heartbeat.is_ready]
    pools = [heartbeat for heartbeat in ready if heartbeat.pool.capacity.worker_count]
    if len(ready) < majority or not pools:
        return 0
    return max(1, sum(1 + len(heartbeat.links.live_members) >= majority for heartbeat in pools))


class Election:
    def __init__(self, runtime: Runtime, consensus: Consensus) -> None:
        self.is_replaceable = True
        """False if this peer is the only possible leader that reaches a lab with workers."""
        self.slow_link_count = 0
        self._slow_link_until = -math.inf
        self._fewer_pools_since: float | None = None
        self._runtime = runtime
        self._consensus = consensus
        self._pre_voted_at: float | None = None
        self._campaigned_at = self._abstain_until = runtime.get_time()

    def get_leader(self, reachable: Mapping[str, Heartbeat]) -> str | None:
        """Return the member with the highest current ballot, which may still be campaigning."""
        ballots = [self._consensus.ballot, *(h.vote.ballot for h in reachable.values())]
        promised = self._consensus.state.promised
        ballot = max((ballot for ballot in ballots if ballot and ballot >= promised), default=None)
        return ballot.leader if ballot else None

    def update_role(
        self,
        peers: Mapping[str, Heartbeat],
        timeout_s: float,
        fetched_at: float,
        is_slow: bool,
        can_propose: bool,
        has_requests: bool,
    ) -> None:
        """`peers` holds this peer and the members it reaches.

        `fetched_at` is when the fetch of the proposal's gradient last progressed, or the present.
        A peer that `is_slow` votes for others, but does not lead. Nor does one without
        `can_propose`, which knows of the next step only from another member's vote. With
        `has_requests` for control entries, the members that have no next step are voters too.
        """
        consensus, now = self._consensus, self._runtime.get_time()
        voters = {
            name: heartbeat
            for name, heartbeat in peers.items()
            if heartbeat.is_ready
            and (has_requests or heartbeat.committed_step < heartbeat.last_step)
        }
        majority = get_majority(len(consensus.members))
        highest_ballot = max((h.vote.promised for h in voters.values()), default=consensus.ballot)
        misses_pools = self._compare_pool_counts(voters, count_pools(peers, majority), timeout_s)
        if consensus.ballot:
            progress_at = max(self._campaigned_at, fetched_at if consensus.is_leader else 0.0)
            is_stalled = now - progress_at > STALL_TIMEOUT_FACTOR * timeout_s
            has_majority = consensus.name in voters and len(voters) >= majority
            if (
                is_stalled
                or is_slow
                or (misses_pools and now - self._campaigned_at > STALL_TIMEOUT_FACTOR * timeout_s)
                or not can_propose
                or not has_majority
                or (highest_ballot or consensus.ballot) > consensus.ballot
            ):
                if is_slow:
                    logger.warning("resigning: the other members wait for this peer's disk or CPU")
                elif misses_pools:
                    logger.warning("resigning: another member reaches more labs with workers")
                self.resign(timeout_s if is_stalled else 0.0)
            return

        supporters = [
            name for name, heartbeat in voters.items() if not heartbeat.election.has_leader
        ]
        is_candidate = can_propose and not is_slow and consensus.name in supporters
        if not is_candidate or len(supporters) < majority:
            self._pre_voted_at = None
            return
        if self._pre_voted_at is None:
            self._pre_voted_at = now
        # Candidates wait in turn, the most advanced first, so that they rarely compete.
        # Late leaders come last, or two of them could succeed each other without end.
        supporters.sort(
            key=lambda n: (-voters[n].committed_step, voters[n].election.slow_link_count, n)
        )
        turn = supporters.index(consensus.name) + misses_pools * len(consensus.members)
        turn_at = self._pre_voted_at + turn * timeout_s / 4
        if now >= max(turn_at, self._abstain_until) and highest_ballot:
            logger.info("campaigning to lead from step %d", consensus.step)
            self._campaigned_at, self._pre_voted_at = now, None
            consensus.campaign(highest_ballot)

    def _compare_pool_counts(
        self, voters: Mapping[str, Heartbeat], pool_count: int, timeout_s: float
    ) -> bool:
        """Return whether another possible leader has reached more pools for a lasting time."""
        now, min_step = self._runtime.get_time(), self._consensus.step - 1 - STEP_WINDOW
        other_counts = [
            heartbeat.election.pool_count
            for name, heartbeat in voters.items()
            if name != self._consensus.name and heartbeat.committed_step >= min_step
        ]
        best_count = max(other_counts, default=0)
        self.is_replaceable = best_count > 0 or pool_count == 0
        if pool_count >= best_count:
            self._fewer_pools_since = None
            return False
        if self._fewer_pools_since is None:
            self._fewer_pools_since = now
        return now - self._fewer_pools_since > STALL_TIMEOUT_FACTOR * timeout_s

    def record_slow_link(self) -> None:
        self.slow_link_count += 1
        self._slow_link_until = self._runtime.get_time() + SLOW_LINK_EXPIRY_S

    def limit_pool_count(self, pool_count: int) -> int:
        """Return the count to announce. Only a leader without pools should yield to a slow link."""
        is_link_slow = self._runtime.get_time() < self._slow_link_until
        return min(1, pool_count) if is_link_slow else pool_count

    def resign(self, abstain_s: float) -> None:
        self._abstain_until = self._runtime.get_time() + abstain_s
        self._consensus.resign()
