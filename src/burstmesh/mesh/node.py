"""One peer's part in the mesh: routes events among consensus, all-reduce, replica and pool."""

import contextlib
import logging
import math
from collections.abc import Callable, Collection
from dataclasses import dataclass
from functools import partial
from typing import Any

from msgspec.structs import replace

from burstmesh.config.amendments import find_first_change, get_settings_id
from burstmesh.config.approvals import ApprovalSet
from burstmesh.config.members import Member
from burstmesh.data.added_manifests import AddedManifests
from burstmesh.errors import InputError, ProtocolError
from burstmesh.mesh.all_reduce import AllReduce
from burstmesh.mesh.consensus.amendments import AmendmentSelector
from burstmesh.mesh.consensus.approvals import ApprovalLedger
from burstmesh.mesh.consensus.completion import RunCompletion
from burstmesh.mesh.consensus.decision import StepDecision
from burstmesh.mesh.consensus.election import STALL_TIMEOUT_FACTOR, Election, count_pools
from burstmesh.mesh.consensus.load import CommitLoad
from burstmesh.mesh.consensus.lost_records import find_uncertain_step, list_member_changes
from burstmesh.mesh.consensus.membership import MemberChange, Members, Membership
from burstmesh.mesh.consensus.paxos import ConsensusMessage, Prepare, get_majority
from burstmesh.mesh.consensus.voter import VoteWriter, load_consensus
from burstmesh.mesh.contribution import Contribution, ReadShards, WorkerPool
from burstmesh.mesh.dialer import Dialer
from burstmesh.mesh.divergence import Divergence
from burstmesh.mesh.epochs import StepEpochs
from burstmesh.mesh.loss_halt import LossHalt
from burstmesh.mesh.messages import (
    STEP_WINDOW,
    Approvals,
    Capacity,
    Fetch,
    FetchReply,
    FinishedChunk,
    Heartbeat,
    ItemKey,
    Plan,
    PoolSum,
    UpgradeReadiness,
)
from burstmesh.mesh.neighbors import Neighbors
from burstmesh.mesh.planning.planner import Planner
from burstmesh.mesh.replication.catch_up import CatchUp
from burstmesh.mesh.replication.disk_queue import DiskQueue
from burstmesh.mesh.replication.fetch_server import FetchServer
from burstmesh.mesh.replication.lone_history import check_fetched_records, is_log_in_doubt
from burstmesh.mesh.replication.manifest_download import ManifestDownloader
from burstmesh.mesh.replication.recomputation import Recomputation
from burstmesh.mesh.replication.repair import decode_records
from burstmesh.mesh.replication.replica import Publication, Replica
from burstmesh.mesh.replication.retention import Retention
from burstmesh.mesh.replication.verified_state import CHANGED_CHUNK_FAULT
from burstmesh.pool.usage import PoolUsage
from burstmesh.runtime import Buffer, Link, LinkHandler, Runtime
from burstmesh.storage.store import DEFAULT_SNAPSHOT_INTERVAL_STEPS, RestoredState, Store
from burstmesh.storage.votes import VoteFile
from burstmesh.training.partial import CheckedPartial, StepId
from burstmesh.training.record import StepRecord, extend_fingerprint
from burstmesh.training.shards import ShardSet
from burstmesh.training.state import TrainingState

TICK_INTERVAL_S = 0.2
MAX_STEP = 2**31
MAX_REPORTED_KEPT_STEPS = 64

logger = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class NodeSettings:
    name: str
    until_step: int | None = None
    nonce: int
    """A random number, different in every process."""
    version: str = ""
    trust_disk: bool = False
    snapshot_interval_steps: int = DEFAULT_SNAPSHOT_INTERVAL_STEPS


@dataclass(frozen=True, kw_only=True)
class NodePorts:
    """What the surrounding process supplies."""

    runtime: Runtime
    read_shards: ReadShards
    connect: Callable[[Member, LinkHandler], Link]
    measure_pool_bytes: Callable[[], int]
    """Returns the bytes that the connected workers on other hosts have acknowledged."""
    create_initial_state: Callable[[], TrainingState]
    get_wall_time: Callable[[], float]
    save_approvals: Callable[[ApprovalSet], None]
    save_members: Callable[[MemberChange], None]
    """These two run in the DiskQueue, which repeats them after WriteError."""
    pin_members: Callable[[Members], None]
    """Closes and refuses the links of all others."""
    on_commit: Callable[[StepRecord], None]
    on_divergence: Callable[[str], None]
    """Halts the peer with the given message."""
    manifests: AddedManifests | None = None


