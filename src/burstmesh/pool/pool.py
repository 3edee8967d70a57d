"""A peer's pool of workers: takes weights and shards, and returns each gradient chunk's sum.

Each policy owns its state, and `_reconcile` runs them in order. Only `Reducer` adds anything, so no
decision in this package can count a shard twice.
"""

import math
from collections import Counter
from collections.abc import Callable, Collection
from functools import partial
from typing import Any, NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from burstmesh.config.pool import PoolConfig
from burstmesh.config.run import RunConfig
from burstmesh.errors import ProtocolError, check_invariant
from burstmesh.launch.launcher import Launcher
from burstmesh.model.layout import Layout
from burstmesh.pool.audits.audit import Audit
from burstmesh.pool.audits.auditor import Auditor
from burstmesh.pool.audits.canary import CanaryListener, CanaryMonitor, ComputeCanary
from burstmesh.pool.audits.verifier import VERIFIER_ID_PREFIX, Verifier
from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.desired_state import StateSender
from burstmesh.pool.evidence import INCOMPLETE_REASON, EvidenceLedger, EvidenceStorage
from burstmesh.pool.flows import FlowMonitor
from burstmesh.pool.integrity import IntegrityMonitor
from burstmesh.pool.links import LinkMonitor
from burstmesh.pool.probes import Probes
from burstmesh.pool.reduction.collector import Collector
from burstmesh.pool.reduction.groups import ReductionGroups
from burstmesh.pool.scheduling.checkpoints import assign_holders
from burstmesh.pool.scheduling.dispatcher import Dispatcher
from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.scheduling.scheduler import Scheduler
from burstmesh.pool.sources import Assignment, Node, Task
from burstmesh.pool.status import PoolCapacity, PoolStatus, describe_wait
from burstmesh.pool.topology import Topology
from burstmesh.pool.usage import UsageMeter
from burstmesh.pool.weights.publisher import WeightPublisher
from burstmesh.pool.weights.relays import RelayTrees
from burstmesh.pool.workers import WorkerManager
from burstmesh.runtime import Buffer, Link, Runtime
from burstmesh.training.partial import CheckedPartial, StepId
from burstmesh.training.record import hash_bytes
from burstmesh.training.shards import ChunkSet, ShardSet, get_lowest_bit, iterate_bits
from burstmesh.transfer import messages
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.transfer.checkpoint_store import CheckpointStore
from burstmesh.transfer.deferred import DeferredCall
from burstmesh.transfer.shared_memory import SharedMemory
from burstmesh.transfer.sums import SummarizedPartial

_CHECKPOINT_BYTES = 512 << 20
_BATCH_DELAY_S = 2e-4
"""For each worker: the shortest time for which events are collected."""
_BATCH_DELAY_FACTOR = 4
"""Relative to the last reconciliation's duration. The weights and sums need the same thread."""


class PeerCompute(NamedTuple):
    """What the peer's own machine computes to check the pool's hosts."""

    verifier_launcher: Launcher
    compute_canary: ComputeCanary | None
    """None for an engine whose bits depend on the CPU type."""


class PoolListener(CanaryListener, Protocol):
    def handle_pool_sum(self, partial: CheckedPartial) -> None:
        """Receive one gradient chunk's sum over exactly one assignment's shards.

        An assignment's last sum says that none of them is in doubt.
        """

    def handle_pool_hold(self, is_held: bool) -> None:
        """While `is_held`, delivered sums may be wrong, so no step may be proposed."""

    def handle_pool_failure(self, step_id: StepId, shards: ShardSet, message: str) -> None:
        """The pool has dropped an assignment: two attempts found a gradient out of range."""

    def handle_pool_accusation(self, host_names: str, delivered_steps: Collection[int]) -> None:
        """Hosts have become suspect or excluded. Do not call the pool in the same event.

        The delivered sums of `delivered_steps` have unconfirmed terms of such a host.
        """

    def handle_pool_fault(self, description: str) -> None:
        """The peer's machine is faulty. The pool has dropped all work and needs new weights."""


