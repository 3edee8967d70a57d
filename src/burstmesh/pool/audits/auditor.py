"""Decides which totals may leave the pool, and which tasks are repeated first.

Every total lists each contributing attempt's checksum and norm. An audit repeats a task until two
results agree, and convicts the hosts of the others. It is required, so that the totals wait for it,
for an outlier, a gradient that is not finite, a suspect host, a host whose sample is overdue,
or `audit_fraction = 1`.

The verifier can compute every repetition, so no audit depends on a second host. A worker of the
pool is tried first if the peer's machine has given one of the results, or if one verifier could
not keep up. Two results of the peer's machine are one vote against another host: see `TieBreaker`.
In a later open step, a result of the peer's machine waits until another host may repeat it. It also
waits while the remote workers start or restart.
"""

import logging
import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import cache
from operator import attrgetter
from statistics import median_low

import numpy as np
from numpy.typing import NDArray

from burstmesh.data.shard_rows import has_targets
from burstmesh.pool.audits.audit import Audit, Result, Verdict
from burstmesh.pool.audits.deliveries import DeliveryLog
from burstmesh.pool.audits.outliers import OUTLIER_FACTOR, NormHistory, NormReference
from burstmesh.pool.audits.rotation import MAX_TIMEOUT_FACTOR, SampleRotation
from burstmesh.pool.audits.terms import Term, TermTable
from burstmesh.pool.audits.ties import TieBreaker
from burstmesh.pool.audits.verifier import Verifier
from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.domains import is_independent
from burstmesh.pool.scheduling.eligibility import Eligibility
from burstmesh.pool.scheduling.scheduler import Scheduler
from burstmesh.pool.sources import Assignment, Attempt
from burstmesh.pool.weights.publisher import PublishedWeights
from burstmesh.pool.workers import WorkerManager
from burstmesh.transfer.messages import AuditResult
from burstmesh.transfer.sums import SummarizedPartial, decode_terms

logger = logging.getLogger(__name__)

_OVERDUE_REASON = "the sample of its host is overdue"
_NO_REFERENCE_REASON = "the pool has no recent step to compare its norm with"
_WHOLE_NORM_GETTERS = (attrgetter("terms.gradient_norm"), attrgetter("terms.loss_norm"))


@dataclass(eq=False)
class AuditState:
    """What outlives a step."""

    verifier: Verifier
    deliveries: DeliveryLog
    rotation: SampleRotation
    ties: TieBreaker
    norms: NormHistory = field(default_factory=NormHistory)
    sample: Audit | None = None
    """The background sample, which has a copy of the weights."""
    sample_auditor: "Auditor | None" = None
    """That of the sample's step until that closes, and then that of an open one."""

    def drop_sample(self) -> None:
        if self.sample_auditor:
            self.sample_auditor.drop_sample()

    def update_verifier(self, auditors: Iterable["Auditor"]) -> None:
        """Give it the first audit that one of `auditors` requires, or else the sample."""
        required = next((a.awaited_audit for a in auditors if a.awaited_audit), None)
        sample = self.sample if self.sample and not self.sample.list_complete() else None
        self.verifier.set_audit(required or sample, is_urgent=bool(required))


@dataclass(eq=False)
class _AssignmentAudits:
    norms: NormReference
    audits: dict[range, Audit] = field(default_factory=dict)
    tables: dict[bytes, tuple[TermTable, list[Audit]]] = field(default_factory=dict)
    """With the audit of each column, by the attempts' ids."""
    lacks_reference: bool = False
    """Faulty hosts could set the medians, so the totals wait for an audit of the largest terms."""
    confirmed_outliers: list[Audit] = field(default_factory=list)
    """They show a real spike, so they raise the drift limits, but only for this assignment."""

    def update_outliers(self, audits: Iterable[Audit], drift_limits: tuple[float, float]) -> None:
        """Compare the whole norms of complete results.

        One wrong term can be the median of a sparse chunk, so the median whole norm is a limit too.
        A retry's healthy terms would hide those of a faulty attempt, so they end no doubt.
        """
        get_limits = cache(self.norms.get_whole_limits)
        norms = [norm for audit in self.audits.values() if (norm := audit.terms.gradient_norm)]
        max_loss, max_norm = drift_limits
        for audit in self.confirmed_outliers:
            max_loss = max(max_loss, OUTLIER_FACTOR * audit.terms.loss_norm)
            max_norm = max(max_norm, OUTLIER_FACTOR * audit.terms.gradient_norm)
        max_norm = min(max_norm, OUTLIER_FACTOR * median_low(norms or [0.0]))
        for audit in audits:
            terms = audit.terms
            loss_limit, gradient_limit = get_limits(terms.chunks)
            gradient_limit = min(gradient_limit, max_norm)
            audit.is_outlier = (
                terms.loss_norm > min(loss_limit, max_loss)
                or terms.gradient_norm > gradient_limit
                or (audit.is_outlier and not audit.is_decided and terms.attempt_count > 1)
            )


