"""Duplicates tasks on other hosts, and compares the checksums of their terms.

Nothing waits for a sample, or for the duplicates of a quarantined host. An assignment delivers
nothing while it has a *required* audit: at `audit_fraction = 1`, for an unverified host
(`pool.quarantine`), or for a gradient that is not finite.
"""

import logging
from collections.abc import Callable, Collection
from dataclasses import dataclass
from typing import Literal, TypeAlias

from burstmesh.data.shard_rows import has_targets
from burstmesh.pool.audits.deliveries import list_lineage
from burstmesh.pool.audits.repetitions import (
    Distance,
    Repetition,
    RepetitionJob,
    RepetitionRunner,
)
from burstmesh.pool.audits.terms import AssignmentTerms
from burstmesh.pool.context import Worker
from burstmesh.pool.scheduling.scheduler import Scheduler
from burstmesh.pool.services import PoolServices
from burstmesh.pool.sources import Assignment, Attempt
from burstmesh.training.norm_summary import RepetitionResult
from burstmesh.training.shards import ShardSet, iterate_bits
from burstmesh.transfer.sums import SummarizedPartial, decode_terms

logger = logging.getLogger(__name__)

AuditCause: TypeAlias = Literal["sample", "requirement", "quarantine", "range_error"]
_REMOTE_TIMEOUT_TASK_COUNT = 4
"""Another lab needs a free worker first, and its cores may be slower."""


@dataclass(eq=False, kw_only=True)
class Audit(RepetitionJob):
    cause: AuditCause
    terms: AssignmentTerms
    failure: str = ""
    """With the cause "range_error", the producer's description of it."""
    remote_deadline: float | None = None
    """Set once another lab has been asked for the current repetition."""
    first_mismatch: Repetition | None = None
    """One that proves no fault, unless a second repetition equals it."""
    is_matched: bool = False

    @property
    def shards(self) -> ShardSet:
        return ShardSet.from_range(self.indices.start, self.indices.stop)


