"""A running peer's status, and its log lines for commits and stalls."""

import logging
import math
import os
import statistics
import time
from collections import deque
from collections.abc import Callable, Mapping

import msgspec

from burstmesh.config.run import RunConfig
from burstmesh.directory.pool_request import PoolLimit
from burstmesh.launch.batch.launcher import BatchLauncher
from burstmesh.memory import was_receiving_paused
from burstmesh.mesh.messages import Heartbeat
from burstmesh.mesh.node import MeshNode
from burstmesh.mesh.planning.solver import Shortfall
from burstmesh.mesh.stall import describe_wait, has_steps_left
from burstmesh.mesh.transfer_wait import find_transfer_wait
from burstmesh.monitoring.empty_pool import EmptyPoolDetector
from burstmesh.monitoring.link_delays import LinkDelays
from burstmesh.monitoring.link_meter import LinkMeter, get_link_capacities
from burstmesh.monitoring.load_meter import LoadMeter
from burstmesh.monitoring.open_steps import list_open_steps
from burstmesh.monitoring.pace import RECENT_STEP_COUNT, find_pace
from burstmesh.monitoring.stall_timeout import StallTimeout
from burstmesh.monitoring.status import ApprovalStatus, MemberStatus, PeerRole, PeerStatus, RunState
from burstmesh.monitoring.step_metrics import (
    MIN_STALL_TIMEOUT_S,
    STALL_FACTOR,
    StepMetrics,
    compute_core_shares,
    compute_typical_step_s,
)
from burstmesh.monitoring.step_recorder import ReplayDetector, StepRecorder
from burstmesh.monitoring.usage_recorder import UsageRecorder
from burstmesh.monitoring.work_ledger import WorkLedger
from burstmesh.net.transport import Transport
from burstmesh.pool.demand import MeshState
from burstmesh.pool.pool import Pool
from burstmesh.runtime import Link
from burstmesh.storage.log_entries import LogEntry
from burstmesh.storage.reader import format_step, summarize_step
from burstmesh.storage.store import Store
from burstmesh.training.record import StepRecord

MIN_STALL_S = 3.0

logger = logging.getLogger(__name__)


