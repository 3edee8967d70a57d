"""A worker's state machine: follows its desired state, and reports its own."""

import math
import traceback
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any

import msgspec

from burstmesh.errors import ProtocolError
from burstmesh.model.layout import Layout
from burstmesh.runtime import Buffer, Link, Runtime
from burstmesh.training.fixed_point import GradientRangeError
from burstmesh.training.shards import ChunkSet, ShardSet
from burstmesh.transfer import messages
from burstmesh.transfer.budget import SumBudget
from burstmesh.transfer.checkpoint_store import CheckpointStore
from burstmesh.transfer.connections import Connections
from burstmesh.transfer.deferred import DeferredCall
from burstmesh.transfer.messages import DesiredState, Report, Setup
from burstmesh.transfer.outbox import Outbox, RetainedSum
from burstmesh.transfer.reducer import Reducer
from burstmesh.transfer.shared_memory import Segment, SharedMemory
from burstmesh.transfer.sums import SummarizedPartial
from burstmesh.transfer.total_roles import TotalRoles
from burstmesh.transfer.weight_fetcher import WeightFetcher
from burstmesh.transfer.weight_server import WeightServer
from burstmesh.transfer.weight_store import WeightStore
from burstmesh.transfer.weight_verifier import WeightVerifier
from burstmesh.worker.attempt import AttemptContext, AttemptRunner
from burstmesh.worker.canary_runner import CanaryRunner
from burstmesh.worker.compute import Compute, CorruptWeightsError, StoredSum
from burstmesh.worker.meter import BusyMeter, MeteredRuntime
from burstmesh.worker.prober import Prober
from burstmesh.worker.step import WorkerServices, WorkerStep

_FETCH_REPORT_INTERVAL_S = 0.1
"""While its host waits for an aggregator's weights, the peer must soon learn if it is slow."""


@dataclass(frozen=True)
class WorkerResources:
    layout: Layout
    compute: Compute | None
    """None on an aggregator."""
    meter: BusyMeter
    shared_memory: SharedMemory
    read_cpu_times: Callable[[], tuple[float, float]] | None = None
    """Returns `Report.compute_cpu_s` and `Report.transfer_cpu_s`."""
    spend_cpu_time: Callable[[float], None] | None = None
    kept_segment: Segment | None = None
    """The weights from before a restart."""
    cpu_type: str = ""

    def create_store(self, setup: Setup) -> WeightStore:
        """This hashes `kept_segment`, so call it off the event thread."""
        delta_bytes = setup.plan.relay_bytes if setup.plan.keeps_weights else 0
        store = WeightStore(
            self.layout, setup.run.precision, self.shared_memory, delta_bytes, setup.cached_stripe
        )
        if self.kept_segment and setup.weight_digests:
            store.adopt_segment(self.kept_segment, setup.weight_digests)
        return store