class Pool:
    """The LinkHandler of the workers' links. Without a launcher, workers are started by others."""

    def __init__(
        self,
        runtime: Runtime,
        run: RunConfig,
        layout: Layout,
        memory_plan: MemoryPlan,
        pool_config: PoolConfig,
        launcher: Launcher | None,
        shared_memory: SharedMemory,
        listener: PoolListener,
        peer_compute: PeerCompute,
        evidence_storage: EvidenceStorage | None = None,
    ) -> None:
        context = self.context = PoolContext(runtime, run, layout, memory_plan, pool_config)
        self._listener = listener
        self._reconciliation = DeferredCall(runtime, self._reconcile)
        self._reconciliation_s = 0.0
        self.manager = manager = WorkerManager(
            context,
            launcher,
            shared_memory,
            EvidenceLedger(
                context, evidence_storage, self._schedule_reconciliation, self._handle_accusation
            ),
            self._schedule_reconciliation,
            self._handle_verdict,
        )
        self.estimator = estimator = Estimator(context)
        self._probes = probes = Probes(context, estimator)
        self.topology = topology = Topology(context, estimator, probes, shared_memory.beacon)
        self.scheduler = scheduler = Scheduler(context, manager, estimator)
        self.dispatcher = Dispatcher(context, manager, estimator, scheduler)
        self.usage = UsageMeter(context, manager, scheduler)
        self.groups = ReductionGroups(context, topology, estimator, scheduler)
        self._publisher = WeightPublisher(context, shared_memory)
        self.relays = RelayTrees(context, topology, self._publisher.store.sizes)
        self._flows = FlowMonitor(context, estimator)
        self._links = LinkMonitor(context, estimator, topology, probes, self._flows)
        self._verifier = Verifier(
            context,
            peer_compute.verifier_launcher,
            self._publisher,
            self._handle_audit_result,
            self.handle_peer_fault,
        )
        self._auditor = Auditor(context, manager, scheduler, self._publisher, self._verifier, self)
        self._canary = canary = CanaryMonitor(
            context,
            manager,
            peer_compute.compute_canary,
            listener,
            self._reconciliation.schedule,
            self.handle_peer_fault,
        )
        self._integrity = integrity = IntegrityMonitor(
            context,
            manager,
            scheduler,
            self.groups,
            self._publisher.store,
            self._restart_assignment,
            self.handle_peer_fault,
        )
        self.collector = Collector(
            context,
            self.groups,
            integrity.verifier,
            self._handle_acknowledgement,
            self._handle_total,
            integrity.handle_root_mismatch,
        )
        self._sender = StateSender(context, topology, self.relays, estimator, probes, canary)
        self._checkpoints = CheckpointStore(
            _CHECKPOINT_BYTES,
            integrity.verifier,
            partial(integrity.handle_saved_boundary, None),
            partial(integrity.handle_own_copy, None, "stage boundary"),
        )
        self._shard_count, self._previous_shard_count = 0, 1
        self._capacity: PoolCapacity | None = None
        self._is_blocked = self._has_queued_tasks = self._is_held = self._is_closed = False
        if launcher:
            launcher.start(manager.launches)
        manager.launches.launch_workers()

    def publish_weights(self, step_id: StepId, chunk_index: int, buffer: Buffer) -> None:
        """Make one weight buffer available. A new `step_id` drops all work of the previous one."""
        self._enter_step(step_id)
        is_relayed = self.context.config.topology == "relayed"
        needs_delta = self.context.plan.keeps_weights and (
            is_relayed or not all(map(self.topology.is_beside_peer, self.manager.ready))
        )
        self._publisher.publish_chunk(chunk_index, buffer, needs_delta)

    def assign(
        self,
        step_id: StepId,
        shards: ShardSet,
        tokens: NDArray[np.int32],
        gradient_indices: Collection[int],
    ) -> None:
        """Compute `shards`, a range that no other assignment overlaps. `tokens` has their rows."""
        self._enter_step(step_id)
        if not shards or not gradient_indices:
            return
        indices = _get_range(shards)
        is_disjoint = all(
            indices.stop <= other.indices.start or other.indices.stop <= indices.start
            for other in self.scheduler.assignments
        )
        check_invariant(is_disjoint, f"{indices} overlaps an assignment of step {step_id.step}")
        self._add_assignment(indices, tokens, ChunkSet.from_indices(gradient_indices).mask)
        self._shard_count += len(indices)

    def cancel(self, step_id: StepId, shards: ShardSet) -> None:
        """Drop the assignment of exactly `shards`, if it is still in progress."""
        for assignment in list(self.scheduler.assignments):
            if step_id == self.context.step_id and assignment.indices == _get_range(shards):
                self._remove_assignment(assignment)

    def reset(self) -> None:
        """Drop all work, so that other weights can be published under the same step id."""
        self._enter_step(StepId(self.context.step_id.step, b""))

    def get_weights_digest(self) -> bytes | None:
        """Return the hash of the weights that the workers get, once all chunks are published."""
        digests, count = self._publisher.store.digests, len(self.context.layout.chunks)
        if len(digests) < count:
            return None
        return hash_bytes(b"".join(digests[index] for index in range(count)))

    def get_capacity(self) -> PoolCapacity:
        """The mesh asks many times between two reconciliations."""
        self._capacity = self._capacity or self._estimate_capacity()
        return self._capacity

    def _estimate_capacity(self) -> PoolCapacity:
        estimator = self.estimator
        workers = [w for w in self.manager.list_computing() if not estimator.is_silent(w)]
        remaining_s: float | None = 0.0
        if self.scheduler.assignments:
            remaining_s = max(self.dispatcher.estimate_remaining_s(), self._flows.peer_link_s)
            remaining_s = None if workers and not estimator.median_shard_s else remaining_s
        core_count, throughput = self.dispatcher.estimate_capacity()
        return PoolCapacity(len(workers), remaining_s, core_count, throughput)

    def get_status(self) -> PoolStatus:
        manager, reducer, store = self.manager, self.collector.reducer, self._publisher.store
        holders = {node.role.worker for node in self.groups.list_nodes() if node.role}
        states = Counter(dict.fromkeys(("computing", "reducing", "idle", "slow"), 0))
        states["aggregator"] = len(manager.ready) - len(manager.list_computing())
        for worker in manager.list_computing():
            state = "reducing" if worker in holders else "idle"
            state = "computing" if worker in self.scheduler.running else state
            states[state if self.estimator.can_serve(worker) else "slow"] += 1
        evidence, awaited = manager.ledger.evidence, self._auditor.find_awaited_audit()
        suspects = filter(manager.ledger.is_suspect, manager.list_computing())
        unlisted_names = [worker.host.name for worker in suspects if evidence.is_incomplete]
        relayed_count = sum(self.relays.find_source(w, 0) is not None for w in manager.ready)
        return PoolStatus(
            topology="relayed" if 2 * relayed_count >= max(1, len(manager.ready)) else "direct",
            workers={"launching": len(manager.launches.pending), **states},
            counters={
                **self.context.counters,
                "weight_bytes_sent": self._publisher.server.sent_bytes,
                "sum_bytes_received": reducer.received_bytes,
                "checkpoint_bytes_received": self._checkpoints.received_bytes,
                "duplicate_sum": reducer.rejected_count,
            },
            worker_seconds=manager.get_worker_seconds(),
            shard_seconds=self.estimator.median_shard_s,
            waiting_for=describe_wait(
                self.context, manager, self.groups, self.relays, store, awaited, self._verifier
            )
            if self.scheduler.assignments
            else None,
            excluded_hosts={e.host.name: e.reason for e in evidence.exclusions},
            suspect_hosts=dict.fromkeys(unlisted_names, INCOMPLETE_REASON)
            | {s.host.name: s.reason for s in evidence.suspicions},
        )

    def readmit_host(self, name: str | None) -> None:
        """None stands for all hosts that a damaged hosts.json listed. Raises InputError."""
        self.manager.ledger.readmit_host(name)
        self._schedule_reconciliation()

    def set_run(self, run: RunConfig) -> None:
        """Adopt other amendments. The caller has cancelled the work whose settings they change."""
        self.context.run = run

    def set_active(self, is_active: bool) -> None:
        """Launch workers, or release the launched ones because no step will follow."""
        self.manager.launches.set_active(is_active)

    def close(self) -> None:
        self._is_closed = True
        self._reconciliation.close()
        for assignment in list(self.scheduler.assignments):
            self._remove_assignment(assignment)
        self.manager.close()
        self._verifier.close()

    def handle_open(self, link: Link) -> None:
        if self._is_closed:
            link.close()

    def handle_message(self, link: Link, message: Any, payload: Buffer) -> None:
        worker = self.manager.connected.get(link)
        match message:
            case _ if link is self._verifier.link:
                self._verifier.handle_message(link, message)
            case messages.Registration() if message.worker_id.startswith(VERIFIER_ID_PREFIX):
                self._verifier.handle_registration(link, message, self.manager.build_setup())
            case messages.Registration():
                self._canary.call_with_spec(partial(self._register_worker, link, message))
            case _ if worker is None:
                raise ProtocolError(f"{type(message).__name__} arrived before Registration")
            case messages.Sum():
                self.collector.reducer.handle_sum(link, message, payload)
            case messages.Report():
                self._handle_report(worker, message)
            case messages.Offer():
                self.collector.reducer.handle_offer(link, message)
            case messages.WeightRequest():
                self._publisher.server.handle_request(link, message)
            case messages.AuditResult():
                if audit := self._auditor.handle_result(worker, message):
                    self._handle_audit_result(audit)
            case messages.CanaryMismatch():
                self.manager.locate_worker(worker, message.reached_beacon)
                self._canary.handle_mismatch(worker, message.spec)
                self._update_hold()
            case messages.Boundary():
                if message.generation == self.context.generation:
                    self._checkpoints.handle_boundary(link, message, payload)
            case messages.CheckpointRequest():
                self._checkpoints.handle_request(link, message)
            case messages.EchoRequest():
                link.send(messages.EchoReply(message.probe_id), payload)
            case messages.AttemptFailure():
                self._handle_failure(worker, message)
            case _ if isinstance(message, messages.IntegrityMessage):
                self._integrity.handle_message(worker, message)
                self._schedule_reconciliation()
            case _:
                raise ProtocolError(f"a peer does not accept {type(message).__name__}")

    def handle_close(self, link: Link) -> None:
        self._publisher.server.handle_close(link)
        self.collector.reducer.handle_close(link)
        self._checkpoints.handle_close(link)
        self._verifier.handle_close(link)
        if worker := self.manager.connected.get(link):
            self.usage.sample_cores()
            self.manager.handle_loss(worker)

    def handle_divergence(self, assignment: Assignment, message: str) -> None:
        self._remove_assignment(assignment)
        shards = ShardSet.from_range(assignment.indices.start, assignment.indices.stop)
        self._listener.handle_pool_failure(self.context.step_id, shards, message)

    def handle_dropped_doubt(self, workers: Collection[Worker]) -> None:
        hosts = [worker.host for worker in workers]
        self._retract_steps(hosts, workers.__contains__, self.context.step_id.step)

    def handle_peer_fault(self, description: str) -> None:
        self.reset()
        self._auditor.drop_sample()
        self._listener.handle_pool_fault(description)

    def _register_worker(self, link: Link, registration: messages.Registration) -> None:
        if link.close_reason is None and not self._is_closed:
            self.usage.sample_cores()
            self.manager.handle_registration(link, registration, self._canary.spec)

    def _enter_step(self, step_id: StepId) -> None:
        context = self.context
        if step_id == context.step_id:
            return
        for assignment in list(self.scheduler.assignments):
            self._remove_assignment(assignment)
        if context.generation:
            self._previous_shard_count, self._shard_count = self._shard_count, 0
            self.manager.launches.add_demand(self._previous_shard_count)
        context.generation, context.step_id = context.generation + 1, step_id
        self.scheduler.attempts.clear()
        self.groups.holders.clear()
        for policy in (self.estimator, self.topology, self._flows, self.usage):
            policy.start_generation()
        self._auditor.deliveries.start_step(step_id.step)
        context.runtime.call_later(0, self._canary.update_spec)
        self._publisher.store.start_generation(context.generation)
        self._checkpoints.start_generation(context.generation)
        self._reconciliation.schedule()

    def _add_assignment(
        self, indices: range, tokens: NDArray[np.int32], gradient_indices: int
    ) -> None:
        create_id = self.context.create_id
        assignment = Assignment(create_id(), indices, tokens, gradient_indices)
        assignment.tasks.append(
            Task(
                input_id=create_id(),
                lineage_id=assignment.node_id,
                missing=gradient_indices,
                needed=gradient_indices,
                assignment=assignment,
                indices=indices,
            )
        )
        self.scheduler.assignments.append(assignment)
        self._auditor.add_assignment(assignment)
        self._capacity = None
        self._reconciliation.schedule()

    def _remove_assignment(self, assignment: Assignment) -> None:
        self.usage.close_assignment(assignment)
        self._auditor.remove_assignment(assignment)
        self.scheduler.remove_assignment(assignment)
        self.collector.remove_assignment(assignment)
        assignment.totals.clear()  # Its attempts keep the assignment until the generation ends.
        self._capacity = None
        self._schedule_reconciliation()

    def _restart_assignment(self, assignment: Assignment) -> None:
        """Compute the undelivered sums again. An accusation retracts the others."""
        if assignment in self.scheduler.assignments:
            self.context.record_event("assignment_restart")
            self._remove_assignment(assignment)
            self._add_assignment(assignment.indices, assignment.tokens, assignment.undelivered)

    def _handle_report(self, worker: Worker, report: messages.Report) -> None:
        if report.sequence <= worker.report.sequence:
            return
        was_idle = worker in self.manager.ready and worker.report.is_available
        was_running = worker in self.scheduler.running
        self.usage.handle_report(worker, report)
        self.context.counters["canary"] += max(0, report.canary_count - worker.report.canary_count)
        self.manager.handle_report(worker, report)
        self.estimator.handle_report(worker, self._sender.is_answer_due(worker))
        self.scheduler.handle_report(worker)
        attempts = [self.scheduler.attempts.get(r.role_id) for r in report.attempts]
        if (
            report.sequence == 1
            or (worker in self.topology.servers and not self.estimator.can_serve(worker))
            or (was_running and worker not in self.scheduler.running)
            or (report.is_available and not was_idle and self._has_queued_tasks)
            or any(a and a.produced and not (a.task.parents or a.task.is_direct) for a in attempts)
            or (not self._is_blocked and any(r.state == "blocked" for r in report.attempts))
        ):
            self._schedule_reconciliation()

    def _handle_failure(self, worker: Worker, failure: messages.AttemptFailure) -> None:
        attempt = self.scheduler.running.get(worker)
        if attempt is None or attempt.role_id != failure.role_id:
            return
        task = attempt.task
        self.scheduler.fail_attempt(attempt)
        self._schedule_reconciliation()
        # Corrupt boundary values may be the cause, so the next attempt does not load them.
        task.set_checkpoint_holders(())
        task.lineage_id = self.context.create_id()
        if failure.shard is None:
            self.context.record_event("error", worker)
            self.manager.launches.report_error(worker.name, failure.detail, was_ready=True)
            self.manager.remove_worker(worker)
            return
        self.context.record_event("range_error", worker, shard=failure.shard)
        self._auditor.handle_range_error(attempt, f"shard {failure.shard}: {failure.detail}")
        self._update_hold()

    def _handle_acknowledgement(self, source: Task | Node) -> None:
        if self._is_blocked or not source.missing:
            self._schedule_reconciliation()

    def _handle_accusation(self, hosts: Collection[messages.Host]) -> None:
        self._retract_steps(hosts, self.manager.ledger.is_suspect)

    def _retract_steps(
        self,
        hosts: Collection[messages.Host],
        is_doubted: Callable[[Worker], bool],
        first_step: int = 0,
    ) -> None:
        if steps := self._auditor.deliveries.retract_steps(is_doubted, first_step):
            self.context.record_event("late_audit")
        names = ", ".join(dict.fromkeys(host.name for host in hosts))
        self._listener.handle_pool_accusation(names, steps)

    def _handle_verdict(self, faulty_worker: Worker) -> None:
        self._auditor.handle_verdict(faulty_worker)
        self._schedule_reconciliation()

    def _handle_total(
        self, assignment: Assignment, gradient_index: int, total: SummarizedPartial
    ) -> None:
        self._auditor.handle_total(assignment, gradient_index, total)
        self._stream_totals(assignment)
        if not assignment.incomplete:
            self._reconciliation.schedule()

    def _handle_audit_result(self, audit: Audit) -> None:
        self._stream_totals(audit.assignment)
        if audit.has_mismatch or audit.list_complete():
            self._schedule_reconciliation()

    def _update_hold(self, may_release: bool = False) -> None:
        """Only a reconciliation ends a hold, so that every retraction precedes that."""
        has_doubt = bool(self._canary.doubted_workers) or self._auditor.has_doubt()
        if has_doubt != self._is_held and (has_doubt or may_release):
            self._is_held = has_doubt
            if has_doubt:
                self.context.record_event("hold")
            self._listener.handle_pool_hold(has_doubt)

    def _get_deliverable(self, assignment: Assignment) -> int:
        is_open = assignment in self.scheduler.assignments
        if self._is_held or not (is_open and self.manager.ledger.is_saved):
            return 0
        return self._auditor.get_deliverable(assignment)

    def _stream_totals(self, assignment: Assignment) -> None:
        """The last totals are left to `_conclude_assignments`."""
        self._update_hold()
        if assignment.incomplete and (gradient_indices := self._get_deliverable(assignment)):
            self._deliver_totals(assignment, gradient_indices)

    def _deliver_totals(self, assignment: Assignment, gradient_indices: int) -> None:
        totals = [
            assignment.totals.pop(gradient_index)
            for gradient_index in iterate_bits(gradient_indices)
        ]
        assignment.undelivered &= ~gradient_indices
        self._auditor.record_delivery(assignment, gradient_indices)
        if not assignment.undelivered:
            self.context.record_event("pool_done", shards=len(assignment.indices))
            self._remove_assignment(assignment)
        for total in totals:
            self._listener.handle_pool_sum(total)

    def _schedule_reconciliation(self) -> None:
        delay_s = min(
            _BATCH_DELAY_FACTOR * self._reconciliation_s, self.estimator.report_interval_s
        )
        self._reconciliation.schedule(max(delay_s, _BATCH_DELAY_S * len(self.manager.ready)))

    def _reconcile(self) -> None:
        """Bring the plan up to date with the reports, and the workers with the plan.

        Each phase reads what the earlier ones have written. The flows are measured in the last
        one, so their verdicts count from the next call on.
        """
        self._capacity = None
        if not self.context.generation:
            self._update_hold(may_release=True)
            return
        started_at = self.context.runtime.get_time()
        self._remove_ended_work()
        self._assess_workers()
        self._conclude_assignments()
        self._place_attempts()
        self._place_transfers()
        context, scheduler, workers = self.context, self.scheduler, self.manager.ready
        loads_weights = bool(self._shard_count or self._previous_shard_count)
        self._sender.send_states(workers, self.groups.list_sources(), loads_weights)
        self._reconciliation_s = context.runtime.get_time() - started_at
        self._has_queued_tasks = bool(scheduler.list_queued())
        self._is_blocked = any(a.state == "blocked" for a in scheduler.running.values())
        if scheduler.assignments or any(w.report.promises_heartbeat for w in workers):
            context.timer_interval_s = self.estimator.report_interval_s
            self._reconciliation.schedule(context.timer_interval_s)
        else:
            context.timer_interval_s = math.inf

    def _remove_ended_work(self) -> None:
        """Afterwards every task lacks a chunk, and every attempt has a ready worker."""
        scheduler, is_stuck = self.scheduler, self.estimator.is_stuck
        for worker in [w for w in self.manager.ready if is_stuck(w, scheduler.running.get(w))]:
            self.context.record_event("stuck_worker", worker)
            self.manager.remove_worker(worker)
        for task in [task for task in scheduler.iterate_tasks() if not task.missing]:
            scheduler.remove_task(task)
        scheduler.remove_lost_attempts()

    def _assess_workers(self) -> None:
        """Speeds set the probes' timeouts, probes the link delays, and those decide who serves."""
        workers = self.manager.ready
        self.estimator.update_estimates(workers)
        self._probes.collect_results(workers)
        self._links.update_workers(workers)
        bypassing = self._flows.stalls_s.keys() | self._integrity.disputes.list_bypassing()
        self.topology.update_workers(workers, self.scheduler.running, bypassing)

    def _conclude_assignments(self) -> None:
        """Deliver the totals that are beyond doubt, and compute the rejected ones again."""
        self._auditor.conclude_audits()
        for assignment in [a for a in self.scheduler.assignments if a.is_rejected]:
            self._restart_assignment(assignment)
        self._update_hold(may_release=True)
        for assignment in list(self.scheduler.assignments):
            if gradient_indices := self._get_deliverable(assignment):
                self._deliver_totals(assignment, gradient_indices)

    def _place_attempts(self) -> None:
        """A task needs the chunks that no server holds. Audits follow the new attempts."""
        self.groups.update_needs()
        servers = {node.role.worker for node in self.groups.list_nodes() if node.role}
        servers.update(self.topology.aggregators.values())
        self.dispatcher.dispatch_tasks(servers)
        if self._auditor.start_repetitions():
            self.dispatcher.dispatch_tasks(servers)

    def _place_transfers(self) -> None:
        """Choose the routes of sums, weights and boundaries for the attempts as they now are."""
        scheduler = self.scheduler
        self.groups.route_tasks()
        self.collector.update_inputs(scheduler.assignments)
        self.relays.update_workers(self.manager.ready)
        weight_transfers = self.relays.iterate_transfers(self._publisher.store.held_mask)
        self._flows.update_transfers(dict([*weight_transfers, *self.groups.iterate_transfers()]))
        tasks = list(scheduler.iterate_tasks())
        assign_holders(self.context, self.topology, tasks, scheduler.running)


def _get_range(shards: ShardSet) -> range:
    indices = range(get_lowest_bit(shards.mask), shards.mask.bit_length())
    check_invariant(len(indices) == len(shards), "an assignment's shards must be consecutive")
    return indices
