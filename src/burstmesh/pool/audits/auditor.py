"""Checks attempts by repeating them on other hosts, and holds back the totals that are in doubt.

Every total lists each contributing attempt's checksum and norm. An attempt whose norm is an outlier
gets a binding audit: its totals wait for the result. Idle workers also audit a rotating sample,
which becomes binding at the first difference. A third, independent attempt then decides. A host
that such samples have failed to reach in time gets a binding audit, and so does every attempt of
the hosts in an undecided mismatch.
"""

import logging
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from burstmesh.pool.audits.mismatches import MismatchLog, Result
from burstmesh.pool.audits.outliers import OUTLIER_FACTOR, OutlierDetector
from burstmesh.pool.audits.sampling import AuditSampler
from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.domains import are_independent
from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.scheduling.scheduler import Scheduler
from burstmesh.pool.sources import Assignment, Attempt, Task
from burstmesh.pool.workers import WorkerManager
from burstmesh.training.partial import CheckedPartial
from burstmesh.transfer.messages import AuditResult
from burstmesh.transfer.sums import SummarizedPartial, decode_terms

logger = logging.getLogger(__name__)

_ROUNDING_FACTOR = 2.0
"""PyTorch's bits depend on the CPU, so its attempts agree if their norms are within this factor."""
_CONTRADICTED = "computed a result that two other attempts contradict"


@dataclass(eq=False)
class _Audit:
    attempt: Attempt
    unverified: int
    is_overdue: bool = False
    """The audit is binding only because the turn of its host has passed."""
    is_required: bool = False
    originals: dict[int, Result] = field(default_factory=dict)
    repetitions: defaultdict[int, list[Result]] = field(default_factory=lambda: defaultdict(list))
    is_outlier: bool = False
    mismatching_workers: tuple[Worker, ...] = ()
    task: Task | None = None

    @property
    def is_binding(self) -> bool:
        return self.is_overdue or self.is_required

    def require_verdict(self) -> None:
        self.is_required = True
        if self.task:
            self.task.is_optional = False

    def get_unrepeated(self) -> int:
        """Return the unverified positions, except those whose repetition awaits the original."""
        waiting = (
            p for p, results in self.repetitions.items() if results and p not in self.originals
        )
        return self.unverified & ~sum(1 << position for position in waiting)


