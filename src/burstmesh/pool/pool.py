"""A peer's pool of workers: takes weights and shards, and returns each gradient chunk's sum.

Each policy owns its state, and `_reconcile` runs them in order. Only `Reducer` adds anything, so no
decision in this package can count a shard twice.

Up to two steps are open. Each reconciliation offers the workers to the older one first, so their
tasks form one queue in the order of step and shard.
"""

import math
from bisect import insort
from collections import Counter
from collections.abc import Callable, Collection
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from burstmesh.config.pool import PoolConfig
from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError, ProtocolError, check_invariant
from burstmesh.launch.launcher import Launcher
from burstmesh.model.layout import Layout
from burstmesh.pool.audits.auditor import AuditState
from burstmesh.pool.audits.canary import CanaryMonitor, ComputeCanary
from burstmesh.pool.audits.deliveries import DeliveryLog
from burstmesh.pool.audits.rotation import SampleRotation
from burstmesh.pool.audits.ties import TieBreaker
from burstmesh.pool.audits.verifier import VERIFIER_ID_PREFIX, Verifier
from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.desired_state import StateSender, StepRoles
from burstmesh.pool.disputes import DisputeResolver
from burstmesh.pool.evidence import INCOMPLETE_REASON, EvidenceLedger, EvidenceStorage
from burstmesh.pool.flows import Backlog, FlowMonitor, Transfer
from burstmesh.pool.links import LinkMonitor
from burstmesh.pool.listener import PoolListener
from burstmesh.pool.membership import MAX_OPEN_STEPS, Membership
from burstmesh.pool.probes import Probes
from burstmesh.pool.reachability import Reachability
from burstmesh.pool.scheduling.cores import assign_threads
from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.status import PoolCapacity, PoolStatus, describe_wait
from burstmesh.pool.step import PoolServices, PoolStep
from burstmesh.pool.topology import Topology
from burstmesh.pool.usage import UsageMeter
from burstmesh.pool.weights.publisher import WeightPublisher
from burstmesh.pool.weights.relays import RelayTrees
from burstmesh.pool.workers import WorkerManager
from burstmesh.runtime import Buffer, Link, Runtime
from burstmesh.training.partial import StepId
from burstmesh.training.record import hash_bytes
from burstmesh.training.shards import ShardSet
from burstmesh.transfer import messages
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.transfer.deferred import DeferredCall
from burstmesh.transfer.reducer import RequestMode
from burstmesh.transfer.shared_memory import SharedMemory

_BATCH_DELAY_S = 2e-4
"""For each worker: the shortest time for which events are collected."""
_BATCH_DELAY_FACTOR = 4
"""Relative to the last reconciliation's duration. The weights and sums need the same thread."""
_WARM_UP_GENERATIONS = 16
"""A started peer expects shards within this many steps, so its workers stay ready for them."""
_DIGESTS_POLL_S = 0.05
_DIGESTS_TIMEOUT_S = 10.0
"""How long a worker with kept weights waits for the first complete generation."""