class Auditor:
    """Belongs to one step. Calls `on_divergence` if two results agree on a failure."""

    def __init__(
        self,
        context: PoolContext,
        manager: WorkerManager,
        scheduler: Scheduler,
        weights: PublishedWeights,
        shared: AuditState,
        on_divergence: Callable[[Assignment, str], None],
        on_peer_fault: Callable[[str], None],
    ) -> None:
        self.awaited_audit: Audit | None = None
        """The most urgent of those that need the verifier."""
        self._context = context
        self._manager = manager
        self._scheduler = scheduler
        self._step = scheduler.step
        self._weights = weights
        self._shared = shared
        self._verifier = shared.verifier
        self._on_divergence = on_divergence
        self._on_peer_fault = on_peer_fault
        self._open: dict[Assignment, _AssignmentAudits] = {}

    def add_assignment(self, assignment: Assignment) -> None:
        self._open[assignment] = _AssignmentAudits(NormReference({}))
        self._shared.norms.assigned_steps.append(assignment.step)

    def remove_assignment(self, assignment: Assignment) -> None:
        state = self._open.pop(assignment)
        self._shared.norms.assigned_steps.remove(assignment.step)
        has_all_chunks = assignment.gradient_indices.bit_count() == len(self._context.chunks)
        if has_all_chunks and not assignment.undelivered:
            self._shared.norms.add_medians(self._context.run, assignment.step, state.norms.medians)
        for audit in state.audits.values():
            audit.original.is_complete = True
            audit.awaits_host = audit.is_deferred = False  # Only the verifier repeats a sample.
            if audit.is_disputed:
                self._drop_audit(audit)
            elif audit.is_outlier and not audit.is_decided:
                audit.is_outlier = False
                hosts, step = [worker.host for worker in audit.workers], audit.step_id.step
                self._shared.deliveries.retract_steps(hosts, audit.workers.__contains__, step)
            if audit is self._verifier.audit and audit is not self._shared.sample:
                self._verifier.set_audit(None)
        if assignment.undelivered and not (assignment.incomplete or assignment.is_rejected):
            self._continue_as_sample(state)

    def check_delivered_terms(self, assignment: Assignment) -> None:
        """Compare the whole norms of the totals so far, since a restart tests only the others."""
        state = self._open[assignment]
        if assignment.incomplete and assignment.undelivered != assignment.gradient_indices:
            audits = state.audits.values()
            self._update_outliers(assignment, [a for a in audits if a.terms and not a.is_outlier])

    def drop_sample(self) -> None:
        if self._shared.sample and self._shared.sample_auditor is self:
            self._drop_audit(self._shared.sample)

    def has_doubt(self) -> bool:
        """Return whether there is evidence against a result that no verdict has decided."""
        return any(audit.is_doubted for audit in self._iterate_audits())

    def get_deliverable(self, assignment: Assignment) -> int:
        """Return the bit mask of the totals that need no audit, or that one has confirmed."""
        if assignment.incomplete and self._open[assignment].lacks_reference:
            return 0
        gradient_indices = (
            0 if assignment.is_rejected else assignment.undelivered & ~assignment.incomplete
        )
        for audit in self._open[assignment].audits.values() if gradient_indices else ():
            if self._find_reason(audit):
                confirmed = 0 if audit.awaits_host else audit.confirmed
                gradient_indices &= confirmed | ~audit.terms.chunks
        return gradient_indices

    def record_delivery(self, assignment: Assignment, gradient_indices: int) -> None:
        """A confirmation on the peer's machine does not cover a later verdict against it."""
        workers = (
            worker
            for audit in self._open[assignment].audits.values()
            for worker in (audit.workers if gradient_indices & audit.terms.chunks else ())
            if gradient_indices & ~audit.confirmed or self._manager.is_on_peer_machine(worker)
        )
        self._shared.deliveries.add_workers(assignment.step, workers)

    def find_awaited_audit(self) -> tuple[Audit, str] | None:
        """Return an audit that delays a complete result, and the reason for it."""
        audits = [audit for audit in self._iterate_audits() if audit.original.is_complete]
        audits.sort(key=lambda audit: audit is not self._verifier.audit)
        return next(((a, reason) for a in audits if (reason := self._find_reason(a))), None)

    def handle_total(
        self, assignment: Assignment, gradient_index: int, total: SummarizedPartial
    ) -> None:
        is_first, state = (
            assignment.incomplete == assignment.gradient_indices,
            self._open[assignment],
        )
        if is_first:
            history, run = self._shared.norms, self._context.run
            state.norms = history.create_reference(run, assignment.step)
            state.lacks_reference = not history.has_reference(run, assignment.step)
        assignment.totals[gradient_index] = total.get_checked()
        assignment.incomplete &= ~(1 << gradient_index)
        self._add_terms(assignment, gradient_index, decode_terms(total.terms))
        if is_first:
            self._choose_overdue_audits(assignment)
            self._choose_samples(assignment)
        if assignment.incomplete:
            return
        needs_targets = self._context.run.model.family != "custom"  # It has no auxiliary loss.
        for audit in state.audits.values():
            audit.original.is_complete = True
            if needs_targets and audit.terms.gradient_norm and not self._is_worth_sampling(audit):
                audit.reason = "it has a gradient, but neither a loss nor a target"
        self._update_outliers(assignment, state.audits.values())
        if state.lacks_reference:
            for get_norm in _WHOLE_NORM_GETTERS:
                if audits := list(filter(get_norm, state.audits.values())):
                    audit = max(audits, key=get_norm)
                    audit.reason = audit.reason or _NO_REFERENCE_REASON

    def handle_result(self, worker: Worker, message: AuditResult) -> Audit | None:
        """Return the audit that has received the result of a worker of the pool."""
        for role_id, *fields in decode_terms(message.term).tolist()[:1]:
            attempt = self._scheduler.attempts.get(role_id)
            if attempt and attempt.worker is worker and attempt.task.role is attempt:
                task = attempt.task
                audit = self._open[task.assignment].audits[task.indices]
                self._context.counters["audit_result"] += 1
                index, term = message.gradient_index, Term(*fields)
                if audit.add_repeated_term(role_id, worker, index, term, worker.cpu_type):
                    task.restrict_chunks(0)
                    self._remove_task(audit)
                return audit
        return None

    def handle_range_error(self, attempt: Attempt, failure: str) -> None:
        task = attempt.task
        if task.is_audit:
            audit = self._open[task.assignment].audits[task.indices]
            audit.add_repeated_failure(attempt.role_id, attempt.worker, failure)
            self._remove_task(audit)
        else:
            original = self._add_attempt(attempt).original
            original.failure, original.is_complete, task.has_failed = failure, True, True

    def handle_verdict(self, faulty_worker: Worker) -> None:
        """Reject all work that the machine of `faulty_worker` may have affected."""

        def is_faulty(worker: Worker) -> bool:
            is_same_machine = worker.machine_id == faulty_worker.machine_id
            return is_same_machine or self._manager.is_excluded(worker)

        self.reject_assignments(is_faulty)
        for audit in self._iterate_audits():
            repeating = (result.worker for result in audit.repetitions.values() if result.worker)
            audit.is_decided |= any(map(is_faulty, (*audit.workers, *repeating)))

    def reject_assignments(self, is_faulty: Callable[[Worker], bool]) -> None:
        for assignment in self._open:
            assignment.is_rejected |= any(is_faulty(a.worker) for a in assignment.attempts)

    def conclude_audits(self) -> None:
        """Give the verdicts for which the results suffice."""
        for audit in list(self._iterate_audits()):
            reason = audit.has_overdue_repetition and self._find_reason(audit)
            if reason and reason != _OVERDUE_REASON:
                self._discard_overdue_repetition(audit)
            is_current = audit is self._shared.sample or audit.assignment in self._open
            is_open = is_current and audit.repetitions and not audit.is_decided
            verdict = audit.find_verdict() if is_open else None
            has_failed = audit is self._verifier.audit and self._verifier.last_error
            has_dispute = verdict and (not verdict.is_unanimous or verdict.winners[0].failure)
            if is_current and (has_failed or has_dispute) and not audit.are_tokens_intact():
                self._on_peer_fault(f"the tokens of step {audit.step_id.step} changed in the pool")
                return
            if is_open and audit.has_mismatch and not (verdict and verdict.is_unanimous):
                self._log_mismatch(audit)
            if verdict and verdict.is_unanimous and audit.awaits_host and not verdict.has_worker:
                audit.repetitions, audit.confirmed, audit.is_deferred = {}, 0, True
                is_local = self._manager.is_on_peer_machine
                audit.verified_workers = {w for w in audit.workers if not is_local(w)}
            elif verdict and verdict.winners[0].failure and self._awaits_remote_result(audit):
                continue  # The peer's machine has only one vote on a divergence.
            elif verdict:
                audit.is_decided = True
                self._apply_verdict(audit, verdict)
            elif is_open and audit.is_undecidable:
                audit.is_decided = audit.assignment.is_rejected = True
                self._shared.ties.add_undecided_audit(audit)
        # A disputed sample stops the pool, and no worker could take over from a failing verifier.
        sample = self._shared.sample
        if sample and (sample.is_decided or (sample.is_disputed and self._verifier.last_error)):
            self.drop_sample()
        self._cancel_reference_audits()

    def start_repetitions(self) -> bool:
        """Return whether a task has been added for the workers of the pool."""
        for attempt in [attempt for assignment in self._open for attempt in assignment.attempts]:
            if not attempt.task.is_audit:
                self._add_attempt(attempt).is_reported |= attempt.report is not None
        for assignment in self._open:
            self._choose_overdue_audits(assignment)
        has_added, queue = False, list[Audit]()
        eligibility = self._scheduler.create_eligibility()
        for audit in self._iterate_audits():
            uses_worker = uses_verifier = False
            if audit.needs_repetition and (reason := self._find_reason(audit)):
                uses_worker, uses_verifier = self._choose_repeaters(audit, eligibility)
                is_recurring = reason in (_NO_REFERENCE_REASON, _OVERDUE_REASON)
                uses_verifier &= not (is_recurring and self._awaits_sample())
            queue += [audit] * uses_verifier
            if not uses_worker:
                self._remove_task(audit)
            elif not audit.task:
                fields = (audit.assignment, audit.indices, audit.list_parties())
                audit.task, has_added = self._scheduler.add_audit_task(*fields), True
        has_suspect, current = self._manager.ledger.has_suspect, self._verifier.audit
        queue.sort(key=lambda a: (not a.is_disputed, not has_suspect(a.workers), a is not current))
        self.awaited_audit = queue[0] if queue else None
        return has_added

    def _iterate_audits(self) -> Iterator[Audit]:
        for state in self._open.values():
            yield from state.audits.values()
        sample = self._shared.sample
        if sample and self._shared.sample_auditor is self and sample.assignment not in self._open:
            yield sample

    def _add_terms(
        self, assignment: Assignment, gradient_index: int, terms: NDArray[np.void]
    ) -> None:
        state, terms = self._open[assignment], terms[terms["attempt_id"].argsort()]
        if (key := terms["attempt_id"].tobytes()) not in state.tables:
            known = map(self._scheduler.attempts.get, terms["attempt_id"].tolist())
            own = [a if a and a.task.assignment is assignment else None for a in known]
            if not all(own):  # No host could be held responsible for such a term.
                assignment.is_rejected = True
                self._add_terms(assignment, gradient_index, terms[list(map(bool, own))])
                return
            table = TermTable(list(filter(None, own)))
            state.tables[key] = table, [self._add_attempt(attempt) for attempt in table.attempts]
            for column, audit in enumerate(state.tables[key][1]):
                audit.terms.columns[table] = column
        (table, audits), norms = state.tables[key], terms["norm"].tolist()
        table.add_row(gradient_index, terms)
        machine_ids = (attempt.worker.machine_id for attempt in table.attempts)
        median_norms = terms["median_norm"].tolist()
        state.norms.add_chunk(gradient_index, zip(machine_ids, median_norms, strict=True))
        max_norm = state.norms.get_limit(self._list_comparable_chunks(gradient_index))
        for audit, norm in zip(audits, norms, strict=True):
            audit.is_outlier |= norm > max_norm
            if audit.repetitions:
                audit.compare_chunk(gradient_index)

    def _update_outliers(self, assignment: Assignment, audits: Iterable[Audit]) -> None:
        state, limits = self._open[assignment], (math.inf, math.inf)
        if not state.lacks_reference:
            count = sum(len(audit.indices) for audit in state.audits.values() if audit.is_training)
            limits = self._shared.norms.get_drift_limits(self._context.run, assignment.step, count)
        state.update_outliers(audits, limits)

    def _list_comparable_chunks(self, gradient_index: int) -> list[int]:
        """In the first and last stage, a shard's tokens decide which chunks are large."""
        chunks, last_stage = self._context.chunks, self._context.layout.stage_count - 1
        stage_index = chunks[gradient_index].stage_index
        if not chunks[gradient_index].chunk or 0 < stage_index < last_stage:
            return [gradient_index]
        return [chunk.index for chunk in chunks if chunk.chunk and chunk.stage_index == stage_index]

    def _add_attempt(self, attempt: Attempt) -> Audit:
        """Return the audit of `attempt`. A retry voids the repetitions on its own host.

        That includes a complete result of the verifier, which would decide the audit before
        `_choose_repeaters` can require a remote host. A mismatch remains as evidence.
        """
        context, assignment, indices = self._context, attempt.task.assignment, attempt.task.indices
        audits = self._open[assignment].audits
        if not (audit := audits.get(indices)):
            attempt_input = assignment.build_input(context, indices, (), context.create_id())
            is_exact = context.run.model.engine == "native"
            fields = (self._step.step_id, self._step.generation, attempt_input, is_exact)
            is_custom = context.run.model.family == "custom"
            audit = audits[indices] = Audit(assignment, indices, *fields, is_custom)
        for worker in [worker for worker in attempt.lineage if worker not in audit.workers]:
            is_local = self._manager.is_on_peer_machine
            is_first_local = is_local(worker) and not any(map(is_local, audit.workers))
            audit.workers[worker] = None
            for role_id, result in list(audit.repetitions.items()):
                if result.worker:
                    is_void = not is_independent(worker, result.worker)
                else:
                    is_void = is_first_local and result.is_complete and not audit.has_mismatch
                if is_void:
                    del audit.repetitions[role_id]
            if task := audit.task:
                task.avoided_workers += (worker,)
                if task.role and not is_independent(worker, task.role.worker):
                    self._remove_task(audit)
        return audit

    def _find_reason(self, audit: Audit) -> str | None:
        """Return why the totals wait for `audit`, if they do."""
        if audit.is_decided:
            return None
        if audit.is_disputed:
            return "its gradient is not finite" if audit.original.failure else "its results differ"
        reason = audit.reason
        if audit.is_outlier and audit.original.is_complete:
            reason = f"its norm is over {OUTLIER_FACTOR:g} times the median"
        elif self._context.config.audit_fraction == 1:
            reason = "audit_fraction is 1"
        elif self._manager.ledger.has_suspect(audit.workers):
            reason = "its host is suspect"
        elif self._shared.ties.can_decide(audit):
            reason = "another host contradicts the verifier"
        elif audit.is_overdue and not reason:
            reason = _OVERDUE_REASON
        has_result = audit.terms or (audit.is_reported and not audit.original.is_complete)
        return reason if has_result and audit.assignment in self._open else None

    def _choose_repeaters(self, audit: Audit, eligibility: Eligibility) -> tuple[bool, bool]:
        """Return whether a worker, and whether the verifier, computes the next repetition.

        Both do once it is late. A task's estimated duration grows in a long step, which must
        not postpone the deadline.
        """
        context, scheduler, now = self._context, self._scheduler, self._context.get_time()
        manager = self._manager
        is_local_sample = audit.is_overdue and all(map(manager.is_on_peer_machine, audit.workers))
        factor = self._shared.rotation.local_timeout_factor if is_local_sample else 1
        deadline = now + factor * scheduler.get_audit_timeout_s()
        audit.deadline = min(deadline, audit.deadline or deadline)
        parties, repetitions = audit.list_parties(), audit.list_complete()
        is_running = audit.task is not None and audit.task.role is not None
        eligible = None if is_running else next(eligibility.iterate_workers(parties), None)
        fits_plan = len(audit.indices) <= context.plan.max_shards
        is_possible = audit.assignment in self._open and fits_plan  # The plan may have shrunk.
        is_absent = is_possible and not is_running and eligibility.are_all_absent(parties)
        is_absent |= is_possible and self._awaits_restart(audit)
        audit.awaits_host = is_absent and any(map(manager.is_on_peer_machine, audit.workers))
        has_failed = self._verifier.last_error is not None
        audit.is_deferred = audit.awaits_host and (audit.is_deferred or has_failed)
        if is_absent:
            audit.deadline = None
            return False, audit.is_doubted or not audit.awaits_host
        if is_possible and not has_failed and self._needs_both_machines(audit, eligibility):
            audit.awaits_host, audit.deadline = True, None
            return False, True
        if not (is_possible and (is_running or eligible)):
            return False, True
        is_routine = not (repetitions or self._shared.ties.can_decide(audit))
        has_remote = not (eligible and manager.is_on_peer_machine(eligible))
        prefers_worker = (
            any(map(manager.is_on_peer_machine if has_remote else manager.is_peer_host, parties))
            or any(result.worker is None for result in repetitions)
            or (context.config.audit_fraction == 1 and is_routine)
        )
        if is_routine and not prefers_worker and self._find_reason(audit) == _OVERDUE_REASON:
            prefers_worker = audit.has_overdue_repetition = True
        is_late = now > audit.deadline
        return prefers_worker or is_late, not prefers_worker or is_late

    def _needs_both_machines(self, audit: Audit, eligibility: Eligibility) -> bool:
        """Return whether the peer's machine and every usable remote host have had a part in it.

        The verifier then checks the remote part, and a remote host afterwards the local one.
        """
        is_local, parties = self._manager.is_on_peer_machine, audit.list_parties()
        local = list(filter(is_local, parties))
        return (
            0 < len(local) < len(parties)
            and not (audit.is_disputed or self._find_reason(audit) == _OVERDUE_REASON)
            and all(map(is_local, eligibility.iterate_workers(parties)))
            and not all(map(is_local, eligibility.iterate_workers(local)))
        )

    def _awaits_restart(self, audit: Audit) -> bool:
        """Otherwise the peer's machine would confirm its own result. A mere sample may do that."""
        manager, deadline = self._manager, self._manager.get_restart_deadline()
        if deadline is None or not any(map(manager.is_on_peer_machine, audit.workers)):
            return False
        audit.restart_deadline = audit.restart_deadline or deadline
        is_expired = self._context.get_time() >= audit.restart_deadline
        return not is_expired and self._find_reason(audit) != _OVERDUE_REASON

    def _discard_overdue_repetition(self, audit: Audit) -> None:
        """Two hosts may share a fault, so any other reason for `audit` needs the verifier."""
        if audit.has_overdue_repetition and not audit.has_mismatch:
            self._remove_task(audit)
            audit.repetitions = {i: r for i, r in audit.repetitions.items() if not r.worker}
            audit.confirmed, audit.deadline, audit.is_decided = 0, None, False
        audit.has_overdue_repetition = False

    def _continue_as_sample(self, state: _AssignmentAudits) -> None:
        """Otherwise a slow verifier would make every later assignment late too."""
        audits = [
            audit
            for audit in state.audits.values()
            if _is_recurring(audit)
            and audit.terms.gradient_norm
            and not (audit.is_decided or audit.is_disputed)
        ]
        sample = self._shared.sample
        is_kept = sample and (sample.is_disputed or _is_recurring(sample))
        if audits and self._weights.has_all_chunks and not is_kept:
            self._shared.drop_sample()
            audit = max(audits, key=lambda audit: audit.reason == _NO_REFERENCE_REASON)
            self._remove_task(audit)
            self._start_sample(audit)

    def _start_sample(self, audit: Audit) -> None:
        audit.generation, self._shared.sample = self._weights.copy_weights(), audit
        self._shared.sample_auditor = self

    def _awaits_sample(self) -> bool:
        """Return whether the sample is a cancelled audit, which another one would restart."""
        sample = self._shared.sample
        if not sample or sample.assignment in self._open or sample.list_complete():
            return False
        return _is_recurring(sample)

    def _cancel_reference_audits(self) -> None:
        """Other labs' medians replace them, or a slow verifier would make every probe late."""
        for assignment, state in self._open.items():
            audits = [a for a in state.audits.values() if a.reason == _NO_REFERENCE_REASON]
            if not audits:
                continue
            loss_limit, gradient_limit = self._shared.norms.get_remote_limits(
                self._context.run, assignment.step
            )
            if all(
                audit.terms.loss_norm <= loss_limit and audit.terms.gradient_norm <= gradient_limit
                for audit in state.audits.values()
            ):
                for audit in audits:
                    audit.reason = None

    def _choose_samples(self, assignment: Assignment) -> None:
        """The first total lists every task of the assignment."""
        context, shard_count = self._context, len(assignment.indices)
        if context.config.audit_fraction == 1:
            return
        audits = list(filter(self._is_worth_sampling, self._open[assignment].audits.values()))
        if context.run.model.family == "custom":  # No canary runs its code on real values.
            for audit in self._shared.rotation.choose_samples(
                audits, assignment.step, shard_count, len(audits)
            ):
                audit.reason = "it is a sample of a custom model"
            return
        limit = int(self._weights.has_all_chunks and not self._shared.sample)
        for audit in self._shared.rotation.choose_samples(
            audits, assignment.step, shard_count, limit, self._list_local_audits(audits)
        ):
            if not self._find_reason(audit):
                self._start_sample(audit)

    def _list_local_audits(self, audits: Iterable[Audit]) -> list[Audit]:
        """Return those of the peer's machine, if a remote host can audit it once it is overdue.

        The verifier may share its fault.
        """
        is_local = self._manager.is_on_peer_machine
        local = [a for a in audits if a.is_training and all(map(is_local, a.workers))]
        if not local:
            return []
        workers = self._scheduler.create_eligibility().iterate_workers(local[0].workers)
        return [] if all(map(is_local, workers)) else local

    def _choose_overdue_audits(self, assignment: Assignment) -> None:
        """Require one audit of each overdue machine. It can begin together with its attempt.

        Attempts begin at different times, so the choice waits for the worker whose turn it is,
        as long as a task is queued.
        """
        context, audits = self._context, self._open[assignment].audits.values()
        if context.config.audit_fraction in (0, 1):
            return
        has_totals = assignment.incomplete != assignment.gradient_indices
        may_wait = not has_totals and any(t.needed and not t.role for t in assignment.tasks)
        workers = self._manager.list_computing()
        machine_count = len({worker.machine_id for worker in workers})
        rotation, shard_count = self._shared.rotation, len(assignment.indices)
        chosen: dict[str, Audit] = {}
        for audit in sorted(
            audits, key=lambda audit: (not audit.is_overdue, rotation.get_priority(audit))
        ):
            was_overdue, audit.is_overdue = audit.is_overdue, False
            if not audit.is_training or (has_totals and not audit.terms):
                continue
            terms = audit.terms
            worker = terms.get_lineage(next(iter(terms)))[0] if terms else list(audit.workers)[-1]
            if (
                worker.machine_id not in chosen
                and rotation.is_overdue(worker, audit, machine_count, shard_count)
                and (was_overdue or not may_wait or rotation.is_next_worker(worker, workers))
                and (self._has_targets(audit) or terms.gradient_norm)
            ):
                chosen[worker.machine_id], audit.is_overdue = audit, True
            elif len(audit.workers) > 1:  # Such a machine may have continued another one's task.
                others = (other for other in audit.workers if other.machine_id not in chosen)
                is_due = any(
                    rotation.is_overdue(w, audit, machine_count, shard_count) for w in others
                )
                audit.is_overdue = is_due and self._has_targets(audit)

    def _is_worth_sampling(self, audit: Audit) -> bool:
        """A task without targets confirms nothing. Zeros may be wrong, so its tokens decide."""
        return bool(audit.terms) and bool(audit.terms.loss_norm or self._has_targets(audit))

    def _has_targets(self, audit: Audit) -> bool:
        tokens = audit.assignment.get_tokens(audit.indices)
        return has_targets(tokens, self._context.model.context_length)

    def _remove_task(self, audit: Audit) -> None:
        if audit.task and audit.task in audit.assignment.audits:
            self._scheduler.remove_task(audit.task)
        audit.task = None

    def _drop_audit(self, audit: Audit) -> None:
        """The hosts of an undecided dispute stay suspect."""
        if audit is self._shared.sample:
            self._shared.sample, audit.generation = None, self._step.generation
        if audit is self._verifier.audit:
            self._verifier.set_audit(None)
        if audit.is_disputed and audit.assignment not in self._open:
            self._shared.ties.add_undecided_audit(audit)

    def _log_mismatch(self, audit: Audit) -> None:
        """PyTorch's terms may differ in a chunk that the complete results show to be negligible."""
        is_certain = audit.is_exact or (audit.original.is_complete and audit.list_complete())
        if is_certain and not audit.is_mismatch_logged:
            audit.is_mismatch_logged, worker = True, list(audit.workers)[-1]
            self._context.record_event("audit_mismatch", worker, audit.step_id.step)
            results = (audit.original, *audit.repetitions.values())
            names = " and ".join(dict.fromkeys(_describe_source(audit, r) for r in results))
            logger.warning("step %d: the results of %s differ", audit.step_id.step, names)

    def _apply_verdict(self, audit: Audit, verdict: Verdict) -> None:
        (winner, _), step, manager = verdict.winners, audit.step_id.step, self._manager
        if self._shared.ties.is_tie(audit, verdict):
            audit.assignment.is_rejected = True
            eligibility, parties = self._scheduler.create_eligibility(), audit.list_parties()
            are_absent = audit.assignment not in self._open or eligibility.are_all_absent(parties)
            voters = list(eligibility.iterate_workers(parties)) if are_absent else []
            self._shared.ties.add_tie(audit, verdict, voters)
            return
        if winner.failure:  # A rejected assignment has a doubted machine, and is computed again.
            if audit.assignment in self._open and not audit.assignment.is_rejected:
                names = " and ".join(_describe_source(audit, r) for r in verdict.winners)
                for other in self._open[audit.assignment].audits.values():
                    other.is_decided = True
                message = f"step {step}, {winner.failure} ({names})"
                self._on_divergence(audit.assignment, message)
            return
        # Hosts that outvote the verifier may share a fault, so that confirms nothing.
        if all(loser.worker for loser in verdict.losers):
            self._confirm_original(audit)
        for loser in verdict.losers:
            reason = audit.describe_loser(loser)
            audit.assignment.is_rejected |= loser is audit.original
            if lineage := audit.find_lineage(loser, winner):
                manager.accuse_workers(lineage, reason)
            else:
                self._on_peer_fault(f"the peer's verifier {reason}")
        self._shared.ties.add_verdict(audit, verdict)

    def _confirm_original(self, audit: Audit) -> None:
        audit.confirmed = audit.assignment.gradient_indices
        if audit.is_outlier and (state := self._open.get(audit.assignment)):
            state.norms.add_confirmed_terms(audit.original.terms)
            self._shared.norms.add_confirmed_outlier(audit.terms)
            state.confirmed_outliers.append(audit)
            outliers = [other for other in state.audits.values() if other.is_outlier]
            self._update_outliers(audit.assignment, outliers)
            others = [other for other in state.audits.values() if other.terms.gradient_norm]
            if audit.is_outlier and others:
                smallest = min(others, key=lambda other: other.terms.gradient_norm)
                smallest.reason = "its norm is far below that of a confirmed result"
                self._discard_overdue_repetition(smallest)
        context = self._context
        is_whole = audit.tests_all_stages(audit.original, len(context.chunks))
        if is_whole and len({worker.machine_id for worker in audit.workers}) == 1:
            is_late = audit.is_overdue and self._has_pending_host(audit)
            if not (is_late and self._shared.rotation.extend_local_timeout()):
                self._shared.rotation.add_confirmation(audit)
            if audit.is_training:
                if audit is self._shared.sample:
                    self._shared.rotation.add_sample_verdict(audit, _is_recurring(audit))
                worker = next(iter(audit.workers))
                self._manager.ledger.add_confirmation(worker, self._manager.list_computing())

    def _awaits_remote_result(self, audit: Audit) -> bool:
        now, timeout_s = self._context.get_time(), self._scheduler.get_audit_timeout_s()
        audit.failure_deadline = audit.failure_deadline or now + MAX_TIMEOUT_FACTOR * timeout_s
        if audit.task is not None and self._has_pending_host(audit):
            return now < audit.failure_deadline
        is_local = all(map(self._manager.is_on_peer_machine, audit.list_parties()))
        return is_local and audit.assignment in self._open and self._awaits_restart(audit)

    def _has_pending_host(self, audit: Audit) -> bool:
        """Return whether only the peer's machine has results, although a remote host is usable."""
        is_open = audit.assignment in self._open
        is_local = all(map(self._manager.is_on_peer_machine, audit.list_parties()))
        return is_open and is_local and bool(self._list_local_audits([audit]))


def _is_recurring(audit: Audit) -> bool:
    """Return whether every later assignment needs such an audit, until one has a verdict."""
    return audit.reason == _NO_REFERENCE_REASON or audit.is_overdue


def _describe_source(audit: Audit, result: Result) -> str:
    worker = list(audit.workers)[-1] if result is audit.original else result.worker
    return f"worker {worker.name} on {worker.host.name}" if worker else "the verifier"
