"""A peer's pool of workers: takes weights and shards, and returns each gradient chunk's sum.

It opens up to two steps, and routes the workers' messages. `Reconciler` makes the decisions.
"""

from bisect import insort
from collections.abc import Callable, Collection
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from burstmesh.config.pool import PoolConfig
from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError, ProtocolError, check_invariant
from burstmesh.launch.launcher import Launcher
from burstmesh.model.layout import Layout
from burstmesh.pool.audits.canary import CanaryMonitor, ComputeCanary
from burstmesh.pool.audits.deliveries import DeliveryLog
from burstmesh.pool.audits.local_worker import PrepareLauncher
from burstmesh.pool.audits.rotation import SampleRotation
from burstmesh.pool.context import PoolContext
from burstmesh.pool.demand import MeshState
from burstmesh.pool.fault_records import FaultLedger, FaultRecords, FaultRecordStorage
from burstmesh.pool.listener import PoolListener
from burstmesh.pool.membership import MAX_OPEN_STEPS
from burstmesh.pool.probes import Probes
from burstmesh.pool.quarantine import HostMonitor
from burstmesh.pool.reachability import Reachability
from burstmesh.pool.reconciler import Reconciler
from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.services import PoolServices
from burstmesh.pool.status import PoolCapacity, PoolStatus, build_status, estimate_capacity
from burstmesh.pool.step import PoolStep
from burstmesh.pool.step_list import StepList
from burstmesh.pool.topology import Topology
from burstmesh.pool.usage import UsageMeter
from burstmesh.pool.weights.publisher import WeightPublisher
from burstmesh.pool.weights.relays import RelayTrees
from burstmesh.pool.workers import WorkerManager
from burstmesh.runtime import Buffer, Link, Runtime
from burstmesh.training.norm_summary import RepetitionResult
from burstmesh.training.partial import StepId
from burstmesh.training.shards import ShardSet
from burstmesh.transfer import messages
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.transfer.shared_memory import SharedMemory
from burstmesh.transfer.weight_coding import combine_digests

_DIGESTS_POLL_S = 0.05
_DIGESTS_TIMEOUT_S = 10.0
"""How long a worker with kept weights waits for the first complete generation."""