class WorkerStateMachine:
    """Handles all links of a worker that has received its Setup."""

    def __init__(
        self,
        runtime: Runtime,
        setup: Setup,
        resources: WorkerResources,
        store: WeightStore,
        peer_link: Link,
        dial: Callable[[str], Link],
        canaries: CanaryRunner,
        total_epoch: int,
    ) -> None:
        plan, layout = setup.plan, resources.layout
        self._runtime = runtime = MeteredRuntime(runtime, resources.meter)
        self._plan = plan
        self._resources = resources
        self._peer_link = peer_link
        self._canaries = canaries
        self._chunks = layout.gradient_chunks
        self._connections = Connections(runtime, peer_link, dial)
        self._resumption = DeferredCall(runtime, self._resume_work)
        self._reporting = DeferredCall(runtime, self._send_report)
        beacon = resources.shared_memory.beacon
        self._prober = Prober(runtime, peer_link, dial, beacon, self._reporting.schedule)
        self._budget = SumBudget(plan.get_sum_capacity(False), self._resumption.schedule)
        self.store = store
        self._server = WeightServer(runtime, self.store)
        self._fetcher = WeightFetcher(
            runtime, self.store, plan, self._connections, self._handle_new_weights
        )
        self._verifier = WeightVerifier(
            runtime,
            layout,
            self.store,
            self._report_corrupt_weights,
            max_inline_count=2,
            unmaps_chunks=plan.only_verifies_weights,
        )
        self.outbox = Outbox(runtime, self._connections, self._verifier, self._schedule_totals)
        handlers = (self._handle_added_sums, peer_link.send)
        self.totals = TotalRoles(runtime, self._chunks, store, self.outbox, self._budget, *handlers)
        self._reducer = Reducer(runtime, self._chunks, self._budget, self)
        self._checkpoints = CheckpointStore(
            runtime,
            plan.held_checkpoint_bytes,
            self._verifier,
            partial(self.handle_boundary_mismatch, is_loaded=False),
            partial(peer_link.send, messages.CorruptBoundary()),
        )
        fields = (
            self._connections,
            self,
            self._verifier,
            plan.attempt_checkpoint_bytes,
            plan.keeps_weights,
        )
        context = AttemptContext(runtime, resources.compute, *fields) if resources.compute else None
        self._services = WorkerServices(
            layout, plan, self._budget, self.store, self._fetcher, self._server, context
        )
        self.step = WorkerStep(self._services, 0, 0)
        self._computing: set[AttemptRunner] = set()
        """The attempts whose jobs have not ended, cancelled ones included."""
        self._arena_sum_count = 0
        self._measured_at = -math.inf
        self._state: DesiredState | None = None
        held = ChunkSet(store.held_mask)
        self._last_report = Report(
            sequence=1,
            held_weights=held,
            reached_beacon=canaries.reached_beacon,
            total_epoch=total_epoch,
        )
        peer_link.send(msgspec.structs.replace(self._last_report, cpu_type=resources.cpu_type))

    def hand_off(self, on_done: Callable[[], None]) -> bool:
        """Save the running attempt's next boundary. Return whether `on_done` is to be expected."""
        return any(attempt.hand_off(on_done) for attempt in self.step.attempts.values())

    def get_used_bytes(self) -> int:
        """Return the size of the weights, deltas and sums that the worker holds."""
        store = self.store
        weight_bytes = sum(store.sizes[i] for i in {*store.buffers, *store.mapped_segments})
        weight_bytes *= not self._plan.only_verifies_weights
        return weight_bytes + store.delta_bytes + self._budget.used_bytes

    def close(self) -> None:
        self._reporting.close()
        self.totals.close()
        for attempt in self.step.attempts.values():
            attempt.cancel()

    def handle_open(self, link: Link) -> None:
        self._connections.handle_open(link)

    def handle_message(self, link: Link, message: Any, payload: Buffer) -> None:
        match message:
            case messages.Sum():
                self._reducer.handle_sum(link, message, payload)
            case messages.Credit():
                self.outbox.handle_credit(link, message)
                self._release_received_sums()
                attempt = self.step.attempts.get(message.role_id)
                if attempt and attempt.job.gradient_indices <= message.received:
                    self._reporting.schedule()  # The peer can give this worker its next task.
            case messages.SumSize():
                self._reducer.handle_size(link, message)
            case messages.Offer():
                self._reducer.handle_offer(link, message)
            case messages.WeightRequest():
                self._server.handle_request(link, message)
                self.step.follow_requests()
            case messages.Weights():
                self._fetcher.handle_weights(message, payload)
            case messages.MissingDeltas():
                self._fetcher.handle_missing_deltas(link, message)
            case messages.SharedWeights():
                self._fetcher.handle_shared(link, message)
            case messages.WeightMismatch():
                if message.generation == self.store.generation:
                    self._verifier.verify_chunks({message.chunk_index})
            case messages.Boundary(role_id=None):
                self._checkpoints.handle_boundary(link, message, payload)
            case messages.BoundaryOffer():
                self._checkpoints.handle_offer(link, message)
            case messages.BoundaryCredit():
                attempt = self.step.attempts.get(message.producer_id)
                if not (attempt and attempt.send_offered(link, message.key)):
                    link.send(messages.BoundaryOffer(message.producer_id, message.key, 0))
            case messages.Boundary() | messages.CheckpointReply():
                if attempt := self.step.attempts.get(message.role_id or 0):
                    attempt.handle_checkpoint_message(link, message, payload)
            case messages.CheckpointRequest():
                self._checkpoints.handle_request(link, message)
            case messages.EchoRequest():
                self._prober.handle_request(link, message, payload)
            case messages.EchoReply():
                self._prober.handle_reply(message)
            case DesiredState() if link is self._peer_link:
                self._follow_state(message)
            case _:
                raise ProtocolError(f"a worker does not accept {type(message).__name__} here")

    def handle_close(self, link: Link) -> None:
        for owner in (self._connections, self._fetcher, self._server, self.outbox, self._reducer):
            owner.handle_close(link)
        self._prober.handle_close(link)
        self._checkpoints.handle_close(link)
        for attempt in self.step.attempts.values():
            attempt.handle_close(link)

    def handle_weights_needed(self, chunk_index: int) -> None:
        self.step.handle_weights_needed(chunk_index)

    def handle_attempt_ready(self, attempt: AttemptRunner) -> None:
        self.step.handle_attempt_ready(attempt)
        self._resumption.schedule()

    def handle_boundary_mismatch(self, role_id: int, is_loaded: bool) -> None:
        self._peer_link.send(messages.BoundaryMismatch(role_id, is_loaded))

    def handle_attempt_sum(self, attempt: AttemptRunner, stored: StoredSum) -> None:
        free_memory = partial(self._budget.release, len(stored.packed))
        if stored.is_in_arena:
            self._arena_sum_count += 1
        retained = RetainedSum(
            attempt.job.shards,
            stored.packed,
            stored.term,
            self._free_arena_sum if stored.is_in_arena else free_memory,
            is_unverified=self._plan.keeps_weights,
        )
        role_id = attempt.job.role_id
        if attempt.is_audit or attempt.job.is_cancelled:
            if not attempt.job.is_cancelled:
                self._send_audit_result(messages.AuditResult(stored.gradient_index, stored.term))
            retained.drop_reference()
            return
        self.outbox.add_sum(role_id, stored.gradient_index, retained)
        if attempt.sum_count == 1 and attempt.is_running:
            self._reporting.schedule()  # The first sum makes the peer assign routes.

    def handle_attempt_end(self, attempt: AttemptRunner, error: Exception | None) -> None:
        self._computing.discard(attempt)
        self._canaries.add_attempt(attempt.build_report().cpu_s, len(attempt.job.shards))
        self._run_due_canary()
        if isinstance(error, CorruptWeightsError):
            self._report_corrupt_weights(error.chunk_index)
        elif error:
            shard = error.shard if isinstance(error, GradientRangeError) else None
            detail = "".join(traceback.format_exception(error)) if shard is None else str(error)
            failure = messages.AttemptFailure(attempt.job.role_id, shard, detail[-1 << 14 :])
            # Changed weights would make every attempt on this host fail alike.
            chunk_indices = set(self.store.buffers)
            self._verifier.verify_chunks(chunk_indices, partial(self._peer_link.send, failure))
        self._reporting.schedule()

    def handle_addend(self, input_id: int, gradient_index: int, shards: ShardSet) -> None:
        pass

    def handle_total(self, node_id: int, gradient_index: int, total: SummarizedPartial) -> None:
        shards, packed = total.partial.shards, total.partial.packed
        free_memory = partial(self._budget.release, len(packed))
        retained = RetainedSum(shards, packed, total.terms, free_memory, total.is_unverified)
        self.outbox.add_sum(node_id, gradient_index, retained)

    def handle_mismatch(self, mismatch: messages.SumMismatch) -> None:
        self._peer_link.send(mismatch)

    def get_weight_location(self) -> str:
        return self.store.get_shared_location()

    def _send_audit_result(self, result: messages.AuditResult) -> None:
        """A result from changed weights would quarantine the audited host too."""
        send_result = partial(self._peer_link.send, result)
        if self._plan.keeps_weights:
            self._verifier.verify_sums({result.gradient_index: result.term}, send_result)
        else:  # The executor has verified them.
            send_result()

    def _report_corrupt_weights(self, chunk_index: int) -> None:
        if self.store.segments.has_lost_claim():  # The change is no fault.
            self._reporting.schedule()
        else:
            self._peer_link.send(messages.CorruptWeights(self.store.generation, chunk_index))

    def _follow_state(self, state: DesiredState) -> None:
        previous = self._state
        if previous and state.sequence <= previous.sequence:
            return
        self._state = state
        sources = [spec.source for spec in state.attempts] + [node.source for node in state.nodes]
        role_ids = [source.role_id for source in sources]
        self.step.retain_attempts(role_ids)
        self.outbox.retain_sources(role_ids)
        self._reducer.retain_nodes(role_ids)
        is_new_generation = state.generation != self.step.generation
        self.store.start_generation(state.generation, state.other_generations)
        if is_new_generation:
            self._open_step(state)
        if not previous or previous.step_id.step != state.step_id.step:
            self._runtime.record_event("step", state.step_id.step)
        for spec in state.attempts:
            self.outbox.update_source(spec.source, state.generation)
            self.step.follow_attempt(spec)
        for node in state.nodes:
            source = node.source
            self.outbox.update_source(source, state.generation, is_total=bool(node.total))
            if not node.total:
                self._reducer.set_node(source.role_id, state.step_id, source.missing, node.inputs)
        self.totals.follow_state(state)
        if (
            state.nodes
            and not state.attempts
            and (is_new_generation or not (previous and previous.nodes))
        ):
            self._measure_cpu_share(state.report_interval_s)
        self.step.follow_weights(state.weights)
        self.outbox.open_streams()
        self._prober.follow_specs(state.probes)
        self._resume_work()
        is_urgent = is_new_generation and self._server.has_local_requesters
        self._reporting.schedule(0 if is_urgent else state.report_interval_s)

    def _measure_cpu_share(self, report_interval_s: float) -> None:
        """Most of a node's work is on the event thread, where the meter cannot see a throttle.

        At a tenth of a core, this job fills one report interval.
        """
        now = self._runtime.get_time()
        if self._resources.spend_cpu_time and now > self._measured_at + 8 * report_interval_s:
            self._measured_at = now
            job = partial(self._resources.spend_cpu_time, report_interval_s / 10)
            self._runtime.submit("weights", job, lambda _: None)

    def _open_step(self, state: DesiredState) -> None:
        """Other workers' offers and boundaries may precede `state`, so their stores remain."""
        generation = state.generation
        if self._resources.compute:
            self._resources.compute.release_memory()
        self._connections.start_generation()
        self._fetcher.start_generation()
        self._budget.capacity_bytes = self._plan.get_sum_capacity(False)
        self._checkpoints.start_generation(generation)
        self.step = WorkerStep(self._services, generation, state.step_id.step)
        if self.store.buffers:
            self._handle_new_weights()

    def _handle_new_weights(self) -> None:
        self._server.handle_new_chunks()
        if len(self.store.buffers) == len(self.store.sizes):
            self._budget.capacity_bytes = self._plan.get_sum_capacity(True)
            self._reducer.renew_credits()
        if self._resources.compute:
            self._resources.compute.notify_job()

    def _free_arena_sum(self) -> None:
        self._arena_sum_count -= 1
        self._resumption.schedule()

    def _schedule_totals(self) -> None:
        self.totals.schedule_work()

    def _handle_added_sums(self, role_id: int) -> None:
        """A total outlives this process, so an attempt need not retain what it has added."""
        is_due = self.totals.has_full_total > self._last_report.has_full_total
        if attempt := self.step.attempts.get(role_id):
            self.outbox.release_received(role_id)
            is_due |= not (attempt.is_running or self.outbox.sources[role_id].sums)
        self._resumption.schedule()
        if is_due:
            self._reporting.schedule()

    def _release_received_sums(self) -> None:
        """The peer's acknowledgement takes about a report interval, which would limit the rate."""
        for node in self._state.nodes if self._state and self._reducer.is_limited else ():
            if not node.total:
                node_id = node.source.role_id
                self._reducer.release_totals(node_id, self.outbox.release_received(node_id))

    def _resume_work(self) -> None:
        """Let everything that waits for memory try again."""
        self._reducer.request_sums()
        self.totals.resume_senders()
        self._release_received_sums()
        self._run_due_canary()
        for role_id, attempt in self.step.attempts.items():
            if not attempt.is_started and attempt.is_ready and not self._arena_sum_count:
                self._computing.add(attempt)
                attempt.start_job()
            retained_count = len(self.outbox.sources[role_id].sums)
            attempt.job.released_count = attempt.sum_count - retained_count
        if self._resources.compute:
            self._resources.compute.notify_job()
        if self._is_available() > self._last_report.is_available:
            self._reporting.schedule()

    def _run_due_canary(self) -> None:
        if self._state and not (self._computing or self._arena_sum_count):
            self._canaries.run_if_due(self._state.canary, self._handle_passed_canary)

    def _handle_passed_canary(self) -> None:
        self._run_due_canary()
        if self._last_report.is_running_canary:
            self._reporting.schedule()

    def _is_available(self) -> bool:
        is_full = self._arena_sum_count or self._budget.used_bytes > self._budget.capacity_bytes
        return not (self._computing or is_full)

    def _add_totals(self, report: Report) -> Report:
        read_cpu_times = self._resources.read_cpu_times
        compute_s, transfer_s = read_cpu_times() if read_cpu_times else (report.cpu_s, 0.0)
        remote_bytes = self._connections.measure_remote_bytes()
        return msgspec.structs.replace(
            report,
            compute_cpu_s=compute_s,
            transfer_cpu_s=transfer_s,
            remote_bytes=remote_bytes,
            canary_cpu_s=self._canaries.cpu_s,
            canary_count=self._canaries.passed_count,
        )

    def _send_report(self) -> None:
        """Send heartbeats while there is anything to wait for, and otherwise only changes."""
        if (state := self._state) is None:
            return
        self._fetcher.request_chunks()
        self.outbox.open_streams()
        busy_time = self._resources.meter.get_totals()
        report = Report(
            sequence=self._last_report.sequence,
            state_sequence=state.sequence,
            generation=state.generation,
            is_available=self._is_available(),
            is_running_canary=self._canaries.is_running,
            has_full_total=self.totals.has_full_total,
            total_epoch=self._last_report.total_epoch,
            shared_weight_location=self.store.get_shared_location(),
            busy_s=busy_time.wall_s,
            cpu_s=busy_time.cpu_s,
            held_weights=ChunkSet(self.store.held_mask),
            weight_locations=self.store.segments.list_locations(),
            has_lost_claim=self.store.segments.has_lost_claim(),
            requested_weights=self.step.get_awaited_weights(),
            attempts=tuple(attempt.build_report() for attempt in self.step.attempts.values()),
            sources=self.outbox.build_reports(),
            probes=self._prober.list_results(),
        )
        if report.promises_heartbeat or report != self._last_report:
            self._last_report = msgspec.structs.replace(report, sequence=report.sequence + 1)
            self._peer_link.send(self._add_totals(self._last_report))
            self._reporting.schedule(state.report_interval_s)
            if report.requested_weights and self._server.has_local_requesters:
                self._reporting.schedule(_FETCH_REPORT_INTERVAL_S)
