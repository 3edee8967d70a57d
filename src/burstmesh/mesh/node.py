"""One peer's part in the mesh: assembles its components, and routes events among them."""

from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from burstmesh.mesh.consensus.control import ControlLog
from burstmesh.mesh.consensus.election import Election
from burstmesh.mesh.consensus.membership import Membership
from burstmesh.mesh.consensus.paxos import ConsensusMessage, Prepare, Recover, get_majority
from burstmesh.mesh.consensus.voter import VoteWriter, load_consensus
from burstmesh.mesh.context import MeshContext, NodePorts, NodeSettings
from burstmesh.mesh.decisions.tracker import DecisionTracker
from burstmesh.mesh.faults import FaultMonitor
from burstmesh.mesh.fetch_router import FetchRouter
from burstmesh.mesh.heartbeat_sender import HeartbeatSender
from burstmesh.mesh.leadership import Leadership
from burstmesh.mesh.links import MemberLinks
from burstmesh.mesh.member_tracker import MemberTracker
from burstmesh.mesh.messages import (
    ControlEntries,
    Fetch,
    FetchEntries,
    FetchReply,
    FinishedChunk,
    Heartbeat,
    LoadReport,
    Plan,
    PoolReport,
    PoolSum,
    RepetitionMismatch,
    RepetitionReply,
    RepetitionRequest,
    StepReport,
    Submit,
    TokenReply,
    TokenRequest,
    VoteReport,
)
from burstmesh.mesh.neighbors import Neighbors
from burstmesh.mesh.planning.delivery import list_awaited_senders
from burstmesh.mesh.pool_checks import PoolChecks
from burstmesh.mesh.replication.catch_up import CatchUp
from burstmesh.mesh.replication.disk_queue import DiskQueue
from burstmesh.mesh.replication.manifest_download import ManifestDownloader
from burstmesh.mesh.replication.replica import Publication, Replica
from burstmesh.mesh.replication.retention import Retention
from burstmesh.mesh.step_contribution import WorkerPool
from burstmesh.mesh.step_driver import StepDriver
from burstmesh.mesh.ticker import Ticker
from burstmesh.pool.usage import PoolUsage
from burstmesh.runtime import Buffer
from burstmesh.storage.store import RestoredState, Store
from burstmesh.storage.votes import VoteFile
from burstmesh.training.partial import CheckedPartial, StepId
from burstmesh.training.record import StepRecord
from burstmesh.training.shards import ShardSet
from burstmesh.transfer.deferred import DeferredCall

BATCHED_MEMBER_COUNT, BATCH_DELAY_S = 32, 0.02
"""An update passes over all members, and in a start every heartbeat asks for one. So those wait
this long for each such count of members."""