class MeshNode:
    """The LinkHandler of member links. Call `start`, and pass pool sums to `handle_pool_sum`."""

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
        self._ports, self._pool, self._store = ports, pool, store
        runtime = self._runtime = ports.runtime
        self._run, self._layout = restored.state.run, restored.state.layout
        name = settings.name
        self._until_step = MAX_STEP if settings.until_step is None else settings.until_step

        self.member_kept_steps: dict[str, tuple[int, ...]] = {}
        """See `Heartbeat.kept_steps`. They outlast the links of members that halt first."""
        self.upgrade_readiness: dict[str, UpgradeReadiness] = {}
        """The latest of this peer and of each other one, by name. It outlasts a link."""
        self.worker_memory_bytes = 0
        self.get_pool_usage: Callable[[], PoolUsage] = PoolUsage
        """These two are announced in heartbeats, for the accounting of work."""
        self.is_vote_only = False
        """The lab is configured to have no workers, so it cannot confirm a divergence."""
        self.plans: dict[int, Plan] = {}
        self.uncertain_step: int | None = None
        """A step whose lost record may have changed the members. Meanwhile it does not vote."""
        self.neighbors = neighbors = Neighbors(runtime, name, self._dispatch_local_message)
        self._retention = Retention(runtime, store, restored, settings.snapshot_interval_steps)
        self.disk = disk = DiskQueue(runtime, self._retention.free_space)
        self.replica = replica = Replica(
            runtime,
            store,
            restored,
            disk,
            self._retention,
            ports.create_initial_state,
            ports.get_wall_time,
            self,
        )
        self.consensus = load_consensus(
            name,
            vote_file,
            store.gradients,
            restored.head.step,
            settings.trust_disk,
            settings.nonce,
        )
        self.catch_up = CatchUp(
            runtime,
            store,
            replica,
            self._retention,
            disk,
            neighbors,
            self._until_step,
            self._decide_step,
            self._handle_log_repair,
        )
        self._recomputation = Recomputation(store.log, replica, membership, neighbors)
        self.ledger = ApprovalLedger(runtime, membership, neighbors, disk, ports.save_approvals)
        self.amendments = AmendmentSelector(store.log, replica, membership, self.ledger)
        self.completion = RunCompletion(replica, self.consensus, self.ledger, self.amendments)
        self.decision = StepDecision(
            runtime,
            store.log,
            replica,
            self.consensus,
            self.catch_up,
            lambda: self.last_step,
            self.ledger,
            self.amendments,
            membership,
        )
        self.contribution = Contribution(
            runtime,
            neighbors,
            pool,
            ports.read_shards,
            self.plans,
            len(self._layout.gradient_chunks),
        )
        self.contribution.set_run(self._run, 1)
        self.divergence = Divergence(runtime, self.consensus, ports.on_divergence)
        self.loss_halt = LossHalt(runtime, store.log, ports.on_divergence)
        self.election = Election(runtime, self.consensus)
        self._vote_writer = VoteWriter(runtime, self.consensus, vote_file, disk, neighbors.send)
        self._fetch_server = FetchServer(
            runtime, store, replica, self._retention, neighbors, ports.manifests
        )
        self.manifests = ManifestDownloader(
            runtime, neighbors, ports.manifests, self.amendments.list_possible_lists
        )
        self._planner = Planner(runtime, self._run, self._layout, self.plans)
        self._all_reduces: dict[StepId, AllReduce] = {}
        is_restarted = vote_file.stored_state is not None and len(membership.pinned_members) > 1
        self._epochs = StepEpochs(restored.head.step, is_restarted)
        self._dialer = Dialer(runtime, membership, neighbors, lambda m: ports.connect(m, self))
        self._load = CommitLoad(runtime.get_time())
        self._promises_withheld_until = -math.inf
        self._fetched_keys: set[ItemKey] = set()
        self._heartbeat_sequence = 0
        self._announced: tuple[object, ...] = ()
        self._is_update_scheduled = False

    @property
    def last_step(self) -> int:
        """A later step that is committed, or has a vote and so may be, shows an extension."""
        last_step = max(self._expected_last_step, self.catch_up.known_step, self.accepted_step)
        return min(self._until_step, last_step)

    @property
    def _expected_last_step(self) -> int:
        verdict = self.loss_halt.verdict
        return verdict.step if verdict else self._run.last_step

    @property
    def accepted_step(self) -> int:
        """The latest step for which this peer or a reachable member holds a vote."""
        reachable, names = self.neighbors.reachable, self.consensus.members
        steps = (reachable[name].accepted_step for name in names if name in reachable)
        return max(self.consensus.accepted_step, max(steps, default=0))

    @property
    def logged_membership_step(self) -> int:
        """The log can be ahead of the replica, which `membership` follows."""
        return max(dict(self._store.log.member_changes), default=0)

    @property
    def has_latest_members(self) -> bool:
        """Whether `membership` has every change that the log or a reachable peer holds."""
        steps = (heartbeat.membership_step for heartbeat in self.neighbors.reachable.values())
        return self.membership.step >= max([self.logged_membership_step, *steps])

    @property
    def _is_step_expected(self) -> bool:
        """Whether the next step is committed, or exists under the expected amendments."""
        return self.replica.step <= max(self._expected_last_step, self.catch_up.known_step)

    @property
    def is_finished(self) -> bool:
        return self.replica.head.step >= self.last_step

    @property
    def is_ready(self) -> bool:
        return self.consensus.state.is_recovered and not (self.disk.error or self.replica.fault)

    @property
    def is_slow(self) -> bool:
        """Whether this peer's disk or CPU holds up members that could commit faster."""
        loads = (h.commit_load for h in self.neighbors.reachable.values() if h.is_ready)
        return self._load.is_bottleneck(loads, get_majority(len(self.consensus.members)))

    @property
    def leader(self) -> str | None:
        return self.election.get_leader(self.neighbors.reachable)

    def start(self) -> None:
        self._start_step()
        self._handle_tick()

    def get_all_reduce(self, step_id: StepId) -> AllReduce:
        if step_id not in self._all_reduces:
            all_reduce = AllReduce(
                self._runtime,
                self._run,
                self._layout,
                self.neighbors,
                step_id,
                self._epochs.get_epoch(step_id.step),
                self._add_chunk,
                partial(self.replica.report_fault, CHANGED_CHUNK_FAULT),
            )
            self._all_reduces[step_id] = all_reduce
            if plan := self.plans.get(step_id.step):
                all_reduce.follow_plan(plan)
        return self._all_reduces[step_id]

    def announce_upgrade_readiness(self, readiness: UpgradeReadiness) -> None:
        self.upgrade_readiness[self.settings.name] = readiness
        self.neighbors.broadcast(readiness)

    def handle_open(self, link: Link) -> None:
        if old_link := self.neighbors.get_link(link.remote.name):
            self._forget_link(old_link)
            old_link.close()
        self.neighbors.add_link(link)
        if readiness := self.upgrade_readiness.get(self.settings.name):
            link.send(readiness)
        link.send(self._build_heartbeat())

    def handle_close(self, link: Link) -> None:
        self._dialer.handle_close(link)
        if self.neighbors.get_link(link.remote.name) is link:
            self._forget_link(link)
            self._schedule_update()

    def handle_message(self, link: Link, message: Any, payload: Buffer) -> None:
        if self.neighbors.get_link(link.remote.name) is link:
            self._dispatch_message(link.remote.name, message, payload)

    def handle_pool_sum(self, pool_sum: CheckedPartial) -> None:
        self.contribution.handle_pool_sum(pool_sum)

    def handle_pool_failure(self, step_id: StepId, shards: ShardSet, message: str) -> None:
        self.divergence.add_failures(
            self.contribution.handle_pool_failure(step_id, shards, message)
        )

    def handle_pool_accusation(self, host_names: str, delivered_steps: Collection[int]) -> None:
        """A proposed record may already be chosen, so its step cannot be retracted."""
        record = self.decision.get_record()
        for step in self._epochs.select_doubted_steps(delivered_steps):
            if record and record.step == step:
                logger.error("step %d may include a wrong result of host %s", step, host_names)
                continue
            logger.warning(
                "step %d: retracting this pool's sums, since host %s is in doubt; if the leader "
                "has already proposed the step, check it with `burstmesh verify --recompute`",
                step,
                host_names,
            )
            self._epochs.request_retraction(step)
            self._runtime.call_later(0, self._decide_step)

    def handle_weights(self, publication: Publication, chunk_index: int, weights: Buffer) -> None:
        pool_step_id, step_id = publication.pool_step_id, publication.step_id
        self._pool.publish_weights(pool_step_id, chunk_index, weights)
        if chunk_index == 0 and self._is_step_in_window(pool_step_id.step):
            all_reduce = self.get_all_reduce(step_id) if step_id else None
            self._runtime.record_event("step_start", pool_step_id.step)
            self.contribution.start_step(pool_step_id, all_reduce)
            self._schedule_update()

    def handle_weights_verified(self, pool_step_id: StepId, step_id: StepId) -> None:
        if pool_step_id == self.contribution.step_id and self._is_step_in_window(step_id.step):
            self.contribution.set_all_reduce(self.get_all_reduce(step_id))

    def handle_replica_progress(self) -> None:
        self._decide_step()

    def handle_commit(self, record: StepRecord) -> None:
        self._ports.on_commit(record)
        self.decision.handle_commit()
        self._load.handle_commit()
        self._start_step()

    def handle_fault(self) -> None:
        self.election.resign(0.0)
        self.contribution.cancel_work()
        for all_reduce in self._all_reduces.values():
            all_reduce.close()
        self._all_reduces = {}
        self._schedule_update()

    def handle_restore(self) -> None:
        self._hand_over_leadership()
        self._start_step()

    def _start_step(self) -> None:
        """Move every component to the step after the replica's committed one."""
        head = self.replica.head
        self._follow_run()
        self._epochs.set_committed_step(head.step)
        self._all_reduces = {i: a for i, a in self._all_reduces.items() if i.step > head.step}
        for step in [step for step in self.plans if step < head.step]:
            del self.plans[step]
        self.catch_up.handle_commit()
        self._fetched_keys.clear()
        self.decision.start_step()
        self._follow_divergence()
        self._follow_members()

    def _handle_log_repair(self) -> None:
        self.loss_halt.judge_step(self._run, self.replica.head.step)
        if self.uncertain_step:
            self._follow_members()

    def _follow_members(self) -> None:
        head, membership = self.replica.head, self.membership
        log, pinned_step = self._store.log, membership.pinned_members_step
        lost_steps = log.list_lost_steps()
        changes = list_member_changes(log, membership.pinned_members, pinned_step)
        membership.advance(head.step, changes)
        membership.announced_step = self.consensus.state.announced_membership_step
        self.uncertain_step = find_uncertain_step(changes, lost_steps, pinned_step, head.step)
        if len(membership.members) == len(membership.pinned_members) == 1:
            self.uncertain_step = None  # A lone member pins a new one before it votes again.
        self._pin_members()
        self.consensus.advance(
            head.step,
            membership.names,
            membership.step,
            membership.is_member and not self.uncertain_step,
            membership.is_outdated,
            membership.departures,
            extend_fingerprint(self._store.fingerprint, self.replica.committed_amendments),
        )
        self._update_pool_activity()
        self._schedule_update()
        self._decide_step()

    def _update_pool_activity(self) -> None:
        is_computing = self.consensus.is_member or self._recomputation.is_needed
        self._pool.set_active(is_computing and not self.is_finished)

    def _pin_members(self) -> None:
        heartbeats = self.neighbors.received.values()
        if change := self.membership.update_pinned_members(heartbeats, self._store.log):
            # Votes use the same queue, so none among the new members precedes this write.
            self.disk.submit(partial(self._ports.save_members, change))
        if self.membership.refuse_members(self.consensus.absent_names) or change:
            pin = partial(self._ports.pin_members, self.membership.pinned_members)
            self._runtime.call_later(0, pin)

    def _select_amendments(self) -> bool:
        """Return whether the replica has the amendments that the next step needs."""
        if record := self.decision.get_record():
            amendments = record.amendments
        else:
            amendments = self.amendments.select_amendments(self.leader, self.neighbors.reachable)
        self.replica.expect_amendments(amendments)
        if self._follow_run():
            self.decision.start_step()
            self._follow_divergence()
            self._update_pool_activity()
            self._schedule_update()
        return self._run.amendments == amendments

    def _follow_divergence(self) -> None:
        self.divergence.start_step(self.replica.next_step_id)
        self.loss_halt.judge_step(self._run, self.replica.head.step)

    def _check_divergence(self) -> None:
        peers = self.get_peers()
        self.divergence.check_step(self.membership.names, peers)
        if self.replica.head.step < self._until_step:
            steps = {name: h.committed_step for name, h in self.neighbors.reachable.items()}
            others = (name for name in self.membership.names if name != self.settings.name)
            member_steps = [steps.get(name, -1) for name in others]
            approved_lists = self.amendments.list_possible_lists()
            if self.accepted_step > self.replica.head.step:
                member_steps.append(self.accepted_step)
            self.loss_halt.check_deadline(self._run, member_steps, approved_lists, peers)

    def _follow_run(self) -> bool:
        """Adopt the replica's amendments, and drop all work whose settings they change."""
        previous, self._run = self._run.amendments, self.replica.run
        if self._run.amendments == previous:
            return False
        first_step = find_first_change(previous, self._run.amendments) or MAX_STEP
        self._runtime.record_event("amendments", self.replica.step)
        self._planner.set_run(self._run, first_step)
        self.contribution.set_run(self._run, first_step)
        for step in [step for step in self.plans if step >= first_step]:
            del self.plans[step]
        for step_id in [step_id for step_id in self._all_reduces if step_id.step >= first_step]:
            self._all_reduces.pop(step_id).close()
        return True

    def _follow_epochs(self) -> None:
        """Drop all work on each step whose sums have been retracted."""
        for step in self._epochs.take_changed_steps():
            self._runtime.record_event("retraction", step)
            for step_id in [step_id for step_id in self._all_reduces if step_id.step == step]:
                self._all_reduces.pop(step_id).close()
            self._planner.set_run(self._run, step)  # The assignments are timed afresh.
            if step in (self.replica.step, self.contribution.working_step):
                self.contribution.cancel_work()
                self.replica.discard_candidate()
            self._announced = ()
            self._schedule_update()

    def _dispatch_local_message(self, message: Any, payload: Buffer) -> None:
        self._dispatch_message(self.settings.name, message, payload)

    def _dispatch_message(self, sender: str, message: Any, payload: Buffer) -> None:
        match message:
            case PoolSum() | FinishedChunk():
                step_id = message.step_id
                if self._is_in_window(step_id) and not self.replica.fault:
                    self.get_all_reduce(step_id).handle_message(sender, message, payload)
            case Heartbeat():
                self._handle_heartbeat(sender, message)
            case Prepare() if self._runtime.get_time() < self._promises_withheld_until:
                pass
            case ConsensusMessage() if not self.uncertain_step:
                self.consensus.handle_message(sender, message)
                self._decide_step()
                self._schedule_update()
            case Approvals():
                self.ledger.add_approvals(message.approvals)
                self._decide_step()
            case UpgradeReadiness():
                self.upgrade_readiness[sender] = message
            case Plan():
                self._adopt_plan(message)
            case Fetch() if is_log_in_doubt(self.membership) and sender != self.settings.name:
                self.neighbors.send(sender, FetchReply(message.key, is_found=False))
            case Fetch():
                self._fetch_server.handle_fetch(sender, message.key)
            case FetchReply() if message.key.kind == "manifest":
                self.manifests.handle_reply(sender, message, payload)
            case FetchReply():
                if message.is_found:
                    self._fetched_keys.add(message.key)
                    if message.key.kind == "records" and is_log_in_doubt(self.membership):
                        check_fetched_records(self._store.log, decode_records(payload))
                self.catch_up.handle_reply(sender, message, payload)
                self._decide_step()

    def _handle_heartbeat(self, sender: str, heartbeat: Heartbeat) -> None:
        previous = self.neighbors.reachable.get(sender)
        if not self.neighbors.handle_heartbeat(sender, heartbeat):
            return
        self.divergence.add_failures(heartbeat.failures)
        if self._epochs.merge_epochs(heartbeat.epochs):
            self._decide_step()
        self.member_kept_steps[sender] = heartbeat.kept_steps
        self.ledger.handle_heartbeat(sender, heartbeat)
        membership_step = max([heartbeat.membership_step, *heartbeat.missed_member_changes])
        is_change_new = self.consensus.merge_membership_step(membership_step)
        if self.consensus.merge_incarnations(heartbeat.incarnations) or is_change_new:
            self._decide_step()
            self._schedule_update()
        if previous and heartbeat.fault_count > previous.fault_count:
            logger.error("the machine of %s is faulty; it restores its state from disk", sender)
        for all_reduce in self._all_reduces.values():
            all_reduce.handle_heartbeat(sender, heartbeat)
        if previous is None or _get_role(previous) != _get_role(heartbeat):
            self._schedule_update()

    def _forget_link(self, link: Link) -> None:
        name = link.remote.name
        self.neighbors.remove_link(name)
        self.catch_up.fetcher.cancel_requests(name)
        self.manifests.fetcher.cancel_requests(name)
        self._fetch_server.handle_link_close(name)
        for all_reduce in self._all_reduces.values():
            all_reduce.handle_link_close(name)

    def _adopt_plan(self, plan: Plan) -> None:
        known = self.plans.get(plan.step)
        if not self._is_in_window(plan) or (known and known.version >= plan.version):
            return
        shard_count = self._run.get_shard_count(plan.step)
        if not all(a.shards[0] < a.shards[1] <= shard_count for a in plan.assignments):
            raise ProtocolError(f"the plan of step {plan.step} has an invalid shard range")
        self.plans[plan.step] = plan
        name = self.settings.name
        self._runtime.record_event(
            "plan",
            plan.step,
            shard_count=plan.count_shards(name),
            owned_chunk_count=len(plan.owners.get(name, ())),
            link_bytes_per_s=self.neighbors.link_rate.bytes_per_s,
        )
        for step_id, all_reduce in self._all_reduces.items():
            if step_id.step == plan.step:
                all_reduce.follow_plan(plan)
        self.contribution.follow_plans()

    def _add_chunk(self, all_reduce: AllReduce, gradient_index: int, packed: Buffer) -> None:
        step_id, digests = all_reduce.step_id, all_reduce.digests
        self.replica.add_chunk(step_id.step, digests[gradient_index], packed)
        if step_id != self.replica.next_step_id:
            return
        if chunk := self._layout.gradient_chunks[gradient_index].chunk:
            indices = self._layout.chunk_gradient_indices[chunk.index]
            if all(index in digests for index in indices):
                self.replica.measure_ahead(chunk, tuple(digests[index] for index in indices))
        if all_reduce.is_complete:
            self._runtime.record_event("gradient_complete", step_id.step)
            self._runtime.call_later(0, self._decide_step)

    def _decide_step(self) -> None:
        """Take the next step as far toward its commit as the present facts allow."""
        self._follow_epochs()
        has_amendments = self._select_amendments()
        if self.replica.fault and not self.catch_up.download:
            self.replica.restore_state()
        elif not (self.is_finished or self.catch_up.continue_download() or self.replica.fault):
            step_id = self.replica.next_step_id
            if has_amendments and self._is_step_expected and not self._has_unsaved_announcements():
                self.decision.advance_step(self.get_all_reduce(step_id), step_id.step in self.plans)
        self._vote_writer.flush()

    def _has_unsaved_announcements(self) -> bool:
        """Whoever serves a change of members must still know whom the old members superseded.

        A peer that the change leaves alone must still know of any later change.
        """
        record = self.decision.get_record()
        return bool(record and record.members) and not self._vote_writer.are_announcements_saved

    def _handle_tick(self) -> None:
        self._runtime.call_later(TICK_INTERVAL_S, self._handle_tick)
        self.neighbors.update_links(self._ports.measure_pool_bytes())
        self.catch_up.handle_tick()
        self.manifests.handle_tick()
        self._dialer.dial_members()
        is_busy = self.replica.is_busy or self.replica.is_evaluating or self._vote_writer.is_writing
        self._load.add_sample(self._runtime.get_time(), is_busy, self.neighbors.timeout_s)
        self._check_divergence()
        self.membership.warn_of_present_members(self.consensus.absent_names)
        for name in self.membership.names:
            if name != self.settings.name and name not in self.neighbors.received:
                self.consensus.discard_reply(name)
        missed_changes = self.membership.list_missed_changes(self.neighbors.received.values())
        if record_hash := missed_changes.get(self.consensus.step):
            self.consensus.mark_committed(record_hash)
        self.consensus.retransmit()
        promised, reachable = self.consensus.state.promised, self.neighbors.reachable
        self.consensus.announce_ballot(
            name for name, h in reachable.items() if h.is_ready and h.promised < promised
        )
        if not (self.is_finished or self.catch_up.download or self.catch_up.get_record()):
            self.catch_up.request_records()
        if self._recomputation.is_needed and self.replica.step not in self.plans:
            self._update_pool_activity()
            self._adopt_plan(self._recomputation.create_plan())
        if not self.catch_up.download:
            self.replica.write_requested_snapshot()
        self._decide_step()
        self._announced = ()
        self._update_roles()
        if self.consensus.is_leader:
            for name, heartbeat in self.neighbors.reachable.items():
                for step, plan in self.plans.items():
                    is_needed = heartbeat.committed_step < step
                    if is_needed and heartbeat.plan_versions.get(step) != plan.version:
                        self.neighbors.send(name, plan)

    def _schedule_update(self) -> None:
        if not self._is_update_scheduled:
            self._is_update_scheduled = True
            self._runtime.call_later(0, self._update_roles)

    def _update_roles(self) -> None:
        """Run the election and the planner, and tell the others of any change."""
        self._is_update_scheduled = False
        consensus, neighbors = self.consensus, self.neighbors
        self._pin_members()
        record = consensus.inherited
        is_fetching = record and self.replica.find_missing(record.step, record.gradient_hashes)
        fetched_at = self.catch_up.fetcher.progress_at if is_fetching else self._runtime.get_time()
        peers = self.get_peers()
        self.decision.check_rejections(peers)
        self.completion.update_confirmation(peers)
        can_propose = self._is_step_expected or consensus.accepted_step == self.replica.step
        self.election.update_role(peers, neighbors.timeout_s, fetched_at, self.is_slow, can_propose)
        self._vote_writer.flush()
        if consensus.is_leader and consensus.ballot:
            for plan in self._planner.revise_plans(
                consensus.ballot,
                peers,
                len(consensus.members),
                self.replica.gradient_bytes,
                neighbors.timeout_s,
            ):
                neighbors.broadcast(plan)
                self._adopt_plan(plan)
            if self._planner.is_leader_late:
                # A promise would make the next leader fetch this peer's gradient over a late link.
                duration_s = STALL_TIMEOUT_FACTOR * neighbors.timeout_s
                self._promises_withheld_until = self._runtime.get_time() + duration_s
            if self._planner.is_leader_late or (
                self._planner.is_leader_link_slow and self.election.is_replaceable
            ):
                # Only a leader that holds the whole gradient can propose, so it sets the pace.
                self.election.record_slow_link()
                self._hand_over_leadership()
        heartbeat = self._build_heartbeat()
        announcement = (_get_role(heartbeat), heartbeat.committed_step)
        if announcement != self._announced:
            self._announced = announcement
            neighbors.broadcast(heartbeat)

    def _hand_over_leadership(self) -> None:
        """Resign, and do not campaign until every other member has had its turn."""
        self.election.resign(self.neighbors.timeout_s * (1 + len(self.consensus.members) / 4))

    def _get_capacity(self) -> Capacity:
        """A slow peer starts every step late, so it leaves the shards to enough other workers."""
        other_count = sum(h.capacity.worker_count for h in self.neighbors.reachable.values())
        capacity = self.contribution.get_capacity()
        is_withheld = other_count >= capacity.worker_count and self.is_slow
        return replace(capacity, worker_count=0) if is_withheld else capacity

    def get_peers(self) -> dict[str, Heartbeat]:
        """Return the heartbeats of this peer and of the current members that it reaches."""
        return self._select_peers(self._build_heartbeat())

    def _select_peers(self, own_heartbeat: Heartbeat) -> dict[str, Heartbeat]:
        peers = {self.settings.name: own_heartbeat, **self.neighbors.reachable}
        return {name: peers[name] for name in self.membership.names if name in peers}

    def _build_heartbeat(self) -> Heartbeat:
        self._heartbeat_sequence += 1
        majority = get_majority(len(self.consensus.members))
        heartbeat = Heartbeat(
            sequence=self._heartbeat_sequence,
            worker_memory_bytes=self.worker_memory_bytes,
            usage=self.get_pool_usage(),
            version=self.settings.version,
            live_members=tuple(self.neighbors.received),
            committed_step=self.replica.head.step,
            accepted_step=self.consensus.accepted_step,
            incarnations=self.consensus.state.incarnations,
            working_step=self.contribution.working_step,
            last_step=self.last_step,
            membership_step=self.membership.step,
            missed_member_changes=self.membership.list_missed_changes(
                self.neighbors.received.values()
            ),
            is_ready=self.is_ready,
            promised=self.consensus.state.promised,
            ballot=self.consensus.ballot,
            has_leader=self.leader is not None,
            capacity=self._get_capacity(),
            plan_versions={step: plan.version for step, plan in self.plans.items()},
            computed=tuple(self.contribution.computed),
            failures=self.divergence.failures,
            divergence_verdict=self.divergence.verdict,
            receipts=tuple(a.build_receipt() for a in self._all_reduces.values()),
            epochs=self._epochs.epochs,
            first_gradient_step=self._retention.first_offered_gradient_step,
            snapshot_steps=self._retention.offered_snapshot_steps,
            kept_steps=self._list_kept_steps(),
            approval_sequences=self.ledger.sequences,
            saved_approval_sequences=self.ledger.saved_sequences,
            expected_amendments=self.amendments.expected_change,
            manifest_digests=self.manifests.present_digests,
            rejected_hash=self.decision.rejected_hash,
            fault_count=self.replica.fault_count,
            commit_load=self._load.value,
            fetch_recipients=self._fetch_server.list_recipients(),
            slow_link_count=self.election.slow_link_count,
            is_vote_only=self.is_vote_only,
            fetched_item_count=len(self._fetched_keys),
            sent_at=self._runtime.get_time(),
            heartbeat_delays_s=self.neighbors.get_heartbeat_delays(),
            round_trip_s=self.neighbors.estimate_round_trip_s(majority),
        )
        if is_log_in_doubt(self.membership):
            heartbeat = replace(heartbeat, first_gradient_step=MAX_STEP, snapshot_steps=())
        if self.is_slow:
            return heartbeat
        pool_count = count_pools(self._select_peers(heartbeat), majority)
        return replace(heartbeat, pool_count=self.election.limit_pool_count(pool_count))

    def _list_kept_steps(self) -> tuple[int, ...]:
        if self.divergence.failures or self.loss_halt.verdict:
            with contextlib.suppress(InputError):
                return tuple(self._store.snapshots.list_all_steps()[-MAX_REPORTED_KEPT_STEPS:])
        return ()

    def _is_in_window(self, work: StepId | Plan) -> bool:
        """Work under other settings has other shards, so it is dropped, and sent again later."""
        settings_id = get_settings_id(self._run.amendments, work.step)
        return self._is_step_in_window(work.step) and work.settings_id == settings_id

    def _is_step_in_window(self, step: int) -> bool:
        committed_step = self.replica.head.step
        return committed_step < step <= min(committed_step + STEP_WINDOW, self.last_step)


def _get_role(heartbeat: Heartbeat) -> tuple[object, ...]:
    """Return the fields whose change others must learn of before the next tick."""
    return (heartbeat.live_members, heartbeat.is_ready, heartbeat.ballot, heartbeat.has_leader)
