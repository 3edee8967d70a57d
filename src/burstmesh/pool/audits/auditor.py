"""Holds an assignment's totals until all are complete and none of their terms is in doubt.

Every total lists each contributing attempt's checksum and norm. An audit repeats the shards of a
task on another host. Idle workers audit a rotating sample. An audit is binding, so that the totals
wait for it, if a norm is an outlier, a host is suspect or overdue, or the results have differed.
A third, independent attempt decides a mismatch. A verdict against a host discards every assignment
that it has worked on. An accusation after the delivery makes the mesh retract the step's sums.
"""

from collections.abc import Iterator

from burstmesh.pool.audits.audit import Audit
from burstmesh.pool.audits.background import BackgroundAuditor
from burstmesh.pool.audits.deliveries import DeliveryLog
from burstmesh.pool.audits.judge import AuditJudge
from burstmesh.pool.audits.mismatches import Result
from burstmesh.pool.audits.outliers import OUTLIER_FACTOR, OutlierDetector
from burstmesh.pool.audits.sampling import AuditSampler
from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.domains import Level, get_unit
from burstmesh.pool.scheduling.scheduler import Scheduler
from burstmesh.pool.sources import Assignment, Attempt, Task
from burstmesh.pool.workers import WorkerManager
from burstmesh.training.shards import iterate_bits
from burstmesh.transfer.messages import AuditResult
from burstmesh.transfer.sums import SummarizedPartial, decode_terms