class Auditor:
    """Passes totals to `deliver`, or calls `restart` if an assignment's totals may be wrong."""

    def __init__(
        self,
        context: PoolContext,
        manager: WorkerManager,
        estimator: Estimator,
        scheduler: Scheduler,
        deliver: Callable[[Assignment, int, CheckedPartial], None],
        restart: Callable[[Assignment], None],
    ) -> None:
        self._context = context
        self._manager = manager
        self._estimator = estimator
        self._scheduler = scheduler
        self._deliver = deliver
        self._restart_assignment = restart
        self._audits: dict[int, _Audit] = {}
        self._held: dict[tuple[Assignment, int], tuple[CheckedPartial, list[_Audit]]] = {}
        self._mismatches = MismatchLog(context)
        self._outliers = OutlierDetector(context)
        self.sampler = AuditSampler(context, manager, scheduler)

    def start_generation(self) -> None:
        self._audits, self._held = {}, {}
        for policy in (self._mismatches, self._outliers, self.sampler):
            policy.start_generation()

    def count_held(self) -> int:
        return len(self._held)

    def start_audits(self) -> bool:
        """Return whether a task has been added."""
        assignments, has_added = self._scheduler.assignments, False
        self._held = {key: held for key, held in self._held.items() if key[0] in assignments}
        self._audits = {
            i: audit
            for i, audit in self._audits.items()
            if audit.attempt.task.assignment in assignments
        }
        for attempt, is_overdue in self.sampler.choose_attempts(self._audits).items():
            self._audits[attempt.role_id] = self._create_audit(attempt, is_overdue)
        for audit in self._audits.values():
            if audit.is_overdue and not audit.is_required:
                self._waive_if_delayed(audit)
            assignment = audit.attempt.task.assignment
            is_running = audit.task in assignment.audits
            is_due = (audit.task is None or audit.is_binding) and not is_running
            if is_due and (missing := audit.get_unrepeated()):
                audit.task = Task(
                    input_id=self._context.create_id(),
                    missing=missing,
                    needed=missing,
                    assignment=assignment,
                    indices=audit.attempt.task.indices,
                    avoided_workers=(audit.attempt.worker, *audit.mismatching_workers),
                    is_audit=True,
                    is_optional=not audit.is_binding,
                )
                assignment.audits.append(audit.task)
                has_added = True
        return has_added

    def handle_total(self, assignment: Assignment, position: int, total: SummarizedPartial) -> None:
        terms = [t for t in decode_terms(total.terms).tolist() if t[0] in self._scheduler.attempts]
        is_complete_check = self._context.config.audit_fraction == 1
        outliers = self._outliers.find_outliers(position, terms)
        for role_id, *_ in terms:
            attempt, is_outlier = self._scheduler.attempts[role_id], role_id in outliers
            if is_complete_check or is_outlier or self._mismatches.is_suspect(attempt.worker):
                audit = self._audits.setdefault(role_id, self._create_audit(attempt))
                audit.require_verdict()
                audit.is_outlier |= is_outlier
        audits = []
        for role_id, checksum, norm in terms:
            if known := self._audits.get(role_id):
                known.originals[position] = Result(known.attempt.worker, checksum, norm)
                audits.append(known)
        self._held[assignment, position] = (total.get_checked(), audits)
        if all(self._compare_results(audit, position) for audit in audits):
            self._release_total(assignment, position)

    def handle_result(self, worker: Worker, message: AuditResult) -> None:
        for role_id, checksum, norm in decode_terms(message.term).tolist():
            attempt, position = self._scheduler.attempts.get(role_id), message.position
            task = attempt.task if attempt and attempt.worker is worker else None
            audit = next((a for a in self._audits.values() if task and a.task is task), None)
            if task and audit and task in task.assignment.audits and task.missing >> position & 1:
                task.acknowledge_chunk(position)
                audit.repetitions[position].append(Result(worker, checksum, norm))
                if self._compare_results(audit, position):
                    self._release_total(task.assignment, position)

    def handle_range_error(self, task: Task, worker: Worker) -> None:
        """Until the audited attempt has finished, its own gradient may be out of range too."""
        if any(a.task is task and a.attempt.state == "finished" for a in self._audits.values()):
            reason = "computed a gradient that is not finite in an audit"
            self._manager.exclude_host(worker, reason)

    def _create_audit(self, attempt: Attempt, is_overdue: bool = False) -> _Audit:
        return _Audit(attempt, attempt.chunks & attempt.task.assignment.undelivered, is_overdue)

    def _waive_if_delayed(self, audit: _Audit) -> None:
        """No step waits for a mere sample if every worker that may run it has a slow link."""
        workers = self._manager.list_independent([audit.attempt.worker])
        if workers and all(map(self._estimator.get_link_delay_s, workers)):
            audit.is_overdue = False
            if audit.task:
                audit.task.is_optional = True
            for assignment, position in list(self._held):
                self._release_total(assignment, position)

    def _compare_results(self, audit: _Audit, position: int) -> bool:
        """Return False if the assignment has been restarted."""
        original, results = audit.originals.get(position), audit.repetitions[position]
        if original is None or not results or not audit.unverified >> position & 1:
            return True
        workers = {original.worker, *audit.mismatching_workers, *(r.worker for r in results)}

        def is_confirmed(result: Result, others: list[Result]) -> bool:
            return any(
                self._are_results_equal(result, other)
                and are_independent(result.worker, other.worker, workers)
                for other in others
            )

        if is_confirmed(original, results):
            self._accept_result(audit, position, original)
            return True
        audit.require_verdict()
        audit.mismatching_workers = tuple(
            dict.fromkeys([*audit.mismatching_workers, *(r.worker for r in results)])
        )
        attempt, latest = audit.attempt, results[-1]
        self._mismatches.add_suspects([original, *results])
        if is_confirmed(latest, results[:-1]):
            self._reject_attempt(audit, position, original.worker, _CONTRADICTED)
            return False
        own_results = results if attempt.checkpoint_sources else [original, *results]
        self._mismatches.add_results(attempt.task, position, own_results)
        if self._manager.list_independent((original.worker, *audit.mismatching_workers)):
            self._context.record_event("audit_mismatch", original.worker)
            if audit.task in attempt.task.assignment.audits:
                self._scheduler.remove_task(audit.task)
            return True
        faulty_worker = self._find_outlier_worker(audit, position, original, latest)
        self._reject_attempt(audit, position, faulty_worker, "computed an unconfirmed outlier")
        return False

    def _accept_result(self, audit: _Audit, position: int, original: Result) -> None:
        """The confirmed `original` also decides the mismatches of discarded attempts."""
        audit.unverified &= ~(1 << position)
        results = [original, *audit.repetitions[position]]
        matching = [result for result in results if self._are_results_equal(original, result)]
        earlier = self._mismatches.pop_results(audit.attempt.task, position)
        workers = {result.worker for result in (*matching, *earlier)}
        # A host cannot outvote the party of an earlier mismatch by repeating itself.
        is_decisive = any(are_independent(original.worker, r.worker, workers) for r in matching[1:])
        for result in dict.fromkeys(results + earlier * is_decisive):
            if not self._are_results_equal(original, result):
                self._manager.exclude_host(result.worker, _CONTRADICTED)
        if not audit.unverified:
            self._mismatches.clear_suspects(matching)
        # A loss says nothing of the backward pass.
        for result in matching if self._context.chunks[position].chunk and original.norm else ():
            self.sampler.mark_audited(result.worker)

    def _find_outlier_worker(
        self, audit: _Audit, position: int, original: Result, repetition: Result
    ) -> Worker | None:
        """The larger of two results may be right, unless it is also far above the median norm."""
        if audit.is_outlier and original.norm > _ROUNDING_FACTOR * repetition.norm:
            return original.worker
        median_norm = self._outliers.get_previous_median_norm(position)
        is_outlier = repetition.norm > OUTLIER_FACTOR * max(median_norm, original.norm)
        return repetition.worker if is_outlier else None

    def _reject_attempt(
        self, audit: _Audit, position: int, faulty_worker: Worker | None, reason: str
    ) -> None:
        attempt, step = audit.attempt, self._context.step_id.step
        # An attempt that has resumed from a checkpoint may have inherited the error.
        if faulty_worker and not (faulty_worker is attempt.worker and attempt.checkpoint_sources):
            self._manager.exclude_host(faulty_worker, reason)
            self._mismatches.clear_suspects(audit.repetitions[position])
        else:
            names = ", ".join(
                f"{w.name} on {w.host.name}" for w in (attempt.worker, *audit.mismatching_workers)
            )
            logger.error("step %d: the results of workers %s differ; computing again", step, names)
        if not attempt.task.assignment.undelivered >> position & 1:
            self._context.record_event("late_audit", attempt.worker)
            logger.error(
                "step %d may include a wrong result of worker %s", step, attempt.worker.name
            )
        self._restart_assignment(attempt.task.assignment)

    def _are_results_equal(self, first: Result, second: Result) -> bool:
        low, high = sorted((first.norm, second.norm))
        is_close = self._context.run.model.engine == "torch" and high <= _ROUNDING_FACTOR * low
        return is_close or first.checksum == second.checksum

    def _release_total(self, assignment: Assignment, position: int) -> None:
        if held := self._held.get((assignment, position)):
            total, audits = held
            if not any(audit.is_binding and audit.unverified >> position & 1 for audit in audits):
                del self._held[assignment, position]
                self._deliver(assignment, position, total)
