"""A pool's work on one generation of weights: tasks, groups, sums, boundaries and audits."""

import math
from collections.abc import Collection
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from burstmesh.errors import ProtocolError, check_invariant
from burstmesh.pool.audits.auditor import Auditor
from burstmesh.pool.audits.repetitions import RepetitionRunner
from burstmesh.pool.audits.requests import RepetitionRequests
from burstmesh.pool.context import StepContext, Worker
from burstmesh.pool.desired_state import RoleBuilder, StepRoles
from burstmesh.pool.flows import Backlog, Transfer
from burstmesh.pool.integrity import IntegrityMonitor
from burstmesh.pool.reduction.collector import Collector
from burstmesh.pool.reduction.groups import ReductionGroups
from burstmesh.pool.scheduling.checkpoints import assign_holders
from burstmesh.pool.scheduling.dispatcher import Dispatcher
from burstmesh.pool.scheduling.scheduler import Scheduler
from burstmesh.pool.services import PoolServices
from burstmesh.pool.sources import Assignment, Node, Task
from burstmesh.pool.topology import Topology
from burstmesh.pool.weights.relays import RelayTrees
from burstmesh.runtime import Buffer, Link
from burstmesh.training.norm_summary import RepetitionResult
from burstmesh.training.shards import ChunkSet, ShardSet, iterate_bits
from burstmesh.transfer import messages
from burstmesh.transfer.checkpoint_store import CheckpointStore
from burstmesh.transfer.deferred import DeferredCall
from burstmesh.transfer.reducer import RequestMode
from burstmesh.transfer.sums import SummarizedPartial
from burstmesh.transfer.weight_verifier import WeightVerifier

_CHECKPOINT_BYTES = 512 << 20
_STREAMING_DELAY_S = 0.02
"""Totals leave in batches, since each delivery examines the audits."""


