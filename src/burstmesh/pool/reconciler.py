"""Runs a pool's policies in order, after events and at every report interval.

Each policy owns its state. Only `Reducer` adds anything, so no decision can count a shard twice.
The workers are offered to the older step first, so the tasks of both form one queue.
"""

import math

from burstmesh.pool.context import Worker
from burstmesh.pool.desired_state import StateSender, StepRoles
from burstmesh.pool.flows import Backlog, FlowMonitor, Transfer
from burstmesh.pool.links import LinkMonitor
from burstmesh.pool.membership import Membership
from burstmesh.pool.probes import Probes
from burstmesh.pool.scheduling.cores import assign_threads
from burstmesh.pool.services import PoolServices
from burstmesh.pool.step import PoolStep
from burstmesh.pool.step_list import StepList
from burstmesh.pool.topology import Topology
from burstmesh.transfer import messages
from burstmesh.transfer.deferred import DeferredCall
from burstmesh.transfer.reducer import RequestMode

_BATCH_DELAY_S = 2e-4
"""For each worker: the shortest time for which events are collected."""
_BATCH_DELAY_FACTOR = 4
"""Relative to the last reconciliation's duration. The weights and sums need the same thread."""
_WARM_UP_GENERATIONS = 16
"""A started peer expects shards within this many steps, so its workers stay ready for them."""


class Reconciler:
    def __init__(
        self,
        pool: PoolServices,
        steps: StepList,
        probes: Probes,
        topology: Topology,
    ) -> None:
        context, estimator = self._context, self._estimator = pool.context, pool.estimator
        self.preload_generation = _WARM_UP_GENERATIONS
        """The last one whose weights the workers fetch even without an assignment."""
        self.membership = Membership(context, pool.manager, estimator)
        self.flows = FlowMonitor(context, estimator)
        self.probes = probes
        self._steps = steps
        self._manager, self._usage = pool.manager, pool.usage
        self._invalidate_capacity = pool.on_assignment_change
        self._listener = pool.listener
        self._reachability = topology.reachability
        self._links = LinkMonitor(context, estimator, topology, probes, self.flows)
        self._sender = StateSender(context, estimator, probes, pool.canary)
        self._reconciliation = DeferredCall(context.runtime, self._reconcile)
        self._reconciliation_s = 0.0

    def close(self) -> None:
        self._reconciliation.close()

    def schedule_now(self) -> None:
        self._reconciliation.schedule()

    def schedule_soon(self) -> None:
        delay_s = min(
            _BATCH_DELAY_FACTOR * self._reconciliation_s, self._estimator.report_interval_s
        )
        self._reconciliation.schedule(max(delay_s, _BATCH_DELAY_S * len(self._manager.ready)))

    def handle_report(self, worker: Worker, report: messages.Report) -> None:
        if report.sequence <= worker.report.sequence:
            return
        is_current = report.generation == worker.generation in self._context.open_generations
        if report.has_lost_claim and is_current:
            self._context.record_event("claim_lost", worker)
            self._manager.handle_loss(worker)
            return
        was_idle = worker in self._manager.ready and worker.report.is_available
        running, step = self._estimator.running, self._steps.latest
        step = next((s for s in self._steps if s.generation == report.generation), step)
        was_running = worker in running
        has_sent_sums = (
            not was_running and report.attempts and report.sources != worker.report.sources
        )
        attempts = [a for r in report.attempts if (a := step.scheduler.attempts.get(r.role_id))]
        self._usage.handle_report(worker, report, attempts)
        self._context.counters["canary"] += max(0, report.canary_count - worker.report.canary_count)
        self._manager.handle_report(worker, report)
        self._estimator.handle_report(worker, self._sender.is_answer_due(worker))
        step.scheduler.handle_report(worker)
        is_freed = has_sent_sums or (report.is_available and not was_idle)
        if (
            report.sequence == 1
            or (worker in step.topology.servers and not self._estimator.can_serve(worker))
            or (was_running and worker not in running)
            or (is_freed and any(other.has_queued_tasks for other in self._steps))
            or any(a.produced and not (a.task.parents or a.task.is_direct) for a in attempts)
            or (not step.is_blocked and any(r.state == "blocked" for r in report.attempts))
        ):
            self.schedule_soon()

    def _reconcile(self) -> None:
        """Bring the plan up to date with the reports, and the workers with the plan.

        Each phase reads what the earlier ones have written. The flows are measured in the last
        one, so their verdicts count from the next call on.
        """
        self._invalidate_capacity()
        if not self._context.generation:
            return
        started_at = self._context.runtime.get_time()
        self._remove_ended_work()
        self._assess_workers()
        self._conclude_assignments()
        context, steps, workers = self._context, self._steps.list_active(), self._manager.ready
        self._place_attempts(steps)
        self._place_transfers(steps)
        roles: dict[Worker, StepRoles] = {}
        for step in steps:
            roles |= step.build_roles(step.generation <= self.preload_generation)
        self._sender.send_states(workers, roles)
        self._reconciliation_s = context.runtime.get_time() - started_at
        has_work = any(step.has_work for step in steps)
        if has_work or any(worker.report.promises_heartbeat for worker in workers):
            context.timer_interval_s = self._estimator.report_interval_s
            self._reconciliation.schedule(context.timer_interval_s)
        else:
            context.timer_interval_s = math.inf

    def _remove_ended_work(self) -> None:
        running, is_stuck = self._estimator.running, self._estimator.is_stuck
        for worker in [w for w in self._manager.ready if is_stuck(w, running.get(w))]:
            self._context.record_event("stuck_worker", worker)
            self._manager.remove_worker(worker)
        for step in self._steps:
            step.remove_ended_work()

    def _assess_workers(self) -> None:
        """Speeds set the probes' timeouts, probes the link delays, and those decide who serves."""
        workers = self._manager.ready
        # Other labs repeat samples only with the native engine.
        is_native = self._context.model.engine == "native"
        self._manager.update_audit_worker(is_native and self._listener.has_other_lab())
        self._estimator.update_estimates(workers)
        self.probes.collect_results(workers)
        self._links.update_workers(workers)
        if self._context.config.topology != "direct":
            self._reachability.update_workers(workers)

    def _conclude_assignments(self) -> None:
        """A mismatch in one step can reject work of the other, so audits precede any delivery."""
        for step in list(self._steps):
            step.conclude_audits()
        for step in self._steps:
            step.restart_rejected_assignments()
        for step in list(self._steps):
            step.deliver_totals()

    def _place_attempts(self, steps: list[PoolStep]) -> None:
        """A task needs the chunks that no server holds."""
        self.membership.assign_workers(steps)
        self._update_members(steps)
        for step in steps:
            step.groups.update_needs()
        for step in steps:
            self.membership.offer_workers(step, steps)
            step.place_attempts()
            if self.membership.follow_attempts(step, steps):
                self._update_members(steps)
        assign_threads(self._estimator, [step.scheduler for step in steps])

    def _place_transfers(self, steps: list[PoolStep]) -> None:
        """Steps that shared the peer's link would end together, and then leave it idle together."""
        backlogs: dict[Transfer, Backlog] = {}
        mode = RequestMode.UNLIMITED
        for step in steps:
            backlogs |= step.place_transfers(mode)
            mode = RequestMode.PAUSED if step.has_remote_backlog() else RequestMode.WINDOWED
        self.flows.update_transfers(backlogs)

    def _update_members(self, steps: list[PoolStep]) -> None:
        for step in steps:
            step.update_members(set(self.flows.stalls_s))
