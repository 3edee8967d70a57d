"""Checks attempts by repeating them on other hosts, and holds back the totals that are in doubt.

Every total lists each contributing attempt's checksum and norm. An attempt whose norm is an outlier
gets a binding audit: its totals wait for the result. Idle workers also audit a rotating sample,
which becomes binding at the first difference. A third, independent attempt then decides. A host
that such samples have failed to reach in time gets a binding audit.
"""

import logging
import math
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from statistics import median_low
from typing import NamedTuple

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.domains import are_independent
from burstmesh.pool.scheduling.scheduler import Scheduler
from burstmesh.pool.sources import Assignment, Attempt, Task
from burstmesh.pool.workers import WorkerManager
from burstmesh.training.partial import CheckedPartial
from burstmesh.transfer.messages import AuditResult
from burstmesh.transfer.sums import SummarizedPartial, decode_terms

logger = logging.getLogger(__name__)

OUTLIER_FACTOR = 16.0
"""Relative to the median attempt's loss, or to its gradient norm."""
_ROUNDING_FACTOR = 2.0
"""PyTorch's bits depend on the CPU, so its attempts agree if their norms are within this factor."""


class _Result(NamedTuple):
    worker: Worker
    checksum: int
    norm: float


@dataclass(eq=False)
class _Audit:
    attempt: Attempt
    is_binding: bool
    unverified: int
    originals: dict[int, _Result] = field(default_factory=dict)
    repetitions: defaultdict[int, list[_Result]] = field(default_factory=lambda: defaultdict(list))
    is_outlier: bool = False
    mismatching_workers: tuple[Worker, ...] = ()
    task: Task | None = None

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
        scheduler: Scheduler,
        deliver: Callable[[Assignment, int, CheckedPartial], None],
        restart: Callable[[Assignment], None],
    ) -> None:
        self._context = context
        self._manager = manager
        self._scheduler = scheduler
        self._deliver = deliver
        self._restart_assignment = restart
        self._audits: dict[int, _Audit] = {}
        self._held: dict[tuple[Assignment, int], tuple[CheckedPartial, list[_Audit]]] = {}
        self._square_sums: defaultdict[tuple[int, bool], float] = defaultdict(float)
        """By role id, for the gradient and for the loss."""
        self._references = self._previous_references = {False: 0.0, True: 0.0}
        self._credit_shards = 0.0
        self._audited_generations: Counter[str] = Counter()
        """By memory domain and by worker id."""
        self._period_starts: dict[str, int] = {}
        """For each host, the generation of its latest audit, or the one before its first task."""
        self._overdue_hosts: set[str] = set()
        """The hosts that have had their binding sample in this generation."""
        self._shard_count = 0

    def start_generation(self) -> None:
        self._overdue_hosts, self._shard_count = set(), 0
        self._audits, self._held, self._square_sums = {}, {}, defaultdict(float)
        if self._references[False]:
            self._previous_references = self._references
        self._references = {False: 0.0, True: 0.0}
        names = {name for w in self._manager.ready for name in (w.name, w.memory_domain)}
        self._audited_generations = Counter({n: self._audited_generations[n] for n in names})
        self._period_starts = {n: g for n, g in self._period_starts.items() if n in names}

    def add_demand(self, shard_count: int) -> None:
        self._shard_count += shard_count
        credit = self._credit_shards + self._context.config.audit_fraction * shard_count
        self._credit_shards = min(credit, shard_count)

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
        self._sample_attempts()
        for audit in self._audits.values():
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
        outliers = self._find_outliers(position, terms)
        for role_id in [t[0] for t in terms] if is_complete_check else outliers:
            attempt = self._scheduler.attempts[role_id]
            audit = self._audits.setdefault(role_id, self._create_audit(attempt))
            audit.is_binding = True
            audit.is_outlier |= role_id in outliers
            if audit.task:
                audit.task.is_optional = False
        audits = []
        for role_id, checksum, norm in terms:
            if known := self._audits.get(role_id):
                known.originals[position] = _Result(known.attempt.worker, checksum, norm)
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
                audit.repetitions[position].append(_Result(worker, checksum, norm))
                if self._compare_results(audit, position):
                    self._release_total(task.assignment, position)

    def handle_range_error(self, task: Task, worker: Worker) -> None:
        """Until the audited attempt has finished, its own gradient may be out of range too."""
        if any(a.task is task and a.attempt.state == "finished" for a in self._audits.values()):
            reason = "computed a gradient that is not finite in an audit"
            self._manager.exclude_host(worker, reason)

    def _create_audit(self, attempt: Attempt) -> _Audit:
        return _Audit(attempt, False, attempt.chunks & attempt.task.assignment.undelivered)

    def _sample_attempts(self) -> None:
        """Choose among the attempts that have just begun, the longest unchecked host first."""
        last_audits, scheduler = self._audited_generations, self._scheduler
        if not self._context.config.audit_fraction * self._shard_count:
            return
        candidates = [
            attempt
            for attempt in scheduler.running.values()
            if not attempt.task.is_audit and attempt.role_id not in self._audits
            if not attempt.produced and attempt.fraction < 0.1
        ]
        candidates.sort(
            key=lambda a: (last_audits[a.worker.memory_domain], last_audits[a.worker.name])
        )
        idle_count = len(scheduler.list_idle()) - len(scheduler.list_queued())
        if not candidates or idle_count < 1:
            return
        self._audit_overdue_hosts(candidates)
        for attempt in [a for a in candidates[:idle_count] if a.role_id not in self._audits]:
            if len(attempt.task.indices) > self._credit_shards:
                break
            self._credit_shards -= len(attempt.task.indices)
            self._audits[attempt.role_id] = self._create_audit(attempt)

    def _audit_overdue_hosts(self, candidates: list[Attempt]) -> None:
        """Optional samples end with their step, so on slow or dependent spares none concludes.

        A binding audit moves to a faster worker like any task, and the step waits for it.
        """
        generation, fraction = self._context.generation, self._context.config.audit_fraction
        host_count = len({worker.memory_domain for worker in self._manager.list_computing()})
        period = math.ceil(host_count / (fraction * self._shard_count))
        for attempt in candidates:
            host = attempt.worker.memory_domain
            period_start = self._period_starts.setdefault(host, generation - 1)
            if generation - period_start > period and host not in self._overdue_hosts:
                self._overdue_hosts.add(host)
                self._audits[attempt.role_id] = audit = self._create_audit(attempt)
                audit.is_binding = True

    def _find_outliers(self, position: int, terms: list[tuple[int, int, float]]) -> list[int]:
        """Compare each attempt's norm so far with the median one, in this step or the last."""
        is_loss, square_sums = self._context.chunks[position].chunk is None, self._square_sums
        for role_id, _, norm in terms:
            square_sums[role_id, is_loss] += norm * norm
        values = {role_id: square_sums[role_id, is_loss] for role_id, *_ in terms}
        median = median_low([value for value in values.values() if value] or [0.0])
        reference = max(median, self._references[is_loss], self._previous_references[is_loss])
        if len(values) == 1:
            reference = self._previous_references[is_loss] or math.inf
        outliers = [i for i, value in values.items() if value > OUTLIER_FACTOR**2 * reference]
        self._references[is_loss] = max(self._references[is_loss], median)
        return outliers

    def _compare_results(self, audit: _Audit, position: int) -> bool:
        """Return False if the assignment has been restarted."""
        original, results = audit.originals.get(position), audit.repetitions[position]
        if original is None or not results or not audit.unverified >> position & 1:
            return True
        reason = "computed a result that two other attempts contradict"
        workers = {
            original.worker,
            *audit.mismatching_workers,
            *(result.worker for result in results),
        }

        def is_confirmed(result: _Result, others: list[_Result]) -> bool:
            return any(
                self._are_results_equal(result, other)
                and are_independent(result.worker, other.worker, workers)
                for other in others
            )

        if is_confirmed(original, results):
            audit.unverified &= ~(1 << position)
            for result in (original, *results):
                if not self._are_results_equal(original, result):
                    self._manager.exclude_host(result.worker, reason)
                elif self._context.chunks[position].chunk and original.norm:
                    self._mark_audited(result.worker)  # A loss says nothing of the backward pass.
            return True
        audit.is_binding = True
        audit.mismatching_workers = tuple(
            dict.fromkeys([*audit.mismatching_workers, *(r.worker for r in results)])
        )
        assignment, latest = audit.attempt.task.assignment, results[-1]
        if is_confirmed(latest, results[:-1]):
            self._reject_attempt(audit, position, original.worker, reason)
        elif self._manager.list_independent((original.worker, *audit.mismatching_workers)):
            self._context.record_event("audit_mismatch", original.worker)
            if audit.task in assignment.audits:
                self._scheduler.remove_task(audit.task)
            return True
        else:
            faulty_worker = self._find_outlier_worker(audit, position, original, latest)
            self._reject_attempt(audit, position, faulty_worker, "computed an unconfirmed outlier")
        return False

    def _find_outlier_worker(
        self, audit: _Audit, position: int, original: _Result, repetition: _Result
    ) -> Worker | None:
        """The larger of two results may be right, unless it is also far above the median norm."""
        if audit.is_outlier and original.norm > _ROUNDING_FACTOR * repetition.norm:
            return original.worker
        is_loss = self._context.chunks[position].chunk is None
        median_norm = math.sqrt(self._previous_references[is_loss] or math.inf)
        is_outlier = repetition.norm > OUTLIER_FACTOR * max(median_norm, original.norm)
        return repetition.worker if is_outlier else None

    def _reject_attempt(
        self, audit: _Audit, position: int, faulty_worker: Worker | None, reason: str
    ) -> None:
        attempt, step = audit.attempt, self._context.step_id.step
        # An attempt that has resumed from a checkpoint may have inherited the error.
        if faulty_worker and not (faulty_worker is attempt.worker and attempt.checkpoint_sources):
            self._manager.exclude_host(faulty_worker, reason)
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

    def _mark_audited(self, worker: Worker) -> None:
        self._period_starts[worker.memory_domain] = self._context.generation
        for name in (worker.name, worker.memory_domain):
            self._audited_generations[name] = self._context.generation

    def _are_results_equal(self, first: _Result, second: _Result) -> bool:
        low, high = sorted((first.norm, second.norm))
        is_close = self._context.run.model.engine == "torch" and high <= _ROUNDING_FACTOR * low
        return is_close or first.checksum == second.checksum

    def _release_total(self, assignment: Assignment, position: int) -> None:
        if held := self._held.get((assignment, position)):
            total, audits = held
            if not any(audit.is_binding and audit.unverified >> position & 1 for audit in audits):
                del self._held[assignment, position]
                self._deliver(assignment, position, total)
