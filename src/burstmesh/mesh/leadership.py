"""Runs the election, and the planner while this peer leads."""

import math
from collections.abc import Mapping

from burstmesh.mesh.consensus.election import STALL_TIMEOUT_FACTOR, Election, count_pools
from burstmesh.mesh.consensus.load import CommitLoad
from burstmesh.mesh.consensus.paxos import Ballot, get_majority
from burstmesh.mesh.context import MeshContext
from burstmesh.mesh.decisions.tracker import DecisionTracker
from burstmesh.mesh.messages import ElectionReport, Heartbeat
from burstmesh.mesh.planning.link_probe import ProbeSchedule
from burstmesh.mesh.planning.solver import Shortfall
from burstmesh.mesh.step_driver import StepDriver
from burstmesh.training.record import StepRecord


class Leadership:
    def __init__(
        self,
        context: MeshContext,
        election: Election,
        driver: StepDriver,
        decisions: DecisionTracker,
    ) -> None:
        self.load = CommitLoad(context.runtime.get_time())
        self._context = context
        self._runtime = context.runtime
        self._consensus = context.consensus
        self._neighbors = context.neighbors
        self._replica = context.replica
        self._election = election
        self._driver = driver
        self._decisions = decisions
        self._probes = ProbeSchedule()
        self._promises_withheld_until = -math.inf
        self._has_caught_up = False

    @property
    def leader(self) -> str | None:
        return self._election.get_leader(self._neighbors.reachable)

    @property
    def is_slow(self) -> bool:
        """Whether this peer's disk or CPU holds up members that could commit faster."""
        loads = (h.election.commit_load for h in self._neighbors.reachable.values() if h.is_ready)
        return self.load.is_bottleneck(loads, get_majority(len(self._consensus.members)))

    @property
    def withholds_promises(self) -> bool:
        """A promise would make the next leader fetch this peer's gradient over a late link."""
        return self._runtime.get_time() < self._promises_withheld_until

    def sample_load(self) -> None:
        """The replay after a restart saturates any peer, so it does not count."""
        replica, known_step = self._replica, self._context.catch_up.known_step
        self._has_caught_up |= bool(self._neighbors.reachable) and known_step == replica.head.step
        is_busy = replica.is_busy or replica.is_evaluating or self._context.vote_writer.is_writing
        is_busy &= self._has_caught_up
        self.load.add_sample(self._runtime.get_time(), is_busy, self._neighbors.timeout_s)

    def update_role(self, peers: Mapping[str, Heartbeat]) -> None:
        """`peers` holds this peer and the members that it reaches."""
        context, consensus, replica = self._context, self._consensus, self._replica
        self._driver.planner.remember_labs(peers)
        record, fetched_at = consensus.inherited, self._runtime.get_time()
        if isinstance(record, StepRecord) and replica.find_missing(
            record.step, record.gradient_hashes
        ):
            fetched_at = context.catch_up.fetcher.progress_at
        can_propose = self._driver.is_step_expected or consensus.accepted_step == replica.step
        if len(context.membership.pinned_members) > 1:
            # It proposes no logged step, and without either record it cannot confirm one.
            lost_steps = context.store.log.list_lost_steps()
            can_propose &= not (replica.step in lost_steps and replica.step + 1 in lost_steps)
        # A peer without a next step cannot evaluate the record that it might inherit.
        has_requests = context.control.has_requests and not (
            self._driver.is_finished and self._driver.accepted_step >= replica.step
        )
        can_propose |= has_requests and self._driver.is_finished
        can_propose &= not self._decisions.lacks_entries
        self._election.update_role(
            peers, self._neighbors.timeout_s, fetched_at, self.is_slow, can_propose, has_requests
        )
        context.vote_writer.flush()
        if consensus.is_leader and consensus.ballot:
            self._revise_plans(consensus.ballot, peers)

    def find_lagging_labs(self, peers: Mapping[str, Heartbeat]) -> dict[str, Shortfall]:
        step, member_count = self._replica.step, len(self._consensus.members)
        gradient_bytes = self._replica.gradient_bytes
        return self._driver.planner.find_lagging_labs(peers, step, member_count, gradient_bytes)

    def resend_plans(self) -> None:
        plans = self._driver.steps.get_plans() if self._consensus.is_leader else {}
        for name, heartbeat in self._neighbors.reachable.items():
            for step, plan in plans.items():
                is_needed = heartbeat.committed_step < step
                if is_needed and heartbeat.get_step_report(step).plan_version != plan.version:
                    self._neighbors.send(name, plan)

    def yield_leadership(self) -> None:
        """Resign, and do not campaign until every other member has had its turn."""
        self._election.resign(self._neighbors.timeout_s * (1 + len(self._consensus.members) / 4))

    def build_report(self, peers: Mapping[str, Heartbeat]) -> ElectionReport:
        majority = get_majority(len(self._consensus.members))
        pool_count = 0 if self.is_slow else count_pools(peers, majority)
        return ElectionReport(
            has_leader=self.leader is not None,
            commit_load=self.load.value,
            slow_link_count=self._election.slow_link_count,
            pool_count=self._election.limit_pool_count(pool_count),
        )

    def _probe_link(self, peers: Mapping[str, Heartbeat]) -> None:
        step, now = self._replica.step, self._runtime.get_time()
        next_plan = self._driver.steps.get_plans().get(step + 1)
        if name := self._probes.select_lab(peers, step, next_plan, now):
            self._driver.speed.request_probe(name)

    def _revise_plans(self, ballot: Ballot, peers: Mapping[str, Heartbeat]) -> None:
        planner, timeout_s = self._driver.planner, self._neighbors.timeout_s
        for plan in planner.revise_plans(
            ballot, peers, len(self._consensus.members), self._replica.gradient_bytes, timeout_s
        ):
            self._neighbors.broadcast(plan)
            self._driver.adopt_plan(plan)
        self._probe_link(peers)
        if planner.is_leader_late:
            duration_s = STALL_TIMEOUT_FACTOR * timeout_s
            self._promises_withheld_until = self._runtime.get_time() + duration_s
        if planner.is_leader_late or (
            planner.is_leader_link_slow and self._election.is_replaceable
        ):
            # Only a leader that holds the whole gradient can propose, so it sets the pace.
            self._election.record_slow_link()
            self.yield_leadership()
