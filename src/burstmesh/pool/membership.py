"""Divides a pool's processes among its open steps. Each process is in at most one.

So a process has the weights, sums and budgets of only one step, and no step waits for memory that
another one holds. The oldest step can take any computing worker, which drops all that it has.

A later step uses only the hosts that hold its weights besides the oldest step's: the peer's own,
and those with an aggregator process for each step.
"""

from collections import defaultdict
from collections.abc import Sequence

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.step import PoolStep
from burstmesh.pool.topology import Topology
from burstmesh.pool.workers import WorkerManager
from burstmesh.transfer.messages import CpuSet, Stripe

MAX_OPEN_STEPS = 2


class Membership:
    """Assigns `Worker.generation`. `steps` are always the open ones, oldest first."""

    def __init__(self, context: PoolContext, manager: WorkerManager, estimator: Estimator) -> None:
        self._context = context
        self._manager = manager
        self._estimator = estimator

    def count_openable_steps(self, topology: Topology) -> int:
        """Aggregators on hosts of their own serve one step, so a later one must not need them."""
        computing, aggregators = self._manager.list_computing(), self._group_aggregators()
        needs_listeners = bool(
            {cpu_set for cpu_set, _ in aggregators} - {worker.cpu_set for worker in computing}
        )
        has_two_versions = any(map(topology.maps_peer_weights, computing)) or any(
            len(group) >= MAX_OPEN_STEPS
            and group[0].plan.keeps_weights
            and (not needs_listeners or topology.is_listening(group[0]))
            for group in aggregators.values()
        )
        return MAX_OPEN_STEPS if has_two_versions else 1

    def assign_workers(self, steps: Sequence[PoolStep]) -> None:
        """Call this before the steps' topologies are updated."""
        oldest, generations = steps[0], {step.generation for step in steps}
        for aggregators in self._group_aggregators().values():
            self._assign_aggregators(aggregators, steps)
        for worker in self._manager.ready:
            if worker.generation not in generations and not worker.registration.is_aggregator:
                worker.generation = oldest.generation
        for later in steps[1:]:
            self._replace_throttled_aggregators(later)
            self._preempt_workers(oldest, later)

    def offer_workers(self, step: PoolStep, steps: Sequence[PoolStep]) -> None:
        """Set the workers on which `step` may start attempts."""
        others = [other for other in steps if other is not step]
        step.context.bound_workers = {w for other in others for w in other.list_bound_workers()}
        step.context.memory_domains = (
            None if step is steps[0] else step.topology.list_supplied_domains()
        )

    def follow_attempts(self, step: PoolStep, steps: Sequence[PoolStep]) -> bool:
        """Move each worker that has got an attempt of `step` there. Return whether any has."""
        entering = {w for w in step.scheduler.running if w.generation != step.generation}
        for other in steps if entering else ():
            if other is not step:
                other.scheduler.release_workers(entering)
        for worker in entering:
            worker.generation = step.generation
        self._context.counters["step_switch"] += len(entering)
        return bool(entering)

    def _group_aggregators(self) -> dict[tuple[CpuSet, Stripe | None], list[Worker]]:
        groups: defaultdict[tuple[CpuSet, Stripe | None], list[Worker]] = defaultdict(list)
        for worker in self._manager.ready:
            if worker.registration.is_aggregator:
                groups[worker.cpu_set, worker.registration.cached_stripe].append(worker)
        return groups

    def _assign_aggregators(self, aggregators: list[Worker], steps: Sequence[PoolStep]) -> None:
        """Each stays in its step until that closes. One that no step needs keeps its state."""
        generations, can_serve = [step.generation for step in steps], self._estimator.can_serve
        free = [worker for worker in aggregators if worker.generation not in generations]
        free.sort(key=lambda worker: (can_serve(worker), worker.generation))
        for generation in generations:
            if free and all(worker.generation != generation for worker in aggregators):
                free.pop().generation = generation

    def _replace_throttled_aggregators(self, later: PoolStep) -> None:
        """No worker takes their role in `later`, so their hosts would be idle."""
        estimator, servers = self._estimator, later.list_servers()
        for worker in [w for w in self._manager.ready if w.registration.is_aggregator]:
            is_unused = worker.generation == later.generation and worker not in servers
            is_slow = is_unused and estimator.is_throttled(worker) and estimator.is_slow(worker)
            if is_slow and worker.memory_domain not in later.context.replaced_domains:
                later.context.replaced_domains.add(worker.memory_domain)
                self._manager.replace_worker(worker)

    def _preempt_workers(self, oldest: PoolStep, later: PoolStep) -> None:
        """Take workers from `later` for the retries that `oldest` has no spare for.

        Its other tasks get the next workers that finish, unless none of its own is computing.
        """
        scheduler, is_silent = oldest.scheduler, self._estimator.is_silent
        is_running = any(attempt.task.is_awaited for attempt in scheduler.running.values())
        task_count = sum(bool(t.lost_workers or not is_running) for t in scheduler.list_queued())
        if not task_count:
            return
        self.offer_workers(oldest, (oldest, later))
        if scheduler.list_idle() or scheduler.list_releasable():
            return
        workers = [worker for worker in self._manager.list_computing() if not is_silent(worker)]
        task_count -= sum(  # These have been taken already, and are ending their attempts.
            worker.generation == oldest.generation
            and worker not in scheduler.running
            and (worker.report.generation != oldest.generation or not worker.report.sources)
            for worker in workers
        )
        servers, running = later.list_servers(), later.scheduler.running
        members = sorted(
            (worker for worker in workers if worker.generation == later.generation),
            key=lambda worker: (
                worker in servers,
                self._estimator.is_throttled(worker),
                running[worker].fraction if worker in running else 1.0,
            ),
        )[: max(0, task_count)]
        later.scheduler.release_workers(members)
        for worker in members:
            later.context.record_event("preemption", worker)
            worker.generation = oldest.generation