class Auditor:
    def __init__(
        self,
        context: PoolContext,
        manager: WorkerManager,
        scheduler: Scheduler,
        sampler: AuditSampler,
        background: BackgroundAuditor,
    ) -> None:
        self._context = context
        self._manager = manager
        self._scheduler = scheduler
        self._audits: dict[tuple[Assignment, range], Audit] = {}
        self.deliveries = DeliveryLog(manager)
        self._outliers = OutlierDetector(context)
        self.sampler = sampler
        self._background = background
        self._judge = AuditJudge(context, manager, self.sampler, self._outliers)

    def start_generation(self) -> None:
        self.deliveries.start_step(self._context.step_id.step)
        self._judge.start_generation()
        self._outliers.start_generation()
        self.sampler.start_generation()

    def remove_assignment(self, assignment: Assignment) -> None:
        audits = list(self._iterate_audits(assignment))
        if not assignment.undelivered and any(audit.is_outlier for audit in audits):
            self._outliers.add_references({audit.indices: audit.originals for audit in audits})
        for audit in audits:
            del self._audits[assignment, audit.indices]
            if not assignment.undelivered:
                self._background.handle_delivery(audit)
            is_confirmed = not audit.get_unconfirmed(Level.FAILURE_DOMAIN)
            if not (assignment.undelivered or is_confirmed):
                self.deliveries.add_workers(self._context.step_id.step, audit.list_workers())

    def handle_total(self, assignment: Assignment, position: int, total: SummarizedPartial) -> None:
        assignment.totals[position] = total.get_checked()
        assignment.incomplete &= ~(1 << position)
        for role_id, checksum, norm in decode_terms(total.terms).tolist():
            if (attempt := self._scheduler.attempts.get(role_id)) is None:
                assignment.is_rejected = True  # No host could be held responsible for the term.
                continue
            audit = self._get_audit(attempt)
            audit.attempts[attempt] |= 1 << position
            audit.original_positions |= 1 << position
            audit.originals[position] = Result(attempt.lineage, checksum, norm)
            self._judge.compare_results(audit, position)
        if not assignment.incomplete:
            audits = list(self._iterate_audits(assignment))
            shards = self._outliers.find_outliers({a.indices: a.originals for a in audits})
            for audit in [audit for audit in audits if not shards.isdisjoint(audit.indices)]:
                audit.is_outlier = True
                audit.reason = f"its norm is over {OUTLIER_FACTOR:g} times the median"

    def handle_result(self, worker: Worker, message: AuditResult) -> None:
        for role_id, checksum, norm in decode_terms(message.term).tolist():
            attempt, position = self._scheduler.attempts.get(role_id), message.position
            if attempt is None or attempt.worker is not worker:
                continue
            task = attempt.task
            audit = self._audits.get((task.assignment, task.indices))
            if audit and audit.running_task is task and task.missing >> position & 1:
                task.acknowledge_chunk(position)
                self._context.counters["audit_result"] += 1
                self._manager.check_failures.handle_progress(worker)
                audit.repeated_positions |= 1 << position
                audit.repetitions[position].append(Result(attempt.lineage, checksum, norm))
                self._judge.compare_results(audit, position)

    def handle_range_error(self, attempt: Attempt) -> None:
        """`attempt` is a repetition. The original's gradient may yet be out of range too."""
        task = attempt.task
        self._audits[task.assignment, task.indices].failed_attempt = attempt
        if task in task.assignment.audits:
            self._scheduler.remove_task(task)

    def handle_verdict(self, faulty_worker: Worker) -> None:
        """Reject all work that the machine of `faulty_worker` may have affected."""

        def is_faulty(worker: Worker) -> bool:
            is_same_machine = worker.machine_id == faulty_worker.machine_id
            return is_same_machine or self._manager.is_excluded(worker)

        self._judge.mismatches.clear_results()
        for assignment in self._scheduler.assignments:
            assignment.is_rejected |= any(is_faulty(a.worker) for a in assignment.attempts)

    def update_doubts(self) -> None:
        """Decide which audits are binding, and give the verdicts that need all results."""
        attempts = [a for assignment in self._scheduler.assignments for a in assignment.attempts]
        for attempt in attempts:
            if not attempt.task.is_audit:
                self._get_audit(attempt)
        ledger, is_complete_check = self._manager.ledger, self._context.config.audit_fraction == 1
        is_retracted = self._context.step_id.step in self.deliveries.retracted_steps
        positions: dict[Attempt, int] = {}
        for audit in sorted(self._audits.values(), key=lambda audit: not audit.is_overdue):
            audit.is_overdue, is_training = False, self._judge.is_training(audit)
            audit.deferred_worker = audit.background_wait = None
            for attempt in audit.attempts:
                mask = audit.get_positions(attempt)
                if mask and is_training:
                    positions[attempt] = mask
                if mask and not audit.reason and any(map(ledger.is_suspect, attempt.lineage)):
                    audit.reason = "its host is suspect"
            if is_complete_check and not audit.reason:
                audit.reason = "audit_fraction is 1"
            if is_retracted and not audit.reason:
                audit.reason = "the step's earlier sums have been retracted"
            self._judge.conclude_audit(audit)
        for attempt in self.sampler.choose_overdue(positions):
            audit = self._get_audit(attempt)
            audit.is_overdue |= not self._background.defer_audit(audit, attempt)

    def is_deliverable(self, assignment: Assignment) -> bool:
        """Call `update_doubts` in the same event."""
        if assignment.incomplete or assignment.is_rejected or not self._manager.ledger.is_saved:
            return False
        return not any(map(self._is_pending, self._iterate_audits(assignment)))

    def start_audits(self) -> bool:
        """Return whether a task has been added, or a worker has been released for one."""
        self.update_doubts()
        for attempt in self.sampler.choose_samples(self._is_audited):
            self._get_audit(attempt).is_sampled = True
        has_added = False
        for audit in self._audits.values():
            if audit.is_binding or audit.is_sampled or audit.running_task:
                has_added |= self._update_task(audit)
        samples = {audit.task for audit in self._audits.values() if not audit.reason}
        checks = (task for task in self._scheduler.iterate_tasks() if task not in samples)
        return self._background.preempt_run(checks) or has_added

    def find_pending_audit(self) -> Audit | None:
        """Return an audit for which a complete assignment waits."""
        audits = (audit for audit in self._audits.values() if not audit.assignment.incomplete)
        return next(filter(self._is_pending, audits), None)

    def _get_audit(self, attempt: Attempt) -> Audit:
        key = (attempt.task.assignment, attempt.task.indices)
        audit = self._audits.get(key) or self._audits.setdefault(key, Audit(*key))
        audit.attempts.setdefault(attempt, 0)
        return audit

    def _iterate_audits(self, assignment: Assignment) -> Iterator[Audit]:
        return (audit for audit in self._audits.values() if audit.assignment is assignment)

    def _is_audited(self, attempt: Attempt) -> bool:
        audit = self._get_audit(attempt)
        return audit.is_binding or audit.running_task is not None

    def _is_pending(self, audit: Audit) -> bool:
        if audit.background_wait:
            return True
        return audit.is_binding and bool(audit.get_unconfirmed(self._judge.get_level(audit)))

    def _update_task(self, audit: Audit) -> bool:
        """Return whether a task has been added. An optional one is not repeated."""
        level, task = self._judge.get_level(audit), audit.running_task
        has_independent = self._manager.presence.has_independent
        disputing = audit.list_disputing()
        if task:
            task.is_optional, task.independence_level = not audit.is_binding, level
        if disputing and not has_independent(disputing, level):
            # A running repetition finishes, since its norm may decide.
            if task and not task.role:
                self._scheduler.remove_task(task)
            return False
        if task and not set(disputing).issubset(task.avoided_workers):
            self._scheduler.remove_task(task)
        elif task:
            if not (task.role or has_independent(task.avoided_workers, level)):
                task.avoided_workers = self._choose_avoided(audit, level) or task.avoided_workers
            return False
        is_due, audit.is_sampled = audit.is_binding or audit.is_sampled, False
        if not (is_due and (missing := audit.get_unrepeated(level))) or audit.failed_attempt:
            return False
        audit.task = Task(
            input_id=(input_id := self._context.create_id()),
            lineage_id=input_id,
            missing=missing,
            needed=missing,
            assignment=audit.assignment,
            indices=audit.indices,
            avoided_workers=self._choose_avoided(audit, level),
            independence_level=level,
            is_audit=True,
            is_optional=not audit.is_binding,
        )
        audit.assignment.audits.append(audit.task)
        return True

    def _choose_avoided(self, audit: Audit, level: Level) -> tuple[Worker, ...]:
        """Return the workers whose units have affected all results of some unconfirmed chunk.

        After many retries those may be all units. The repetitions then avoid one after another.
        """
        workers = dict.fromkeys(audit.list_disputing())
        for position in iterate_bits(audit.get_unrepeated(level) & audit.original_positions):
            lineages = (result.lineage for result in audit.repetitions[position])
            units = [{get_unit(worker, level) for worker in lineage} for lineage in lineages]
            original = audit.originals[position].lineage
            common = [w for w in original if all(get_unit(w, level) in unit for unit in units)]
            workers |= dict.fromkeys(common or original)
        for attempt in reversed(audit.attempts):
            if audit.get_positions(attempt) & audit.assignment.incomplete:
                workers |= dict.fromkeys(attempt.lineage)
        if audit.disputes:
            return tuple(audit.list_disputing())
        is_possible = self._manager.presence.has_independent(workers, level)
        return tuple(workers)[: None if is_possible else 1]