class PoolStep:
    def __init__(self, pool: PoolServices, topology: Topology, relays: RelayTrees) -> None:
        context = self._context = pool.context
        self._pool = pool
        self.generation, self.step_id = context.generation, context.step_id
        self.weights = pool.publisher.open_generation(self.generation)
        weight_verifier = WeightVerifier(
            context.runtime, context.layout, self.weights.store, self._handle_corrupt_chunk
        )
        self.context = StepContext(context, self.generation, self.step_id)
        self.topology, self.relays = topology, relays
        self._roles = RoleBuilder(self.context, topology, relays, pool.estimator)
        self._members: list[Worker] = []
        self._streaming = DeferredCall(context.runtime, self._stream_totals)
        self.is_open = True
        self.shard_count = 0
        self._delivered_at = math.inf
        self.is_blocked = self.has_queued_tasks = False
        self.scheduler = scheduler = Scheduler(self.context, pool.manager, pool.estimator)
        self.dispatcher = Dispatcher(context, pool.manager, pool.estimator, scheduler)
        self.groups = ReductionGroups(context, topology, pool.estimator, scheduler)
        self._runner = runner = RepetitionRunner(pool, scheduler)
        self.auditor = Auditor(pool, scheduler, runner, self._handle_divergence)
        self.requests = RepetitionRequests(
            context, runner, pool.deliveries, self._deliver_repetition
        )
        self._integrity = integrity = IntegrityMonitor(
            pool.manager,
            scheduler,
            self.groups,
            weight_verifier,
            pool.hosts,
            self._restart_assignment,
        )
        self.collector = Collector(
            self.context,
            self.groups,
            weight_verifier,
            self._handle_acknowledgement,
            self._handle_total,
            integrity.handle_root_mismatch,
        )
        self._checkpoints = CheckpointStore(
            context.runtime,
            _CHECKPOINT_BYTES,
            weight_verifier,
            partial(integrity.handle_saved_boundary, None),
            partial(integrity.handle_own_copy, None, "stage boundary"),
        )
        self._checkpoints.start_generation(self.generation)

    @property
    def has_work(self) -> bool:
        return bool(self.scheduler.assignments or self.auditor.audits or self.requests.pending)

    def count_awaited_shards(self) -> int:
        ranges = [assignment.indices for assignment in self.scheduler.assignments]
        return sum(map(len, [*ranges, *self.requests.pending.keys() & self.requests.required]))

    def assign_shards(
        self, shards: ShardSet, tokens: NDArray[np.int32], gradient_indices: Collection[int]
    ) -> None:
        indices = _get_range(shards)
        is_disjoint = all(
            indices.stop <= other.indices.start or other.indices.stop <= indices.start
            for other in self.scheduler.assignments
        )
        step = self.step_id.step
        check_invariant(is_disjoint, f"{indices} overlaps an assignment of step {step}")
        self._add_assignment(indices, tokens, ChunkSet.from_indices(gradient_indices).mask)
        self.shard_count += len(indices)

    def repeat_shards(self, shards: ShardSet, tokens: NDArray[np.int32], is_required: bool) -> None:
        self.requests.add_request(self.step_id.step, _get_range(shards), tokens, is_required)
        self._pool.on_assignment_change()
        self._pool.reconcile_now()

    def cancel_shards(self, shards: ShardSet) -> None:
        for assignment in list(self.scheduler.assignments):
            if assignment.indices == _get_range(shards):
                self._remove_assignment(assignment)

    def get_traffic(self) -> dict[str, int]:
        return {
            "sum_bytes_received": self.collector.reducer.received_bytes,
            "checkpoint_bytes_received": self._checkpoints.received_bytes,
            "duplicate_sum": self.collector.reducer.rejected_count,
        }

    def close(self) -> None:
        """Free the sums and boundaries at once. The rest waits for the garbage collector."""
        if self.is_open and self.shard_count:
            idle_s = self._context.get_time() - self._delivered_at
            self._pool.rotation.idle_s = 0.0 if self.scheduler.assignments else idle_s
        self.is_open = False
        self._streaming.close()
        for assignment in list(self.scheduler.assignments):
            self._remove_assignment(assignment)
        self.auditor.close()
        self.requests.close()
        self._checkpoints.start_generation(self.generation + 1)

    def handle_message(self, worker: Worker, message: Any, payload: Buffer) -> None:
        """Ids are never reused, so the messages of another step match nothing here."""
        link = worker.link
        match message:
            case messages.Sum():
                self.collector.reducer.handle_sum(link, message, payload)
            case messages.Offer():
                self.collector.reducer.handle_offer(link, message)
            case messages.AuditResult():
                self._context.counters["audit_result"] += 1
                if self._runner.handle_result(worker, message):
                    self.conclude_audits()
                    self._pool.reconcile_soon()
            case messages.Boundary():
                if message.generation == self.generation:
                    self._checkpoints.handle_boundary(link, message, payload)
            case messages.CheckpointRequest():
                self._checkpoints.handle_request(link, message)
            case messages.AttemptFailure():
                self._handle_failure(worker, message)
            case _ if isinstance(message, messages.IntegrityMessage):
                self._integrity.handle_message(worker, message)
                self._pool.reconcile_soon()
            case _:
                raise ProtocolError(f"a peer does not accept {type(message).__name__}")

    def handle_close(self, link: Link) -> None:
        self.collector.reducer.handle_close(link)
        self._checkpoints.handle_close(link)

    def list_servers(self) -> set[Worker]:
        """Return the workers that hold weights or sums for others."""
        servers = {node.role.worker for node in self.groups.list_nodes() if node.role}
        return servers.union(self.topology.aggregators.values(), self.topology.owners.values())

    def list_bound_workers(self) -> set[Worker]:
        """Return the workers that cannot leave this step without a loss of its work."""
        return self.list_servers().union(
            task.role.worker
            for task in self.scheduler.iterate_tasks()
            if task.role and (task.needed or not task.total)
        )

    def remove_ended_work(self) -> None:
        """Afterwards every task lacks a chunk, and every attempt has a ready worker."""
        for task in [task for task in self.scheduler.iterate_tasks() if not task.missing]:
            self.scheduler.remove_task(task)
        self.scheduler.remove_lost_attempts()

    def update_members(self, bypassing: Collection[Worker]) -> None:
        workers = self._pool.manager.ready
        self._members = [worker for worker in workers if worker.generation == self.generation]
        self.topology.update_workers(workers, self._members, bypassing)
        self.topology.update_tasks(self.scheduler.iterate_tasks())

    def conclude_audits(self) -> None:
        if self.auditor.audits or self.requests.pending:
            self._runner.update_candidates()
            self.auditor.conclude_audits()
            self.requests.deliver_results()

    def restart_rejected_assignments(self) -> None:
        for assignment in [a for a in self.scheduler.assignments if a.is_rejected]:
            self._restart_assignment(assignment)

    def deliver_totals(self) -> None:
        for assignment in list(self.scheduler.assignments):
            if gradient_indices := self._get_deliverable(assignment):
                self._deliver_totals(assignment, gradient_indices)

    def place_attempts(self) -> None:
        """Repetitions get idle workers before the queued tasks do, as does a sample that is due.

        If the pool usually idles for a task's duration at the end of a step, samples use that time.
        """
        scheduler, rotation, servers = self.scheduler, self._pool.rotation, self.list_servers()
        self._start_repetitions()
        queued = scheduler.list_queued() if rotation.is_due and not self._defers_samples() else []
        reserved_worker = None
        if queued and not any(task.lost_workers for task in queued):
            next_workers = sorted(self._pool.manager.list_computing(), key=rotation.get_rank)[:1]
            idle = scheduler.list_idle(self._pool.manager.list_repeating())
            reserved_worker = self._runner.choose_worker(idle, next_workers)
        self.dispatcher.dispatch_tasks(servers, reserved_worker)
        self.auditor.add_audits()
        self._start_repetitions()
        if reserved_worker and scheduler.list_queued():
            self.dispatcher.dispatch_tasks(servers)

    def has_remote_backlog(self) -> bool:
        """Return whether complete sums wait for the peer's link."""
        workers = self.collector.list_backlogged_workers()
        return not all(map(self.topology.is_beside_peer, workers))

    def place_transfers(self, request_mode: RequestMode) -> dict[Transfer, Backlog]:
        """Choose the routes of weights, sums and boundaries, and return the flows' backlogs."""
        scheduler, tasks = self.scheduler, list(self.scheduler.iterate_tasks())
        is_paused = request_mode is RequestMode.PAUSED
        self.groups.route_tasks(is_paused)
        self.collector.update_inputs(scheduler.assignments, request_mode)
        assign_holders(self._context, self.topology, self._pool.estimator, tasks)
        self.has_queued_tasks = bool(scheduler.list_queued())
        self.is_blocked = any(attempt.state == "blocked" for attempt in scheduler.running.values())
        self.relays.update_workers(self._members)
        weights = self.relays.iterate_transfers(self.generation, self.weights.store.held_mask)
        sums = (item for item in self.groups.iterate_transfers() if item[0].server or not is_paused)
        return dict([*weights, *sums])

    def build_roles(self, is_preloading: bool) -> dict[Worker, StepRoles]:
        """With `is_preloading`, the members fetch the weights even without any work.

        An attempt reads them from its host's owner or from relays, which have no attempt.
        """
        loads_weights = is_preloading or bool(self.shard_count) or self.has_work
        return self._roles.build_roles(self._members, self.groups.list_sources(), loads_weights)

    def _defers_samples(self) -> bool:
        return self._pool.rotation.can_defer_samples(self._pool.estimator.median_task_duration_s)

    def _start_repetitions(self) -> None:
        """A sample takes neither a worker that a retry may need, nor one that holds sums."""
        if not (self.auditor.audits or self.requests.pending):
            return
        scheduler = self.scheduler
        self._runner.update_candidates()
        idle = scheduler.list_idle(self._pool.manager.list_repeating())
        idle = list(dict.fromkeys([*idle, *scheduler.list_releasable()]))
        idle = list(filter(self._pool.manager.is_trusted, idle))
        self.requests.start_repetitions(idle, is_awaited=True)
        self.auditor.start_repetitions(idle, is_awaited=True)
        is_deferred, get_works = self._defers_samples(), self._pool.estimator.get_remaining_works
        if any(is_deferred or task.lost_workers for task in scheduler.list_queued()):
            return
        idle = [w for w in idle if not scheduler.holds_open_sums(w)]
        if is_deferred:
            step = self.step_id.step
            idle = [w for w in idle if len(get_works(w.cpu_set, step)) < w.cpu_set.core_count]
        self.auditor.start_repetitions(idle, is_awaited=False)
        self.requests.start_repetitions(idle, is_awaited=False)

    def _add_assignment(
        self, indices: range, tokens: NDArray[np.int32], gradient_indices: int
    ) -> None:
        create_id = self._context.create_id
        assignment = Assignment(create_id(), indices, tokens, gradient_indices, self.step_id.step)
        assignment.tasks.append(assignment.create_task(create_id()))
        self.scheduler.assignments.append(assignment)
        self.auditor.add_assignment(assignment)
        self._pool.on_assignment_change()
        self._pool.reconcile_now()

    def _remove_assignment(self, assignment: Assignment) -> None:
        self._pool.usage.close_assignment(assignment, self.scheduler)
        self.auditor.remove_assignment(assignment)
        self.scheduler.remove_assignment(assignment)
        self.collector.remove_assignment(assignment)
        assignment.totals.clear()  # Its attempts keep the assignment as long as the step.
        self._pool.on_assignment_change()
        self._pool.reconcile_soon()

    def _restart_assignment(self, assignment: Assignment) -> None:
        """Compute the undelivered sums again. A quarantine reports the others to the mesh."""
        if assignment in self.scheduler.assignments:
            self.context.record_event("assignment_restart")
            self._remove_assignment(assignment)
            self._add_assignment(assignment.indices, assignment.tokens, assignment.undelivered)

    def _handle_corrupt_chunk(self, chunk_index: int) -> None:
        self._pool.on_peer_fault(f"weight chunk {chunk_index} has changed in the pool's copy")

    def _handle_failure(self, worker: Worker, failure: messages.AttemptFailure) -> None:
        attempt = self.scheduler.running.get(worker)
        if attempt is None or attempt.role_id != failure.role_id:
            return
        task = attempt.task
        self.scheduler.fail_attempt(attempt)
        self._pool.reconcile_soon()
        # Corrupt boundary values may be the cause, so the next attempt does not load them.
        task.set_checkpoint_holders(())
        task.lineage_id = self._context.create_id()
        if failure.shard is None:
            self.context.record_event("error", worker)
            launches = self._pool.manager.get_launches(worker.name)
            launches.report_error(worker.name, failure.detail, was_ready=True)
            self._pool.manager.remove_worker(worker)
            return
        self.context.record_event("range_error", worker, shard=failure.shard)
        if task.is_audit:
            self._runner.handle_range_error(attempt)
        else:
            self.auditor.handle_range_error(attempt, f"shard {failure.shard}: {failure.detail}")

    def _handle_acknowledgement(self, source: Task | Node) -> None:
        if self.is_blocked or not source.missing:
            self._pool.reconcile_soon()

    def _handle_total(
        self, assignment: Assignment, gradient_index: int, total: SummarizedPartial
    ) -> None:
        self.auditor.handle_total(assignment, gradient_index, total)
        if assignment.incomplete and not assignment.is_rejected:
            self._streaming.schedule(_STREAMING_DELAY_S)
        else:
            self._pool.reconcile_now()

    def _get_deliverable(self, assignment: Assignment) -> int:
        ledger, complete = (
            self._pool.manager.ledger,
            assignment.undelivered & ~assignment.incomplete,
        )
        is_open = assignment in self.scheduler.assignments and not assignment.is_rejected
        is_paused = self._pool.canary.failed_workers or not ledger.is_saved or ledger.is_outdated()
        if is_paused or not (is_open and complete) or self.auditor.list_unconfirmed(assignment):
            return 0
        return complete

    def _stream_totals(self) -> None:
        """The last totals are left to `deliver_totals`."""
        if self._context.config.audit_fraction == 1:
            return
        self.conclude_audits()
        for assignment in list(self.scheduler.assignments):
            if assignment.incomplete and (gradient_indices := self._get_deliverable(assignment)):
                self._deliver_totals(assignment, gradient_indices)

    def _deliver_totals(self, assignment: Assignment, gradient_indices: int) -> None:
        totals = [
            assignment.totals.pop(gradient_index)
            for gradient_index in iterate_bits(gradient_indices)
        ]
        assignment.undelivered &= ~gradient_indices
        self.auditor.log_delivery(assignment, gradient_indices)
        if not assignment.undelivered:
            self.context.record_event("pool_done", shards=len(assignment.indices))
            self._delivered_at = self._context.get_time()
            self._pool.hosts.handle_delivered_assignment()
            self._remove_assignment(assignment)
        for total in totals:
            self._pool.listener.handle_pool_sum(total)

    def _deliver_repetition(self, indices: range, result: RepetitionResult) -> None:
        shards = ShardSet.from_range(indices.start, indices.stop)
        self._pool.listener.handle_pool_repetition(self.step_id, shards, result)

    def _handle_divergence(self, assignment: Assignment, message: str) -> None:
        self._remove_assignment(assignment)
        shards = ShardSet.from_range(assignment.indices.start, assignment.indices.stop)
        self._pool.listener.handle_pool_failure(self.step_id, shards, message)


def _get_range(shards: ShardSet) -> range:
    indices = range(*shards.get_bounds())
    check_invariant(len(indices) == len(shards), "an assignment's shards must be consecutive")
    return indices