class Auditor:
    """Belongs to one step. Calls `on_divergence` if two workers find a gradient out of range."""

    def __init__(
        self,
        pool: PoolServices,
        scheduler: Scheduler,
        runner: RepetitionRunner,
        on_divergence: Callable[[Assignment, str], None],
    ) -> None:
        self.audits: dict[Audit, None] = {}
        self._pool, self._context, self._hosts = pool, pool.context, pool.hosts
        self._scheduler, self._step = scheduler, scheduler.step
        self._runner = runner
        self._on_divergence = on_divergence
        self._terms: dict[Assignment, AssignmentTerms] = {}
        self._seen_counts: dict[Assignment, int] = {}
        """The number of attempts whose workers have been added to the audits' producers."""

    def add_assignment(self, assignment: Assignment) -> None:
        self._terms[assignment], self._seen_counts[assignment] = AssignmentTerms(assignment), 0
        self._pool.rotation.add_shards(assignment.step, len(assignment.indices))

    def remove_assignment(self, assignment: Assignment) -> None:
        """The duplicates of a delivered assignment continue until the step closes."""
        self._update_producers()
        del self._terms[assignment], self._seen_counts[assignment]
        for audit in [audit for audit in self.audits if audit.assignment is assignment]:
            if audit.is_matched or not audit.terms.is_complete:
                self._remove_audit(audit)

    def close(self) -> None:
        for audit in list(self.audits):
            self._remove_audit(audit)

    def handle_total(self, assignment: Assignment, index: int, total: SummarizedPartial) -> None:
        terms = decode_terms(total.terms)
        summary = self._terms[assignment].add_total(index, terms, self._scheduler.attempts)
        if summary is None:  # No host could be held responsible for one of its terms.
            assignment.is_rejected = True
        else:
            assignment.totals[index] = total.get_checked(summary)
            assignment.incomplete &= ~(1 << index)

    def log_delivery(self, assignment: Assignment, gradient_indices: int) -> None:
        for index in iterate_bits(gradient_indices):
            attempts = self._terms[assignment].producers[index]
            self._pool.deliveries.add_result(assignment.step, index, attempts, is_repetition=False)

    def handle_range_error(self, attempt: Attempt, failure: str) -> None:
        attempt.task.has_failed = True
        self._add_audit(attempt, "range_error").failure = failure

    def handle_remote_result(self, shards: ShardSet, result: RepetitionResult) -> None:
        is_valid = len(result) in (0, len(self._context.chunks))
        for audit in [audit for audit in self.audits if is_valid and audit.shards == shards]:
            for repetition in [r for r in audit.repetitions if not (r.task or r.is_complete)]:
                repetition.is_complete, repetition.is_finite = True, bool(result)
                for index in iterate_bits(audit.assignment.gradient_indices if result else 0):
                    repetition.add_term(index, result[index])

    def remove_untrusted_work(self) -> None:
        is_trusted = self._pool.manager.is_trusted
        for assignment in self._terms:
            assignment.is_rejected |= not all(is_trusted(a.worker) for a in assignment.attempts)
        for audit in [audit for audit in self.audits if not all(map(is_trusted, audit.producers))]:
            self._remove_audit(audit)

    def list_unconfirmed(self, assignment: Assignment) -> list[Attempt]:
        """Return the attempts for whose audit the sums of `assignment` wait."""
        matched = self._get_audited_shards(assignment, needs_match=True)
        return [a for a in self._list_required(assignment) if not a.task.shards <= matched]

    def find_wait_reason(self, audit: Audit) -> str | None:
        """Return why the sums of its assignment wait for `audit`, if they do."""
        if audit.cause == "quarantine" or audit.is_matched or audit.assignment not in self._terms:
            return None
        if audit.failure:
            return "its gradient is not finite"
        if self._context.config.audit_fraction == 1:
            return "audit_fraction is 1"
        is_unverified = any(map(self._hosts.is_unverified, audit.producers))
        return "its host is unverified" if is_unverified else None

    def add_audits(self) -> None:
        """Call this after attempts have started."""
        self._update_producers()
        for assignment in self._terms:
            audited = self._get_audited_shards(assignment)
            for attempt in self._list_required(assignment):
                if not attempt.task.shards <= audited:
                    audited |= self._add_audit(attempt, "requirement").shards
        if self._pool.rotation.is_due:
            self._draw_samples()
        if self._pool.manager.ledger.records.quarantines:
            self._start_quarantine_duplicates()

    def start_repetitions(self, idle: list[Worker], is_awaited: bool) -> None:
        """Serve either the required audits or the others, on workers that it takes from `idle`."""
        for audit in list(self.audits):
            is_open = not (audit.is_matched or audit.cause == "quarantine")
            is_due = is_open and is_awaited == bool(self.find_wait_reason(audit))
            if is_due and not self._request_remote_repetition(audit):
                self._runner.start_next_attempt(audit, idle, is_awaited)

    def conclude_audits(self) -> None:
        self._update_producers()
        for audit in list(self.audits):
            if audit in self.audits and not audit.is_matched:
                self._runner.remove_untrusted_repetitions(audit)
                self._conclude_audit(audit)

    def _add_audit(self, attempt: Attempt, cause: AuditCause) -> Audit:
        assignment, indices = attempt.task.assignment, attempt.task.indices
        is_failure = cause == "range_error"
        producers = list_lineage([attempt] if is_failure else assignment.attempts, indices)
        audit = Audit(
            assignment=assignment,
            indices=indices,
            producers=dict.fromkeys(producers),
            created_at=self._context.get_time(),
            needs_equal_bits=not is_failure,
            cause=cause,
            terms=self._terms[assignment],
        )
        self.audits[audit] = None
        return audit

    def _remove_audit(self, audit: Audit) -> None:
        del self.audits[audit]
        if audit.cause == "sample" and not audit.is_matched:
            tasks = (repetition.task for repetition in audit.repetitions)
            workers = [*audit.producers, *(t.role.worker for t in tasks if t and t.role)]
            self._pool.rotation.cancel_sample(len(audit.indices), workers)
        self._runner.stop_repetitions(audit, audit.repetitions)

    def _update_producers(self) -> None:
        for assignment, seen_count in self._seen_counts.items():
            self._seen_counts[assignment] = len(assignment.attempts)
            new_attempts = assignment.attempts[seen_count:]
            for audit in self.audits if new_attempts else ():
                if audit.assignment is assignment and not audit.failure:
                    audit.producers |= dict.fromkeys(list_lineage(new_attempts, audit.indices))

    def _list_required(self, assignment: Assignment) -> list[Attempt]:
        if self._context.config.audit_fraction == 1:
            return assignment.attempts
        workers = set(filter(self._hosts.is_unverified, {a.worker for a in assignment.attempts}))
        return [a for a in assignment.attempts if a.worker in workers or a.task.has_failed]

    def _get_audited_shards(self, assignment: Assignment, needs_match: bool = False) -> ShardSet:
        shards = ShardSet()
        for audit in self.audits:
            is_counted = audit.cause != "quarantine" and (audit.is_matched or not needs_match)
            if is_counted and audit.assignment is assignment:
                shards |= audit.shards
        return shards

    def _list_testable_attempts(self) -> list[Attempt]:
        """A held-out task has no backward pass, and one without targets has only zeros."""
        settings = self._context.run.get_settings(self._step.step_id.step)
        return [
            attempt
            for attempt in self._scheduler.running.values()
            if not (task := attempt.task).is_audit
            and task.indices.start < settings.batch.sequences
            and has_targets(task.assignment.get_tokens(task.indices), settings.model.context_length)
        ]

    def _draw_samples(self) -> None:
        """Wait for a task of the next host, as long as further tasks will start."""
        rotation, workers = self._pool.rotation, self._pool.manager.list_computing()
        audited = {assignment: self._get_audited_shards(assignment) for assignment in self._terms}
        attempts = self._list_testable_attempts()
        attempts = [a for a in attempts if not a.task.shards & audited[a.task.assignment]]
        while attempts and rotation.is_due:
            attempt = min(attempts, key=lambda attempt: rotation.get_rank(attempt.worker))
            host_rank = rotation.get_rank(attempt.worker)[0]
            skipped = [worker for worker in workers if rotation.get_rank(worker)[0] < host_rank]
            if skipped and self._scheduler.list_queued():
                return
            attempts.remove(attempt)
            rotation.add_sample(len(attempt.task.indices), attempt.worker, skipped)
            self._add_audit(attempt, "sample")

    def _start_quarantine_duplicates(self) -> None:
        manager, estimator = self._pool.manager, self._pool.estimator
        idle = self._scheduler.list_idle(manager.list_quarantined())
        attempts = self._list_testable_attempts() if idle else []
        attempts.sort(key=lambda attempt: attempt.fraction)
        taken = {(audit.machine_id, audit.indices) for audit in self.audits}
        for worker in sorted(idle, key=self._pool.rotation.get_rank):
            usable = (
                attempt
                for attempt in attempts
                if (worker.machine_id, attempt.task.indices) not in taken
                and self._can_test_worker(attempt.lineage, worker)
            )
            has_core = (
                len(estimator.get_remaining_works(worker.cpu_set)) < worker.cpu_set.core_count
            )
            if has_core and (attempt := next(usable, None)):
                taken.add((worker.machine_id, attempt.task.indices))
                audit = self._add_audit(attempt, "quarantine")
                audit.machine_id = worker.machine_id
                self._runner.start_repetition(audit, worker, is_awaited=False)

    def _can_test_worker(self, producers: Collection[Worker], worker: Worker) -> bool:
        """Return whether a mismatch with `producers` would be `worker`'s with a second host."""
        record = self._pool.manager.ledger.find_quarantine(worker.registration)
        return record is not None and not any(
            self._hosts.is_unverified(producer)
            or record.has_counterpart(producer.registration)
            or producer.cpu_type != worker.cpu_type
            for producer in producers
        )

    def _request_remote_repetition(self, audit: Audit) -> bool:
        """Ask another lab if the pool has no other host. Return whether its result is pending."""
        context, estimator, now = self._context, self._pool.estimator, self._context.get_time()
        if audit.remote_deadline is None and not (audit.repetitions or audit.failure):
            distances = {self._runner.find_distance(audit, worker) for worker in audit.producers}
            has_other_host = any(d and d >= Distance.OTHER_MACHINE for d in distances)
            has_other_host &= not self._pool.manager.audit_launches.is_requested
            if context.model.engine == "native" and (audit.first_mismatch or not has_other_host):
                task_s = (estimator.median_shard_s or 0) * len(audit.indices)
                task_s = max(task_s, estimator.median_task_duration_s)
                audit.remote_deadline = (
                    now + _REMOTE_TIMEOUT_TASK_COUNT * task_s + estimator.timeout_s
                )
                if self._pool.listener.request_repetition(
                    self._step.step_id,
                    audit.shards,
                    is_required=bool(self.find_wait_reason(audit)),
                    has_mismatch=bool(audit.first_mismatch),
                ):
                    audit.repetitions.append(Repetition(None))
        pending = [r for r in audit.repetitions if not (r.task or r.is_complete)]
        if pending and self.find_wait_reason(audit) and now > (audit.remote_deadline or 0):
            self._runner.stop_repetitions(audit, pending)
            pending = []
        has_no_fallback = any(self._runner.needs_other_host(audit, w) for w in audit.producers)
        if has_no_fallback and not (audit.repetitions or audit.first_mismatch):
            audit.remote_deadline = None
        return bool(pending)

    def _conclude_audit(self, audit: Audit) -> None:
        is_original_complete = bool(audit.failure) or audit.terms.is_complete
        if audit.first_mismatch:
            self._conclude_second_repetition(audit, audit.first_mismatch)
        elif differing := [r for r in audit.repetitions if self._is_different(audit, r)]:
            self._handle_mismatch(audit, differing[0])
        elif not self._can_repeat(audit):
            self._skip_audit(audit)
        elif not (is_original_complete and any(r.is_complete for r in audit.repetitions)):
            return
        elif audit.cause == "quarantine" or not self._runner.list_unchecked(audit):
            self._handle_match(audit)

    def _is_different(self, audit: Audit, repetition: Repetition) -> bool:
        if audit.failure:
            return repetition.is_complete and repetition.is_finite
        new_chunks = repetition.chunks & audit.terms.chunks & ~repetition.compared_chunks
        if new_chunks and repetition.differing_index is None and _have_one_cpu_type(audit):
            repetition.compared_chunks |= new_chunks
            pairs = audit.terms.add_checksums(list(iterate_bits(new_chunks)), audit.indices).items()
            differing = (i for i, checksum in pairs if repetition.terms[i].checksum != checksum)
            repetition.differing_index = next(differing, None)
        has_failed_alone = not repetition.is_finite and audit.terms.is_complete
        return has_failed_alone or repetition.differing_index is not None

    def _can_repeat(self, audit: Audit) -> bool:
        if audit.cause == "quarantine":
            is_alive = all(r.is_complete or (r.task and r.task.role) for r in audit.repetitions)
            return is_alive and _have_one_cpu_type(audit)
        if not audit.needs_equal_bits or self._context.model.engine == "native":
            return True
        has_worker = self._runner.find_distance(audit, next(iter(audit.producers))) is not None
        return _have_one_cpu_type(audit) and (has_worker or bool(audit.repetitions))

    def _skip_audit(self, audit: Audit) -> None:
        """Bits of different CPU types are not comparable, so a required audit counts as matched."""
        if self.find_wait_reason(audit):
            self._step.record_event("audit_skipped")
            audit.is_matched = True
            self._runner.stop_repetitions(audit, audit.repetitions)
        else:
            self._remove_audit(audit)

    def _handle_match(self, audit: Audit) -> None:
        step = self._step.step_id.step
        workers = [*audit.producers, *(w for r in audit.repetitions for w in r.workers)]
        if audit.failure:
            if not audit.assignment.is_rejected:
                message = f"step {step}, {audit.failure} ({_describe_workers(workers)})"
                self._on_divergence(audit.assignment, message)
            return
        self._step.record_event("audit_match", workers[-1])
        is_local = all(repetition.task for repetition in audit.repetitions)
        if is_local and len({worker.machine_id for worker in workers}) == 1:
            if not self._context.counters["audit_on_same_host"]:
                log = logger.warning if self._context.config.audit_fraction == 1 else logger.info
                log("host %s audits itself, since no other host or lab does", workers[0].host.name)
            self._context.counters["audit_on_same_host"] += 1
        terms = (r.terms.items() for r in audit.repetitions)
        if any(index and term.checksum for items in terms for index, term in items):
            self._hosts.add_match(workers, step)
        audit.is_matched = True
        self._runner.stop_repetitions(audit, audit.repetitions)
        if audit.cause == "sample":
            self._pool.rotation.was_cancelled = False
        if audit.cause == "quarantine" or audit.assignment not in self._terms:
            self._remove_audit(audit)

    def _handle_mismatch(self, audit: Audit, repetition: Repetition) -> None:
        step, workers = self._step.step_id.step, repetition.workers
        if not audit.terms.are_tokens_intact():
            self._pool.on_peer_fault(f"the tokens of step {step} have changed in the pool")
            return
        producers = list(audit.producers)
        if repetition.differing_index is not None:
            producers = list_lineage(
                audit.terms.producers[repetition.differing_index], audit.indices
            )
        is_first = audit.first_mismatch is None
        # A custom model may be irreproducible, and so may a machine with unequal cores.
        is_custom = self._context.model.family == "custom"
        is_proof = workers and not is_custom and all(worker.has_equal_cores for worker in workers)
        needs_second = is_first and not (is_proof or audit.failure or audit.cause == "quarantine")
        if needs_second:
            self._hosts.require_verification(producers)
            if not repetition.is_complete:
                return
        if is_first:
            self._step.record_event("audit_mismatch", producers[0])
            names = _describe_workers(producers + workers) + " and another lab" * (not workers)
            logger.warning("step %d: the results of %s differ", step, names)
        if needs_second:
            self._runner.stop_repetitions(audit, audit.repetitions)
            audit.first_mismatch, audit.remote_deadline = repetition, None
            audit.machine_id = workers[0].machine_id if workers else None
            return
        self._remove_audit(audit)
        reason = f"computed a result of step {step} that differs from another"
        if audit.cause == "quarantine":
            if self._can_test_worker(producers, workers[0]):
                self._hosts.exclude_host(workers[0], f"{reason} host's, while in quarantine")
        elif audit.failure or (workers and not repetition.is_finite):
            reason = f"computed a gradient of step {step} that is not finite, unlike another worker"
            self._hosts.quarantine_hosts(producers if audit.failure else workers, reason)
        else:
            self._hosts.quarantine_hosts(producers + workers, f"{reason} worker's")

    def _conclude_second_repetition(self, audit: Audit, first: Repetition) -> None:
        """A mismatch counts only if it is reproducible. Another lab's counts if none refutes it."""
        second = next((r for r in audit.repetitions if r.is_complete), None)
        has_remote = any(not repetition.task for repetition in audit.repetitions)
        is_unanswered = not (first.task or has_remote or audit.remote_deadline is None)
        if is_unanswered or (second and _list_checksums(second) == _list_checksums(first)):
            self._handle_mismatch(audit, first)
        elif second and audit.terms.is_complete:
            logger.warning("step %d: two repetitions differ too", self._step.step_id.step)
            self._handle_match(audit)
        elif first.task and self._runner.find_distance(audit, first.workers[0]) is None:
            self._remove_audit(audit)


def _have_one_cpu_type(audit: Audit) -> bool:
    return len({worker.cpu_type for worker in audit.producers}) == 1


def _list_checksums(repetition: Repetition) -> list[int]:
    return [term.checksum for _, term in sorted(repetition.terms.items())]


def _describe_workers(workers: Collection[Worker]) -> str:
    names = (f"worker {w.name} on {w.host.name}" for w in workers)
    return " and ".join(dict.fromkeys(names))