class PeerCompute(NamedTuple):
    """What the peer's own machine computes to check the pool's hosts."""

    compute_canary: ComputeCanary | None
    """None for an engine whose bits depend on the CPU type."""
    prepare_model: Callable[[RunConfig, int], tuple[MemoryPlan, ComputeCanary | None]] | None = None
    """Returns the plan and the canary for an amended model at a step. Raises InputError."""
    prepare_audit_launcher: PrepareLauncher | None = None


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
        fault_record_storage: FaultRecordStorage | None = None,
    ) -> None:
        context = self.context = PoolContext(
            runtime, run, layout, memory_plan, pool_config, shared_memory.beacon
        )
        self._listener = listener
        self._prepare_model = peer_compute.prepare_model
        self._peer_host = shared_memory.host
        ledger = FaultLedger(fault_record_storage, self._reconcile_soon)
        launchers = (launcher, peer_compute.prepare_audit_launcher)
        self.manager = manager = WorkerManager(
            context, *launchers, shared_memory, ledger, self._reconcile_soon
        )
        self.hosts = HostMonitor(context, manager, self._handle_distrust, self._handle_peer_fault)
        self.estimator = estimator = Estimator(context)
        probes = Probes(context, estimator)
        reachability = Reachability(context, estimator, probes)
        self.usage = UsageMeter(context, manager)
        self._publisher = WeightPublisher(context, shared_memory)
        self._free_routes: list[tuple[Topology, RelayTrees]] = []
        """A step takes over those of the latest closed one, so that relays keep their stripes."""
        for _ in range(MAX_OPEN_STEPS):
            topology = Topology(
                context, estimator, reachability, shared_memory.beacon, manager.is_trusted
            )
            relays = RelayTrees(context, topology, self._publisher.sizes)
            self._free_routes.append((topology, relays))
        self._deliveries = DeliveryLog()
        self._canary = canary = CanaryMonitor(
            context,
            manager,
            self.hosts,
            peer_compute.compute_canary,
            listener,
            self._reconcile_now,
            self._handle_peer_fault,
        )
        self._services = PoolServices(
            context,
            listener,
            manager,
            estimator,
            self.usage,
            self._publisher,
            self.hosts,
            canary,
            SampleRotation(context),
            self._deliveries,
            self._reconcile_now,
            self._reconcile_soon,
            self._invalidate_capacity,
            self._handle_peer_fault,
        )
        self.steps = StepList([PoolStep(self._services, *self._free_routes.pop())])
        self.reconciler = Reconciler(self._services, self.steps, probes, topology)
        self.step.close()
        self._capacity: PoolCapacity | None = None
        self._is_closed = False
        if launcher:
            launcher.start(manager.launches)
        manager.launches.launch_workers()

    @property
    def step(self) -> PoolStep:
        return self.steps.latest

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
            self.reconciler.preload_generation = self.context.generation + 1

    def cancel(self, step_id: StepId, shards: ShardSet) -> None:
        """Drop the assignment of exactly `shards`, if it is still in progress."""
        if step := self.steps.find_step(step_id):
            step.cancel_shards(shards)

    def repeat_shards(
        self, step_id: StepId, shards: ShardSet, tokens: NDArray[np.int32], is_required: bool = True
    ) -> None:
        """Compute a range of `shards` for `handle_pool_repetition`. It may overlap assignments.

        Unless `is_required`, it has the priority of a sample.
        """
        if (step := self.steps.find_step(step_id)) and step.is_open:
            step.repeat_shards(shards, tokens, is_required)

    def handle_remote_repetition(
        self, step_id: StepId, shards: ShardSet, result: RepetitionResult
    ) -> None:
        """Receive another lab's answer to `request_repetition`."""
        if step := self.steps.find_step(step_id):
            step.auditor.handle_remote_result(shards, result)
            self._reconcile_now()

    def quarantine_producers(
        self, step: int, shards: ShardSet, gradient_index: int, is_repetition: bool, reason: str
    ) -> None:
        """Quarantine the hosts of the latest sum or repetition of one chunk over `shards`."""
        indices = range(*shards.get_bounds())
        workers = self._deliveries.list_latest_producers(
            step, indices, gradient_index, is_repetition
        )
        self.hosts.quarantine_hosts(workers, reason)

    def quarantine_peer_machine(self, reason: str) -> None:
        self.hosts.quarantine_peer_machine(self._peer_host, reason)

    def close_step(self, step_id: StepId) -> None:
        """Drop all assignments of the step. Its weights stay, as the base of the next deltas."""
        if step := self.steps.find_step(step_id):
            step.close()
            self._handle_step_change()

    def reset(self) -> None:
        """Drop all work, so that other weights can be published under the same step ids."""
        for step in self.steps:
            step.close()
        self.close_step(self._open_step(StepId(self.context.step_id.step, b"")).step_id)

    def get_weights_digest(self, step_id: StepId) -> bytes | None:
        """Return the hash of the weights that the workers get, once all chunks are published."""
        step, count = self.steps.find_step(step_id), len(self.context.layout.chunks)
        if not step or len(digests := step.weights.store.digests) < count:
            return None
        return combine_digests(digests[index] for index in range(count))

    def get_capacity(self) -> PoolCapacity:
        """The mesh asks many times between two reconciliations."""
        self._capacity = self._capacity or replace(
            estimate_capacity(self._services, self.steps, self.reconciler),
            has_plan_error=self.context.plan_error is not None,
        )
        return self._capacity

    def get_status(self) -> PoolStatus:
        return build_status(self._services, self.steps)

    def set_fault_records(self, records: FaultRecords) -> None:
        self.hosts.set_records(records)
        self._reconcile_soon()

    def set_run(self, run: RunConfig) -> None:
        """Adopt other amendments. The caller has cancelled the work whose settings they change."""
        self.context.run = run
        self._update_model()

    def set_active(self, is_active: bool) -> None:
        """Launch workers, or release the launched ones because no step will follow."""
        self.manager.launches.set_active(is_active)
        self.manager.audit_launches.set_active(is_active)

    def update_demand(self, mesh: MeshState, max_workers: int) -> bool:
        """Release or launch workers, and return the result of `WorkerDemand.update_state`."""
        manager, launches = self.manager, self.manager.launches
        shard_count = max(step.count_awaited_shards() for step in self.steps)
        previous_count = launches.desired_count
        has_workers = any(not w.registration.is_aggregator for w in manager.ready)
        self.context.config = replace(self.context.config, workers=max_workers)
        is_needed = launches.demand.update_state(mesh, shard_count, has_workers)
        if launches.desired_count != previous_count:
            launches.release_workers()
        if launches.demand.is_idle:
            manager.audit_launches.cancel_request()
        return is_needed

    def close(self) -> None:
        self._is_closed = True
        self.reconciler.close()
        for step in self.steps:
            step.close()
        self.manager.close()

    def handle_open(self, link: Link) -> None:
        if self._is_closed:
            link.close()

    def handle_message(self, link: Link, message: Any, payload: Buffer) -> None:
        worker = self.manager.connected.get(link)
        if isinstance(message, messages.Report) and (
            message.has_lost_claim or message.requested_weights
        ):
            self._check_claim(message.generation)
        match message:
            case messages.Registration():
                self._canary.call_with_spec(partial(self._register_worker, link, message))
            case _ if worker is None:
                raise ProtocolError(f"{type(message).__name__} arrived before Registration")
            case messages.Report():
                self.reconciler.handle_report(worker, message)
            case messages.WeightRequest():
                self._publisher.handle_request(link, message)
            case messages.CanaryMismatch():
                self.manager.locate_worker(worker, message.reached_beacon)
                self._canary.handle_mismatch(worker, message.spec)
            case messages.EchoRequest():
                link.send(messages.EchoReply(message.probe_id), payload)
            case _:
                generation = getattr(message, "generation", worker.generation)
                steps = self.steps.list_active()
                step = next((s for s in steps if s.generation == generation), steps[0])
                step.handle_message(worker, message, payload)

    def handle_close(self, link: Link) -> None:
        self._publisher.handle_close(link)
        for step in self.steps:
            step.handle_close(link)
        if worker := self.manager.connected.get(link):
            self.usage.sample_cores()
            self.manager.handle_loss(worker)

    def _check_claim(self, generation: int) -> None:
        if self._publisher.is_claim_corrupt(generation):
            self._handle_peer_fault(
                "the claim number has changed in the pool's copy of the weights"
            )

    def _handle_peer_fault(self, description: str) -> None:
        self.reset()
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

    def _open_step(self, step_id: StepId) -> PoolStep:
        """Return the step with `step_id`. If it is new, it replaces the closed ones."""
        if known := self.steps.find_step(step_id):
            return known
        context = self.context
        for step in [step for step in self.steps if not step.is_open]:
            self._remove_step(step)
        check_invariant(bool(self._free_routes), f"the pool has no room for step {step_id.step}")
        context.generation, context.step_id = context.generation + 1, step_id
        opened = PoolStep(self._services, *self._free_routes.pop())
        insort(self.steps, opened, key=lambda step: step.step_id.step)
        for policy in (self.estimator, self.step.topology, self.reconciler.flows):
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
        if step.shard_count or step.generation >= self.reconciler.preload_generation:
            self.manager.launches.add_demand(step.shard_count, len(self.manager.list_computing()))

    def _handle_step_change(self) -> None:
        self.context.open_generations = tuple(s.generation for s in self.steps if s.is_open)
        self._capacity = None
        if self.context.open_generations:
            self.reconciler.schedule_now()

    def _update_model(self) -> None:
        """Replace every process if the steps' model differs, since each has one for life."""
        context, manager, compute_canary = self.context, self.manager, None
        numbers = [step.step_id.step for step in self.steps.list_active()]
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
        manager.launches.last_error, self._capacity = context.plan_error, None
        manager.audit_launches.cancel_request()  # The next one reserves memory for this model.
        for worker in list(manager.connected.values()):
            if not manager.replace_worker(worker):
                manager.remove_worker(worker)
        self.estimator.forget_costs()
        self._canary.replace_function(compute_canary)
        manager.launches.release_workers()

    def _handle_distrust(self, host_names: str) -> None:
        for step in self.steps:
            step.auditor.remove_untrusted_work()
        steps = self._deliveries.take_untrusted_steps(self.manager.is_trusted)
        if steps:
            self.context.record_event("late_audit")
        self._capacity = None
        self._reconcile_now()
        self._listener.handle_pool_quarantine(host_names, steps)

    def _invalidate_capacity(self) -> None:
        self._capacity = None

    def _reconcile_now(self) -> None:
        self.reconciler.schedule_now()

    def _reconcile_soon(self) -> None:
        self.reconciler.schedule_soon()