class PeerCompute(NamedTuple):
    """What the peer's own machine computes to check the pool's hosts."""

    verifier_launcher: Launcher
    compute_canary: ComputeCanary | None
    """None for an engine whose bits depend on the CPU type."""
    prepare_model: Callable[[RunConfig, int], tuple[MemoryPlan, ComputeCanary | None]] | None = None
    """Returns the plan and the canary for an amended model at a step. Raises InputError."""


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
        self._prepare_model = peer_compute.prepare_model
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
        self._reachability = Reachability(context, estimator, probes)
        self._membership = Membership(context, manager, estimator)
        self.usage = UsageMeter(context, manager)
        self._publisher = WeightPublisher(context, shared_memory)
        self._free_routes: list[tuple[Topology, RelayTrees]] = []
        """A step takes over those of the latest closed one, so that relays keep their stripes."""
        for _ in range(MAX_OPEN_STEPS):
            topology = Topology(context, estimator, self._reachability, shared_memory.beacon)
            relays = RelayTrees(context, topology, self._publisher.sizes)
            self._free_routes.append((topology, relays))
        self._flows = FlowMonitor(context, estimator)
        self._links = LinkMonitor(context, estimator, topology, probes, self._flows)
        self._verifier = Verifier(
            context,
            peer_compute.verifier_launcher,
            self._publisher,
            lambda audit: (self._find_step(audit.step_id) or self.step).handle_audit_result(audit),
            self._handle_peer_fault,
        )
        self._deliveries = DeliveryLog(context, listener, self._has_doubt)
        self._canary = canary = CanaryMonitor(
            context,
            manager,
            peer_compute.compute_canary,
            listener,
            self._reconciliation.schedule,
            self._handle_peer_fault,
        )
        self._disputes = DisputeResolver(context, manager, self._handle_peer_fault)
        self._sender = StateSender(context, estimator, probes, canary)
        rotation = SampleRotation(context, manager.ledger)
        ties = TieBreaker(manager, len(context.chunks))
        self._audits = AuditState(self._verifier, self._deliveries, rotation, ties)
        self._services = PoolServices(
            context,
            listener,
            manager,
            estimator,
            self.usage,
            self._publisher,
            self._disputes,
            self._audits,
            self._reconciliation.schedule,
            self._schedule_reconciliation,
            self._invalidate_capacity,
            self._handle_peer_fault,
        )
        self.step: PoolStep = PoolStep(self._services, *self._free_routes.pop())
        """The one that was opened last."""
        self.step.close()
        self.steps: list[PoolStep] = [self.step]
        """Oldest first. A closed one stays, with its weights, until another step opens."""
        self._preload_generation = _WARM_UP_GENERATIONS
        """The last one whose weights the workers fetch even without an assignment."""
        self._capacity: PoolCapacity | None = None
        self._is_closed = False
        if launcher:
            launcher.start(manager.launches)
        manager.launches.launch_workers()

    def publish_weights(self, step_id: StepId, chunk_index: int, buffer: Buffer) -> None:
        """Make one weight buffer available. A new `step_id` opens a step."""
        step = self._open_step(step_id)
        maps_peer_weights = step.topology.maps_peer_weights
        needs_delta = any(
            worker.plan.keeps_weights and not maps_peer_weights(worker)
            for worker in self.manager.ready
        )
        step.weights.publish_chunk(chunk_index, buffer, needs_delta)

    def assign(
        self,
        step_id: StepId,
        shards: ShardSet,
        tokens: NDArray[np.int32],
        gradient_indices: Collection[int],
    ) -> None:
        """Compute `shards`, a range that no other assignment overlaps. `tokens` has their rows."""
        step = self._open_step(step_id)
        if shards and gradient_indices:
            step.assign_shards(shards, tokens, gradient_indices)
            self._preload_generation = self.context.generation + 1

    def cancel(self, step_id: StepId, shards: ShardSet) -> None:
        """Drop the assignment of exactly `shards`, if it is still in progress."""
        if step := self._find_step(step_id):
            step.cancel_shards(shards)

    def close_step(self, step_id: StepId) -> None:
        """Drop all assignments of the step. Its weights stay, as the base of the next deltas."""
        if step := self._find_step(step_id):
            step.close()
            self._handle_step_change()

    def reset(self) -> None:
        """Drop all work, so that other weights can be published under the same step ids."""
        for step in self.steps:
            step.close()
        self.close_step(self._open_step(StepId(self.context.step_id.step, b"")).step_id)

    def get_weights_digest(self, step_id: StepId) -> bytes | None:
        """Return the hash of the weights that the workers get, once all chunks are published."""
        step, count = self._find_step(step_id), len(self.context.layout.chunks)
        if not step or len(digests := step.weights.store.digests) < count:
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
        if (step := self._get_working_step()).scheduler.assignments:
            remaining_s = max(step.dispatcher.estimate_remaining_s(), self._flows.peer_link_s)
            remaining_s = None if workers and not estimator.median_shard_s else remaining_s
        core_count, throughput = step.dispatcher.estimate_capacity()
        step_count = self._membership.count_openable_steps(step.topology)
        step_count = max(step_count, len(self.context.open_generations))
        domains = {worker.memory_domain for worker in workers}
        loaded_domains = {w.memory_domain for w in self.manager.ready if w.has_weights}
        has_weights = 2 * len(domains & loaded_domains) > len(domains)
        return PoolCapacity(
            len(workers), remaining_s, core_count, throughput, step_count, has_weights
        )

    def get_status(self) -> PoolStatus:
        manager, step = self.manager, self._get_working_step()
        counters = self.context.counters.copy()
        counters.update(weight_bytes_sent=self._publisher.sent_bytes)
        for other in self.steps:
            counters.update(other.get_traffic())
        holders = {n.role.worker for s in self.steps for n in s.groups.list_nodes() if n.role}
        states = Counter(dict.fromkeys(("computing", "reducing", "idle", "slow"), 0))
        states["aggregator"] = sum(worker.registration.is_aggregator for worker in manager.ready)
        for worker in manager.list_computing():
            state = "reducing" if worker in holders else "idle"
            state = "computing" if worker in self.estimator.running else state
            states[state if self.estimator.can_serve(worker) else "slow"] += 1
        evidence, awaited = manager.ledger.evidence, step.auditor.find_awaited_audit()
        suspects = filter(manager.ledger.is_suspect, manager.list_computing())
        unlisted_names = [worker.host.name for worker in suspects if evidence.is_incomplete]
        relayed_count = sum(
            any(s.relays.find_source(w, 0) for s in self.steps) for w in manager.ready
        )
        return PoolStatus(
            topology="relayed" if 2 * relayed_count >= max(1, len(manager.ready)) else "direct",
            workers={"launching": len(manager.launches.pending), **states},
            counters=dict(counters),
            worker_seconds=manager.get_worker_seconds(),
            shard_seconds=self.estimator.median_shard_s,
            waiting_for=describe_wait(
                self.context,
                manager,
                step.groups,
                step.relays,
                step.weights.store,
                awaited,
                self._verifier,
            )
            if step.scheduler.assignments
            else None,
            excluded_hosts={e.host.name: e.reason for e in evidence.exclusions},
            suspect_hosts=dict.fromkeys(unlisted_names, INCOMPLETE_REASON)
            | {s.host.name: s.reason for s in manager.ledger.list_suspicions(manager.ready)},
        )

    def readmit_host(self, name: str | None) -> None:
        """None stands for all hosts that a damaged hosts.json listed. Raises InputError."""
        self.manager.ledger.readmit_host(name)
        self._schedule_reconciliation()

    def set_run(self, run: RunConfig) -> None:
        """Adopt other amendments. The caller has cancelled the work whose settings they change."""
        self.context.run = run
        self._update_model()

    def set_active(self, is_active: bool) -> None:
        """Launch workers, or release the launched ones because no step will follow."""
        self.manager.launches.set_active(is_active)

    def close(self) -> None:
        self._is_closed = True
        self._reconciliation.close()
        for step in self.steps:
            step.close()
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
            case messages.Report():
                self._handle_report(worker, message)
            case messages.WeightRequest():
                self._publisher.handle_request(link, message)
            case messages.CanaryMismatch():
                self.manager.locate_worker(worker, message.reached_beacon)
                self._canary.handle_mismatch(worker, message.spec)
                self._deliveries.update_hold()
            case messages.EchoRequest():
                link.send(messages.EchoReply(message.probe_id), payload)
            case _:
                generation = getattr(message, "generation", worker.generation)
                steps = self._list_active_steps()
                step = next((s for s in steps if s.generation == generation), steps[0])
                step.handle_message(worker, message, payload)

    def handle_close(self, link: Link) -> None:
        self._publisher.handle_close(link)
        for step in self.steps:
            step.handle_close(link)
        self._verifier.handle_close(link)
        if worker := self.manager.connected.get(link):
            self.usage.sample_cores()
            self.manager.handle_loss(worker)

    def _handle_peer_fault(self, description: str) -> None:
        self.reset()
        self._audits.drop_sample()
        self._listener.handle_pool_fault(description)

    def _register_worker(
        self, link: Link, registration: messages.Registration, waited_s: float = 0.0
    ) -> None:
        """A custom model's checks at a worker's start need the memory of its kept weights."""
        if link.close_reason is not None or self._is_closed:
            return
        context, launches = self.context, self.manager.launches
        keeps_weights = context.plan.keeps_weights or registration.cached_stripe
        can_reuse = keeps_weights and not context.run.model.factory
        needs_digests = can_reuse and registration.has_kept_weights and launches.is_active
        digests = self._publisher.latest_digests if needs_digests else None
        if needs_digests and not digests and waited_s < _DIGESTS_TIMEOUT_S:
            retry = partial(self._register_worker, link, registration, waited_s + _DIGESTS_POLL_S)
            context.runtime.call_later(_DIGESTS_POLL_S, partial(self._canary.call_with_spec, retry))
        else:
            self.usage.sample_cores()
            self.manager.handle_registration(link, registration, self._canary.spec, digests)

    def _find_step(self, step_id: StepId) -> PoolStep | None:
        return next((step for step in self.steps if step.step_id == step_id), None)

    def _list_active_steps(self) -> list[PoolStep]:
        """Return the steps that have members. Those of the last one stay after it has closed."""
        if steps := [step for step in self.steps if step.is_open]:
            return steps
        return [self.step]

    def _get_working_step(self) -> PoolStep:
        return next((step for step in self.steps if step.scheduler.assignments), self.step)

    def _open_step(self, step_id: StepId) -> PoolStep:
        """Return the step with `step_id`. If it is new, it replaces the closed ones."""
        if known := self._find_step(step_id):
            return known
        context = self.context
        for step in [step for step in self.steps if not step.is_open]:
            self._remove_step(step)
        check_invariant(bool(self._free_routes), f"the pool has no room for step {step_id.step}")
        context.generation, context.step_id = context.generation + 1, step_id
        self.step = PoolStep(self._services, *self._free_routes.pop())
        insort(self.steps, self.step, key=lambda step: step.step_id.step)
        for policy in (self.estimator, self.step.topology, self._flows):
            policy.start_generation()
        self._deliveries.start_step(step_id.step)
        context.runtime.call_later(0, self._canary.update_spec)
        self._update_model()
        self._handle_step_change()
        return self.step

    def _remove_step(self, step: PoolStep) -> None:
        self.steps.remove(step)
        self._free_routes.append((step.topology, step.relays))
        self._publisher.close_generation(step.generation)
        self.context.counters.update(step.get_traffic())
        if step.shard_count or step.generation >= self._preload_generation:
            self.manager.launches.add_demand(step.shard_count)

    def _handle_step_change(self) -> None:
        self.context.open_generations = tuple(s.generation for s in self.steps if s.is_open)
        auditors = [step.auditor for step in self._list_active_steps()]
        if self._audits.sample_auditor not in auditors:
            self._audits.sample_auditor = auditors[-1]
        self._capacity = None
        if self.context.open_generations:
            self._reconciliation.schedule()

    def _update_model(self) -> None:
        """Replace every process if the steps' model differs, since each has one for life."""
        context, manager, compute_canary = self.context, self.manager, None
        numbers = [step.step_id.step for step in self._list_active_steps()]
        model, *others = (context.run.get_settings(number).model for number in numbers)
        check_invariant(others in ([], [model]), f"the open steps {numbers} have different models")
        if model == context.model:
            return
        assert self._prepare_model
        context.model, context.plan_error = model, None
        context.record_event("model_change")
        try:
            context.plan, compute_canary = self._prepare_model(context.run, numbers[0])
        except InputError as error:
            context.plan_error = str(error)
            manager.launches.show_error("this lab only votes", context.plan_error)
        manager.launches.last_error = context.plan_error
        for worker in list(manager.connected.values()):
            if not manager.replace_worker(worker):
                manager.remove_worker(worker)
        self._audits.drop_sample()
        self._verifier.replace_model()
        self.estimator.forget_costs()
        self._canary.replace_function(compute_canary)
        manager.launches.release_workers()

    def _handle_report(self, worker: Worker, report: messages.Report) -> None:
        if report.sequence <= worker.report.sequence:
            return
        was_idle = worker in self.manager.ready and worker.report.is_available
        running, step = self.estimator.running, self.step
        step = next((s for s in self.steps if s.generation == report.generation), step)
        was_running = worker in running
        has_sent_sums = (
            not was_running and report.attempts and report.sources != worker.report.sources
        )
        attempts = [a for r in report.attempts if (a := step.scheduler.attempts.get(r.role_id))]
        self.usage.handle_report(worker, report, attempts)
        self.context.counters["canary"] += max(0, report.canary_count - worker.report.canary_count)
        self.manager.handle_report(worker, report)
        self.estimator.handle_report(worker, self._sender.is_answer_due(worker))
        step.scheduler.handle_report(worker)
        is_freed = has_sent_sums or (report.is_available and not was_idle)
        if (
            report.sequence == 1
            or (worker in step.topology.servers and not self.estimator.can_serve(worker))
            or (was_running and worker not in running)
            or (is_freed and any(other.has_queued_tasks for other in self.steps))
            or any(a.produced and not (a.task.parents or a.task.is_direct) for a in attempts)
            or (not step.is_blocked and any(r.state == "blocked" for r in report.attempts))
        ):
            self._schedule_reconciliation()

    def _handle_accusation(self, hosts: Collection[messages.Host]) -> None:
        manager = self.manager
        for step in self.steps:
            step.auditor.reject_assignments(manager.is_suspended)
        self._deliveries.retract_steps(
            hosts, lambda worker: manager.ledger.is_suspect(worker) or manager.is_suspended(worker)
        )

    def _handle_verdict(self, faulty_worker: Worker) -> None:
        for step in self.steps:
            step.auditor.handle_verdict(faulty_worker)
        self._schedule_reconciliation()

    def _has_doubt(self) -> bool:
        return bool(self._canary.doubted_workers) or any(s.auditor.has_doubt() for s in self.steps)

    def _invalidate_capacity(self) -> None:
        self._capacity = None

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
            self._deliveries.update_hold(may_release=True)
            return
        started_at = self.context.runtime.get_time()
        self._remove_ended_work()
        self._assess_workers()
        self._conclude_assignments()
        context, steps, workers = self.context, self._list_active_steps(), self.manager.ready
        self._place_attempts(steps)
        self._place_transfers(steps)
        roles: dict[Worker, StepRoles] = {}
        for step in steps:
            roles |= step.build_roles(step.generation <= self._preload_generation)
        self._sender.send_states(workers, roles)
        self._reconciliation_s = context.runtime.get_time() - started_at
        has_work = any(step.scheduler.assignments for step in steps)
        if has_work or any(worker.report.promises_heartbeat for worker in workers):
            context.timer_interval_s = self.estimator.report_interval_s
            self._reconciliation.schedule(context.timer_interval_s)
        else:
            context.timer_interval_s = math.inf

    def _remove_ended_work(self) -> None:
        running, is_stuck = self.estimator.running, self.estimator.is_stuck
        for worker in [w for w in self.manager.ready if is_stuck(w, running.get(w))]:
            self.context.record_event("stuck_worker", worker)
            self.manager.remove_worker(worker)
        for step in self.steps:
            step.remove_ended_work()

    def _assess_workers(self) -> None:
        """Speeds set the probes' timeouts, probes the link delays, and those decide who serves."""
        workers = self.manager.ready
        self.estimator.update_estimates(workers)
        self._probes.collect_results(workers)
        self._links.update_workers(workers)
        if self.context.config.topology != "direct":
            self._reachability.update_workers(workers)

    def _conclude_assignments(self) -> None:
        """A verdict in one step can reject work of the other, so all precede any delivery."""
        for step in list(self.steps):
            step.conclude_audits()
        for step in self.steps:
            step.restart_rejected_assignments()
        self._deliveries.update_hold(may_release=True)
        for step in list(self.steps):
            step.deliver_totals()

    def _place_attempts(self, steps: list[PoolStep]) -> None:
        """A task needs the chunks that no server holds."""
        self._membership.assign_workers(steps)
        self._update_members(steps)
        for step in steps:
            step.groups.update_needs()
        for step in steps:
            self._membership.offer_workers(step, steps)
            step.place_attempts()
            if self._membership.follow_attempts(step, steps):
                self._update_members(steps)
        assign_threads(self.estimator, [step.scheduler for step in steps])
        self._audits.update_verifier(step.auditor for step in steps)

    def _place_transfers(self, steps: list[PoolStep]) -> None:
        """Steps that shared the peer's link would end together, and then leave it idle together."""
        backlogs: dict[Transfer, Backlog] = {}
        mode = RequestMode.UNLIMITED
        for step in steps:
            backlogs |= step.place_transfers(mode)
            mode = RequestMode.PAUSED if step.has_remote_backlog() else RequestMode.WINDOWED
        self._flows.update_transfers(backlogs)

    def _update_members(self, steps: list[PoolStep]) -> None:
        bypassing = self._flows.stalls_s.keys() | self._disputes.list_bypassing()
        for step in steps:
            step.update_members(bypassing)