class MeshNode:
    """Serve member links with `links`, call `start`, and pass pool sums to `handle_pool_sum`."""

    def __init__(
        self,
        settings: NodeSettings,
        ports: NodePorts,
        pool: WorkerPool,
        membership: Membership,
        store: Store,
        restored: RestoredState,
        vote_file: VoteFile,
    ) -> None:
        self.settings, self.membership = settings, membership
        self.worker_memory_bytes = 0
        self.get_pool_usage: Callable[[], PoolUsage] = PoolUsage
        self.load = LoadReport()
        """These three are announced in heartbeats, for the accounting of work."""
        self.is_vote_only = False
        """The lab is configured to have no workers, so it cannot confirm a divergence."""
        self._ports, self._runtime = ports, ports.runtime
        self._is_update_scheduled = False
        self._batched_update = DeferredCall(ports.runtime, self._schedule_update)
        runtime, name = ports.runtime, settings.name

        self.neighbors = neighbors = Neighbors(
            runtime, name, lambda message, payload: self.handle_message(name, message, payload)
        )
        self.ticker = Ticker(runtime, self._handle_tick)
        self._heartbeats = HeartbeatSender(neighbors, self._build_step_reports)
        self.retention = Retention(runtime, store, restored, settings.snapshot_interval_steps)
        self.disk = disk = DiskQueue(runtime, self.retention.free_space)
        self.replica = replica = Replica(
            runtime,
            store,
            restored,
            disk,
            self.retention,
            ports.create_initial_state,
            ports.get_wall_time,
            self,
        )
        self.consensus = consensus = load_consensus(
            name, vote_file, store, restored.head.step, settings.nonce
        )
        self.control = ControlLog(
            runtime, store.log, consensus, neighbors, disk, self._handle_control_change
        )
        self.catch_up: CatchUp = CatchUp(
            runtime,
            store,
            replica,
            self.retention,
            disk,
            neighbors,
            settings.step_limit,
            self.handle_replica_progress,
            lambda: self.driver.handle_log_repair(),
        )
        self.context = context = MeshContext(
            settings=settings,
            ports=ports,
            runtime=runtime,
            store=store,
            disk=disk,
            membership=membership,
            neighbors=neighbors,
            replica=replica,
            catch_up=self.catch_up,
            consensus=consensus,
            control=self.control,
            vote_writer=VoteWriter(runtime, consensus, vote_file, disk, neighbors.send),
            schedule_update=self._schedule_update,
            schedule_heartbeat=self._schedule_heartbeat,
        )
        self.decisions = decisions = DecisionTracker(context)
        self.control.compact_command = decisions.compact_command
        self.manifests = ManifestDownloader(
            runtime, neighbors, ports.manifests, decisions.list_possible_lists
        )
        self.election = election = Election(runtime, consensus)
        self.links = MemberLinks(context, self)
        self.members = MemberTracker(context)
        self.faults = FaultMonitor(context, decisions)
        self.driver: StepDriver = StepDriver(context, pool, decisions, self.members, self.faults)
        self.steps, self.decision = self.driver.steps, self.driver.decision
        self.contribution = self.driver.contribution
        self.repetitions = self.driver.repetitions
        self.pool_checks = PoolChecks(context, pool, self.driver)
        self.leadership = Leadership(context, election, self.driver, decisions)
        self._fetches = FetchRouter(context, self.retention, self.manifests)

    @property
    def is_finished(self) -> bool:
        return self.driver.is_finished

    @property
    def is_ready(self) -> bool:
        return self.consensus.state.is_recovered and not (self.disk.error or self.replica.fault)

    @property
    def contradicting_names(self) -> set[str]:
        return self._fetches.head_comparison.contradicting_names

    def list_unresolved_contradictions(self) -> list[str]:
        return self._fetches.head_comparison.list_unresolved_contradictions()

    def start(self) -> None:
        self.driver.start_step()
        self.ticker.start_tick()

    def get_peers(self) -> dict[str, Heartbeat]:
        """Return the heartbeats of this peer and of the current members that it reaches."""
        return self._select_peers(self._build_heartbeat())

    def handle_link_open(self, name: str) -> None:
        self._heartbeats.request_heartbeat(name)
        self.neighbors.send(name, self._build_heartbeat())

    def handle_link_close(self, name: str) -> None:
        self._fetches.handle_link_close(name)
        self.driver.tokens.handle_link_close(name)
        for step in self.steps:
            step.handle_link_close(name)

    def handle_message(self, sender: str, message: Any, payload: Buffer) -> None:
        match message:
            case PoolSum() | FinishedChunk():
                self.driver.handle_chunk(sender, message, payload)
            case Heartbeat():
                self._handle_heartbeat(sender, message)
            case RepetitionRequest():
                self.repetitions.handle_request(sender, message)
            case RepetitionReply():
                self.repetitions.handle_reply(sender, message)
                self.driver.gate.handle_reply(sender, message)
            case RepetitionMismatch():
                self.pool_checks.handle_mismatch(message)
            case Prepare() if self.leadership.withholds_promises:
                pass
            case Recover() if sender not in self.neighbors.reachable:
                pass  # See `MemberTracker.merge_announcements`.
            case ConsensusMessage() if sender in self.contradicting_names:
                pass
            case ConsensusMessage() if not self.members.uncertain_step:
                self._handle_consensus_message(sender, message)
            case Submit():
                self.control.handle_request(sender, message, self.leadership.leader)
                self._schedule_update()
            case FetchEntries():
                self.control.handle_fetch(sender, message.head)
            case ControlEntries():
                self.control.append_entries(message.entries)
            case Plan():
                self.driver.adopt_plan(message)
            case TokenRequest():
                self.driver.tokens.handle_request(sender, message)
            case TokenReply():
                self.driver.tokens.handle_reply(sender, message, payload)
            case Fetch():
                self._fetches.handle_fetch(sender, message.key)
            case FetchReply() if message.key.kind == "manifest":
                self.manifests.handle_reply(sender, message, payload)
            case FetchReply():
                self._fetches.handle_reply(sender, message, payload)
                self.driver.decide_step()

    def handle_pool_sum(self, pool_sum: CheckedPartial) -> None:
        self.contribution.handle_pool_sum(pool_sum)

    def handle_weights(self, publication: Publication, chunk_index: int, weights: Buffer) -> None:
        self.driver.handle_weights(publication, chunk_index, weights)

    def handle_weights_verified(self, pool_step_id: StepId, step_id: StepId) -> None:
        self.driver.handle_weights_verified(pool_step_id, step_id)

    def handle_replica_progress(self) -> None:
        self.driver.decide_step()

    def handle_commit(self, record: StepRecord) -> None:
        self._ports.on_commit(record)
        self.decision.handle_commit()
        self.leadership.load.handle_commit()
        self._fetches.start_step()
        self.driver.start_step()

    def handle_fault(self) -> None:
        self.election.resign(0.0)
        self.driver.handle_fault()
        self._schedule_update()

    def handle_restore(self) -> None:
        self.leadership.yield_leadership()
        self._fetches.start_step()
        self.driver.start_step()

    def _handle_control_change(self) -> None:
        self._follow_log()
        self.driver.decide_step()
        self._schedule_heartbeat()

    def _follow_log(self) -> None:
        """A fetched record can bring control entries, which precede the step that it commits."""
        self.decisions.follow_log()
        if self.members.head != self.consensus.state.head:
            self.members.advance_consensus()

    def _handle_consensus_message(self, sender: str, message: ConsensusMessage) -> None:
        """Most are only counted or answered, so they cost no pass over the members."""
        previous_outcome = self.consensus.get_outcome()
        self.consensus.handle_message(sender, message)
        if self.consensus.get_outcome() == previous_outcome:
            self.context.vote_writer.flush()
        else:
            self.driver.decide_step()
            self._schedule_update()

    def _handle_heartbeat(self, sender: str, heartbeat: Heartbeat) -> None:
        previous = self.neighbors.reachable.get(sender)
        if not self.neighbors.handle_heartbeat(sender, heartbeat):
            return
        self._fetches.head_comparison.handle_heartbeat(sender, heartbeat)
        if sender in self.contradicting_names:
            return
        self.faults.handle_report(sender, heartbeat.faults, previous.faults if previous else None)
        has_announcements = self.members.merge_announcements(sender, heartbeat)
        self.pool_checks.handle_heartbeat(sender, heartbeat)
        self.driver.speed.handle_heartbeat(sender, heartbeat)
        self.driver.handle_heartbeat(sender, heartbeat)
        if has_announcements or (previous and previous.log.is_fencing > heartbeat.log.is_fencing):
            self.driver.decide_step()
        if (
            has_announcements
            or self.consensus.state.is_fencing
            or previous is None
            or previous.role != heartbeat.role
            or sender not in self.neighbors.reachable
        ):
            if batch_count := len(self.consensus.members) // BATCHED_MEMBER_COUNT:
                self._batched_update.schedule(batch_count * BATCH_DELAY_S)
            else:
                self._schedule_update()

    def _handle_tick(self) -> None:
        self.neighbors.update_links(self.ticker.interval_s)
        self.driver.speed.handle_tick()
        self.catch_up.handle_tick()
        self.control.handle_tick()
        self.manifests.handle_tick()
        self.links.dialer.handle_tick()
        self.leadership.sample_load()
        self.driver.withdraw_stale_failures()
        self.faults.check_divergence(self.driver.run, self.get_peers(), self.driver.accepted_step)
        self.members.handle_tick()
        self.consensus.retransmit()
        promised, reachable = self.consensus.state.promised, self.neighbors.reachable
        self.consensus.announce_ballot(
            name for name, h in reachable.items() if h.is_ready and h.vote.promised < promised
        )
        self.pool_checks.check_results()
        self.driver.handle_tick()
        self._update_roles(is_tick=True)
        self.leadership.resend_plans()

    def _schedule_heartbeat(self) -> None:
        self._heartbeats.request_broadcast()
        self._schedule_update()

    def _schedule_update(self) -> None:
        if not self._is_update_scheduled:
            self._is_update_scheduled = True
            self._runtime.call_later(0, self._update_roles)

    def _update_roles(self, is_tick: bool = False) -> None:
        """Run the election and the planner, and tell the others of any change."""
        self._is_update_scheduled = False
        self.members.pin_members()
        self._follow_log()
        self.control.advance_slot(self.decision.is_next_step_undecided)
        peers = self._select_peers(heartbeat := self._build_heartbeat())
        self.decision.check_rejections(peers)
        self.decisions.confirm_last_step(peers)
        self.leadership.update_role(peers)
        if heartbeat.vote.ballot or self.consensus.ballot:  # Nothing has changed for a follower.
            heartbeat = self._build_heartbeat()
        name, indices = self.settings.name, {n: i for i, n in enumerate(self.membership.names)}
        awaited_senders = {
            step: ShardSet.from_indices(
                indices[sender]
                for sender in list_awaited_senders(plan, name, heartbeat.steps[step])
                if sender in indices
            )
            for step, plan in self.steps.get_plans().items()
            if step in heartbeat.steps
        }
        self._heartbeats.send_due(replace(heartbeat, awaited_senders=awaited_senders), is_tick)

    def _build_step_reports(self, sender: str | None = None) -> dict[int, StepReport]:
        """The receipts of work on a result that was not committed would hide a lost link."""
        reports = {step.number: step.build_report(sender) for step in self.steps}
        if report := reports.get(self.replica.step):
            step_id = self.replica.next_step_id
            receipts = tuple(receipt for receipt in report.receipts if receipt.step_id == step_id)
            reports[step_id.step] = replace(report, receipts=receipts)
        return reports

    def _select_peers(self, own_heartbeat: Heartbeat) -> dict[str, Heartbeat]:
        peers = {self.settings.name: own_heartbeat, **self.neighbors.reachable}
        return {name: peers[name] for name in self.membership.names if name in peers}

    def _build_heartbeat(self) -> Heartbeat:
        consensus = self.consensus
        heartbeat = Heartbeat(
            committed_step=self.replica.head.step,
            last_step=self.driver.last_step,
            is_ready=self.is_ready,
            version=self.settings.version,
            links=self.neighbors.build_report(get_majority(len(consensus.members))),
            speed=self.driver.speed.build_report(),
            load=self.load,
            vote=VoteReport(
                accepted_step=consensus.accepted_step,
                incarnations=consensus.state.incarnations,
                promised=consensus.state.promised,
                ballot=consensus.ballot,
                rejected_hash=self.decision.rejected_hash,
            ),
            membership=self.members.build_report(),
            pool=self._build_pool_report(),
            steps=self._build_step_reports(),
            faults=replace(self.faults.build_report(), lost_step=self.decision.lost_step),
            check_results=self.pool_checks.cross_check.list_results(),
            fetch=self._fetches.build_report(),
            log=self._fetches.build_log_report(),
            decisions=self.decisions.build_report(),
        )
        election = self.leadership.build_report(self._select_peers(heartbeat))
        return replace(heartbeat, election=election)

    def _build_pool_report(self) -> PoolReport:
        """A slow peer starts every step late, so it leaves the shards to enough other workers."""
        other_count = sum(h.pool.capacity.worker_count for h in self.neighbors.reachable.values())
        capacity = self.contribution.get_capacity()
        is_withheld = other_count >= capacity.worker_count and self.leadership.is_slow
        return replace(
            self.driver.overlap.build_report(),
            capacity=replace(capacity, worker_count=0) if is_withheld else capacity,
            is_vote_only=self.is_vote_only or not self.contribution.can_compute,
            worker_memory_bytes=self.worker_memory_bytes,
            usage=self.get_pool_usage(),
        )