class Monitor:
    def __init__(
        self,
        run: RunConfig,
        store: Store,
        node: MeshNode,
        pool: Pool,
        transport: Transport,
        dials: Mapping[str, Link],
        recorder: StepRecorder,
        load_meter: LoadMeter,
        metrics_url: str,
        usage: UsageRecorder,
        get_pool_limit: Callable[[], PoolLimit],
    ) -> None:
        self.jobs: BatchLauncher | None = None
        self.punch_errors: dict[str, str] = {}
        self.relay_errors: Mapping[str, str] = {}
        self.divergence: str | None = None
        """The error with which the peer is about to exit."""
        self._run = run
        self._node = node
        self._pool = pool
        self._transport = transport
        self._dials = dials
        self._recorder = recorder
        self._metrics_url = metrics_url
        self._recent_steps: deque[StepMetrics] = deque(maxlen=RECENT_STEP_COUNT)
        self._latest_step: StepMetrics | None = None
        self._replay_detector = ReplayDetector(node.replica.head.step)
        self._log = store.log
        self._evaluated_step = 0
        self._evaluated_record: StepRecord | None = None
        self._load_evaluated_record(node.replica.head.step)
        self._dial_errors: dict[str, str] = {}
        self._outdated_dials: dict[str, Link | None] = {}
        """For each member that was ever reachable, a dial that had failed before then."""
        self._blocked_until = 0.0
        """The latest sample at which this peer was recovering, or had no voting majority."""
        self._finished_until = 0.0
        """The latest sample at which the run had no step left, or was halted."""
        self._record = store.log.read_record(node.replica.head.step)
        self._committed_at = time.monotonic()
        self._work_ledger = WorkLedger(self._committed_at)
        self._usage, self._core_ledger = usage, usage.core_ledger
        self._get_pool_limit = get_pool_limit
        self._link_meter = LinkMeter()
        self._load_meter = load_meter
        self._link_delays = LinkDelays(self._committed_at)
        self._empty_pool = EmptyPoolDetector(self._committed_at)
        self._step_duration_s = 0.0
        self._stall_timeout = StallTimeout(self._committed_at)
        self._logged_wait = ""

    def handle_commit(self, record: StepRecord) -> None:
        now = time.monotonic()
        self._step_duration_s, self._committed_at = now - self._committed_at, now
        if self._is_evaluation_step(record.step):
            self._evaluated_record = record
        elif not self._record or record.step != self._record.step + 1:
            self._load_evaluated_record(record.step)
        if record.amendments != (self._record.amendments if self._record else ()):
            from_steps = ", ".join(str(amendment.from_step) for amendment in record.amendments)
            logger.info("the committed amendments now have from_step %s", from_steps or "(none)")
        self._record, self._logged_wait = record, ""
        summary = summarize_step(self._run, LogEntry(record, time.time()))
        self._sample_workers()
        self._load_meter.close_step()
        plans, start_time = self._node.steps.get_plans(), now - self._step_duration_s
        pools_end_time = now - (time.time() - self._core_ledger.take_end_time(record.step))
        is_followed = self._replay_detector.record_commit(
            record.step, self._node.catch_up.known_step
        )
        metrics = StepMetrics(
            **msgspec.structs.asdict(summary),
            duration_s=round(self._step_duration_s, 4),
            latency_seconds=self._recorder.split_latency(
                record.step, pools_end_time, start_time, now, self._blocked_until
            ),
            phase_seconds=self._recorder.split_step(
                record.step, start_time, now, self._blocked_until
            ),
            worker_count=self._pool.get_capacity().worker_count,
            labs=self._work_ledger.close_step(
                plans.get(record.step),
                record.shard_count,
                self._core_ledger.take_core_times() if record.step in plans else {},
                plans.get(record.step + 1),
            ),
            last_pools=[
                *self._core_ledger.take_last_pools(),
                *self._link_delays.close_step(record.step, now, time.time()),
            ],
            is_timed=is_followed and self._finished_until < start_time,
        )
        self._usage.add_step(metrics, self._node.settings.name)
        self._recorder.write_step(metrics)
        self._stall_timeout.close_step(metrics.is_timed, now)
        self._latest_step, speed = metrics, ""
        if metrics.is_timed:
            self._recent_steps.append(metrics)
            speed = f"  {metrics.tokens_per_second:.0f} tokens/s"
        logger.info("%s  %.2f s%s", format_step(summary), metrics.duration_s, speed)

    def record_dial_result(self, name: str) -> None:
        """Keep the reason why the previous link to `name` closed, and log a new refusal."""
        dial = self._dials.get(name)
        reason = dial.close_reason if dial and dial is not self._outdated_dials.get(name) else None
        if reason and reason != self._dial_errors.get(name):
            self._dial_errors[name] = reason
            logger.info("no link to %s: %s", name, reason)

    def log_stall(self) -> None:
        """Call this about once a second. It also samples the pools' sizes and the links."""
        self._sample_workers()
        neighbors = self._node.neighbors
        links = {name: link for name in neighbors.reachable if (link := neighbors.get_link(name))}
        for name in links:
            self._dial_errors.pop(name, None)
            dial = self._dials.get(name)
            self._outdated_dials[name] = dial if dial and dial.close_reason else None
        if self._is_blocked():
            self._blocked_until = time.monotonic()
        is_waiting = self._lacks_voters_or_workers() or self._is_first_step_blocked()
        is_waiting = is_waiting or was_receiving_paused()
        if self._node.is_finished:
            self._finished_until, is_waiting = time.monotonic(), True
        self._stall_timeout.record_sample(is_waiting, time.monotonic())
        self._link_meter.sample_links(links, time.monotonic())
        self._link_delays.add_sample(find_transfer_wait(self._node), time.monotonic())
        waited_s = time.monotonic() - self._committed_at
        if waited_s < MIN_STALL_S or self._node.is_finished:
            return
        wait = self._describe_wait()
        is_ready = self._node.is_ready and self._node.consensus.state.is_fenced
        is_structural = not is_ready or self._node.leadership.leader is None
        is_late = waited_s > STALL_FACTOR * self._step_duration_s > 0 or waited_s > 10 * MIN_STALL_S
        # Counts change constantly, so only a change in the remaining text is logged again.
        wait_pattern = "".join(character for character in wait if not character.isdigit())
        if (is_structural or is_late) and wait_pattern != self._logged_wait:
            self._logged_wait = wait_pattern
            logger.warning("step %d is waiting for: %s", self._node.replica.step, wait)

    def get_status(self) -> PeerStatus:
        node, record = self._node, self._record
        sent_bytes, received_bytes = self._transport.get_byte_counts()
        is_caught_up = node.catch_up.known_step <= node.replica.step
        is_diverged = (state := self._get_state()) == "diverged"
        is_impaired = node.replica.fault or node.leadership.is_slow or is_diverged
        is_contradicted = bool(node.list_unresolved_contradictions())
        is_impaired = is_impaired or was_receiving_paused() or is_contradicted
        evaluated = self._get_evaluated_record()
        lagging = node.leadership.find_lagging_labs(peers := node.get_peers())
        step_s = compute_typical_step_s([step.duration_s for step in self._recent_steps])
        return PeerStatus(
            name=node.settings.name,
            pid=os.getpid(),
            step=node.replica.head.step,
            last_step=node.replica.run.last_step if is_diverged else node.driver.last_step,
            run_last_step=self._get_run_last_step(),
            state=state,
            checksum=record.checksum.hex() if record else None,
            loss=record.loss if record else None,
            gradient_norm=record.gradient_norm if record else None,
            learning_rate=record.learning_rate if record else None,
            held_out_loss=evaluated.held_out_loss if evaluated else None,
            held_out_losses=evaluated.held_out_losses if evaluated else {},
            held_out_step=evaluated.step if evaluated else None,
            tokens_per_second=statistics.fmean(s.tokens for s in self._recent_steps) / step_s
            if step_s and state not in ("stalled", "diverged")
            else None,
            typical_step_s=step_s,
            latest_step=self._latest_step,
            role=self._get_role(),
            leader=node.leadership.leader,
            is_current=node.consensus.state.is_fenced and is_caught_up and not is_impaired,
            lacks_workers=self._empty_pool.lacks_workers,
            waiting_for=self._describe_wait(),
            open_steps=list_open_steps(node),
            pace=find_pace(self._recent_steps),
            seconds_since_commit=time.monotonic() - self._committed_at,
            membership_step=node.membership.step,
            members=[
                self._get_member_status(name, peers, lagging.get(name))
                for name in node.membership.names
            ],
            approvals=ApprovalStatus(
                unlogged_count=len(node.decisions.own.unlogged_requests),
                has_latest_members=node.members.has_latest_members
                and not node.membership.is_outdated,
            ),
            pool=msgspec.to_builtins(self._pool.get_status()),
            desired_workers=self._pool.manager.launches.desired_count,
            is_pool_idle=self._pool.manager.launches.demand.is_idle,
            jobs=self.jobs.get_status() if self.jobs else None,
            pool_limit=self._get_pool_limit(),
            relay_errors=dict(self.relay_errors),
            refusals=dict(self._transport.refusals),
            sent_bytes=sent_bytes,
            received_bytes=received_bytes,
            metrics_url=self._metrics_url,
        )

    def get_mesh_state(self) -> MeshState:
        node, peers = self._node, self._node.get_peers().values()
        # A member can compute a change of members again without a majority.
        is_recomputing = node.membership.is_outdated and node.contribution.is_computing
        is_impaired = node.disk.error or was_receiving_paused() or node.catch_up.download
        is_blocked = (self._is_blocked() and not is_recomputing) or node.is_finished or is_impaired
        return MeshState(
            node.replica.head.step,
            bool(is_blocked) or not node.contribution.can_compute,
            any(peer.pool.capacity.worker_count for peer in peers),
            self._stall_timeout.estimate_step_s(),
        )

    def _get_state(self) -> RunState:
        node = self._node
        if self.divergence or (node.is_finished and node.faults.loss_halt.verdict):
            return "diverged"
        if node.list_unresolved_contradictions():
            return "stalled"
        if self._is_paused():
            return "paused"
        # The others may have extended the run while this peer was down.
        was_present = node.consensus.state.is_fenced and self._latest_step is not None
        may_be_extended = node.decisions.is_awaiting_approval or not was_present
        if node.is_finished and (node.decisions.is_run_finished or not may_be_extended):
            return "finished"
        idle_until = 0.0 if node.is_finished else self._finished_until
        waited_s = time.monotonic() - max(self._committed_at, idle_until)
        if self._lacks_voters_or_workers():
            timeout_s = MIN_STALL_S
        elif self._is_first_step_blocked():
            timeout_s = MIN_STALL_TIMEOUT_S
        else:
            timeout_s = self._stall_timeout.compute_timeout_s()
        return "stalled" if waited_s > timeout_s else "training"

    def _lacks_voters_or_workers(self) -> bool:
        peers = self._node.get_peers().values()
        return self._is_blocked() or not any(peer.pool.capacity.worker_count for peer in peers)

    def _is_first_step_blocked(self) -> bool:
        """Return whether this process's first step has a cause that needs an operator."""
        node = self._node
        has_error = node.disk.error or node.contribution.corpus_error or was_receiving_paused()
        is_disputed = (
            node.contribution.are_weights_disputed or node.pool_checks.is_canary_disputed()
        )
        has_cause = has_error or is_disputed or node.decisions.is_fork_undecided
        return bool(has_cause) and self._latest_step is None

    def _get_run_last_step(self) -> int:
        driver = self._node.driver
        return max(driver.last_step, driver.run.last_step)

    def _is_paused(self) -> bool:
        node = self._node
        is_halted = node.is_finished and not node.faults.loss_halt.verdict
        return is_halted and node.replica.head.step < self._get_run_last_step()

    def _is_blocked(self) -> bool:
        node = self._node
        voter_count = sum(map(self._is_voting, node.get_peers().values()))
        return not node.consensus.state.is_fenced or 2 * voter_count <= len(node.membership.names)

    def _is_voting(self, heartbeat: Heartbeat) -> bool:
        return heartbeat.is_ready and has_steps_left(self._node, heartbeat)

    def _describe_outage(self, name: str) -> str | None:
        """Return why member `name` is unreachable now, or None before any dial has ended."""
        neighbors = self._node.neighbors
        if name in self._node.contradicting_names:
            return "connected, but its log has another history"
        if name in neighbors.received:
            return "connected, but it does not receive this peer's heartbeats"
        if neighbors.get_link(name):
            return "connected, but it sends no heartbeats"
        error = self._transport.refusals.get(name) or self._dial_errors.get(name)
        return error or ("the connection was lost" if name in self._outdated_dials else None)

    def _get_evaluated_record(self) -> StepRecord | None:
        """A record that the log had lost is read again, since a repair may have fetched it."""
        if not self._evaluated_record:
            self._evaluated_record = self._log.read_record(self._evaluated_step)
        return self._evaluated_record

    def _is_evaluation_step(self, step: int) -> bool:
        run = self._node.replica.run
        return run.get_shard_count(step) > run.get_settings(step).batch.sequences

    def _load_evaluated_record(self, last_step: int) -> None:
        """Load the record of the last evaluation step up to `last_step`."""
        run = self._node.replica.run
        steps = range(last_step, 0, -1) if run.get_settings(last_step).evaluation else ()
        self._evaluated_step = next(filter(self._is_evaluation_step, steps), 0)
        self._evaluated_record = self._log.read_record(self._evaluated_step)

    def _sample_workers(self) -> None:
        node, now = self._node, time.monotonic()
        peers = node.get_peers()
        self._work_ledger.sample_workers(peers, now)
        self._core_ledger.sample_usage(peers, time.time())
        self._usage.sample_usage(peers)
        has_work = node.consensus.is_member and not (node.is_finished or node.is_vote_only)
        has_work = has_work and not self._pool.manager.launches.demand.is_idle
        has_work = has_work and not was_receiving_paused()  # No worker can register meanwhile.
        self._empty_pool.record_sample(self._pool.get_capacity().worker_count, has_work, now)

    def _describe_wait(self) -> str:
        if self.divergence:
            return f"a rescue: {self.divergence}"
        if names := self._node.list_unresolved_contradictions():
            return f"a majority: this peer's log contradicts that of {', '.join(names)}"
        if was_receiving_paused() and not self._node.disk.error:
            return "the disk: it refuses spill files, so this peer receives no sums"
        return describe_wait(self._node, self._pool.get_status().waiting_for or "")

    def _get_role(self) -> PeerRole:
        consensus = self._node.consensus
        if not consensus.state.is_fenced:
            return "recovering" if consensus.is_member else "observer"
        return "leader" if consensus.is_leader else "candidate" if consensus.ballot else "follower"

    def _get_member_status(
        self, name: str, peers: dict[str, Heartbeat], shortfall: Shortfall | None
    ) -> MemberStatus:
        heartbeat = peers.get(name)
        uplink, downlink = get_link_capacities(heartbeat, peers) if heartbeat else (None, None)
        plan = self._node.steps.get_plans().get(self._node.replica.step)
        usage = heartbeat.pool.usage if heartbeat else None
        totals = self._usage.ledger.labs.get(name)
        recent_work = [step.labs[name] for step in self._recent_steps if name in step.labs]
        link = self._node.neighbors.get_link(name)
        route = link.get_statistics() if link else None
        shard_total = sum(w.shard_count for step in self._recent_steps for w in step.labs.values())
        shard_count = sum(work.shard_count for work in recent_work)
        round_trip_s = self._node.neighbors.get_round_trips_s().get(name)
        return MemberStatus(
            name=name,
            is_reachable=heartbeat is not None,
            is_voting=bool(heartbeat and self._is_voting(heartbeat)),
            step=heartbeat.committed_step if heartbeat else None,
            worker_count=heartbeat.pool.capacity.worker_count if heartbeat else None,
            shard_count=plan.count_shards(name) if plan else 0,
            error=None if heartbeat else self._describe_outage(name),
            fault_count=heartbeat.faults.fault_count if heartbeat else 0,
            version=heartbeat.version if heartbeat else None,
            core_count=usage.core_count if usage else None,
            core_seconds=totals.held_s if totals else None,
            useful_core_seconds=totals.useful_s if totals else None,
            total_tokens=round(totals.tokens) if totals else None,
            core_shares=compute_core_shares(recent_work),
            relay=route.relay_name if route else None,
            is_punched=bool(route and route.is_punched),
            punch_error=self.punch_errors.get(name) if route and route.relay_name else None,
            shard_share=shard_count / shard_total if shard_total else None,
            link=self._link_meter.get_status(name, round_trip_s) if heartbeat else None,
            uplink_bytes_per_second=uplink,
            downlink_bytes_per_second=downlink,
            min_batch_sequences=shortfall.batch_sequences if shortfall else None,
            shortfall=_describe_shortfall(shortfall) if shortfall else None,
        )


def _describe_shortfall(shortfall: Shortfall) -> str:
    return f"{math.ceil(10 * shortfall.ratio) / 10}x its {shortfall.resource}"
