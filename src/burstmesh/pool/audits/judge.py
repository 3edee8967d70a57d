"""Decides from the results of an audit which are confirmed, and which host is faulty."""

import logging
from collections.abc import Collection, Iterable, Mapping, Sequence

from burstmesh.pool.audits.audit import Audit
from burstmesh.pool.audits.mismatches import MismatchLog, Result
from burstmesh.pool.audits.outliers import OutlierDetector
from burstmesh.pool.audits.sampling import AuditSampler
from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.domains import Level, get_confirmation_level
from burstmesh.pool.workers import WorkerManager

logger = logging.getLogger(__name__)

_CONTRADICTED = "computed a result that two other attempts contradict"


class AuditJudge:
    def __init__(
        self,
        context: PoolContext,
        manager: WorkerManager,
        sampler: AuditSampler,
        outliers: OutlierDetector,
    ) -> None:
        self.mismatches = MismatchLog(context)
        self._context = context
        self._manager = manager
        self._sampler = sampler
        self._outliers = outliers
        self._shared_names: dict[range, set[str]] = {}
        """By the shards of each assignment that a possible reboot has restarted in this generation.

        Short-lived machines from one image would restart it without end. So these names no longer
        prevent a confirmation there, as long as all results are equal and no host is suspect.
        """

    def start_generation(self) -> None:
        self.mismatches.clear_results()
        self._shared_names.clear()

    def get_level(self, audit: Audit) -> Level:
        """Return the narrowest level at which the audit's originals can be confirmed."""
        if audit.reason is None:
            return self._manager.presence.get_level(is_sample=True)
        return min(audit.mismatch_level, self._manager.get_check_level(audit.list_workers()))

    def is_training(self, audit: Audit) -> bool:
        """A task of held-out shards has no backward pass, so it says too little of its host."""
        settings = self._context.run.get_shard_settings(self._context.step_id.step)
        return audit.indices.start < settings.sequence_count

    def compare_results(self, audit: Audit, position: int) -> None:
        """The results of discarded assignments count too, so a returning host decides them."""
        if position not in audit.originals or not audit.repetitions.get(position):
            return
        if audit.assignment.is_rejected:
            return
        original, are_equal = audit.originals[position], self.mismatches.are_equal
        current = [original, *audit.repetitions[position]]
        earlier = self.mismatches.list_results(audit.assignment, audit.indices, position)
        results = current + [result for result in earlier if result not in current]
        ignored_names: Collection[str] = ()
        if not any(map(self._manager.ledger.is_suspect, _list_workers(current))):
            ignored_names = self._shared_names.get(audit.assignment.indices, ())
        if any(self._is_superseded(result, current, ignored_names) for result in current):
            if audit.is_binding:
                audit.assignment.is_rejected = True
                shared_names = self._manager.boots.list_shared_names()
                self._shared_names[audit.assignment.indices] = shared_names
            return
        if all(are_equal(original, result) for result in results):
            self._confirm_original(audit, position, self._list_votes(results, ignored_names))
            return
        audit.reason = "its results differ"
        level = get_confirmation_level([(worker,) for worker in _list_workers(results)])
        audit.mismatch_level = min(audit.mismatch_level, level)
        required_level = self.get_level(audit)
        for candidate in current:
            matching = [result for result in results if are_equal(candidate, result)]
            votes = self._list_votes(matching)
            if len(votes) > 1 and _get_level(votes) <= required_level:
                audit.disputes.pop(position, None)
                if candidate is original:
                    self._confirm_original(audit, position, votes)
                audit.assignment.is_rejected |= candidate is not original
                for lineage in dict.fromkeys(r.lineage for r in results if r not in matching):
                    self._accuse_loser(audit, lineage, _CONTRADICTED)
                return
        if all(are_equal(original, result) for result in current):
            return
        workers = _list_workers(current)
        if not set(workers).issubset(audit.list_disputing()):
            self._context.record_event("audit_mismatch", original.lineage[0])
            names = ", ".join(dict.fromkeys(worker.host.name for worker in workers))
            step = self._context.step_id.step
            logger.warning("step %d: an audit has found a mismatch among hosts %s", step, names)
        audit.disputes[position] = workers
        self.mismatches.add_results(audit.assignment, audit.indices, position, current)
        reason = "computed a result that another attempt contradicts"
        self._manager.ledger.add_suspects(workers, reason, level)

    def conclude_audit(self, audit: Audit) -> None:
        """Give the verdicts that no further repetition can change."""
        assignment = audit.assignment
        if assignment.is_rejected:
            return
        if failed := audit.failed_attempt:
            finished = sum(1 << p for p in audit.originals)
            for attempt in audit.attempts:
                finished |= attempt.chunks if attempt.state == "finished" else 0
            if not failed.chunks & assignment.incomplete & ~finished:
                audit.failed_attempt = None
                reason = "computed a gradient that is not finite in an audit"
                self._manager.accuse_workers(failed.lineage, reason)
        elif audit.disputes and not (assignment.incomplete or audit.running_task):
            workers = audit.list_disputing()
            if not self._manager.presence.has_independent(workers, self.get_level(audit)):
                self._reject_disputed(audit, workers)

    def _accuse_loser(self, audit: Audit, lineage: Sequence[Worker], reason: str) -> None:
        """`lineage` is that of the wrong result of a mismatch."""
        self._manager.accuse_workers(lineage, reason)
        if all(map(self._manager.is_excluded, lineage)) and not self._has_other_mismatch(audit):
            for worker in lineage:
                self._manager.ledger.resolve_mismatches(worker.host)

    def _has_other_mismatch(self, audit: Audit) -> bool:
        """Return whether results that no excluded host has affected differ."""
        for position, original in audit.originals.items():
            results = (original, *audit.repetitions.get(position, ()))
            others = [r for r in results if not any(map(self._manager.is_excluded, r.lineage))]
            if not all(self.mismatches.are_equal(others[0], result) for result in others):
                return True
        return False

    def _is_superseded(
        self, result: Result, results: list[Result], ignored_names: Collection[str]
    ) -> bool:
        """Return whether a host of `result` may have computed another result after a reboot."""
        others = _list_workers(other for other in results if other is not result)
        return self._manager.boots.has_possible_reboot(result.lineage, others, ignored_names)

    def _list_votes(
        self, matching: list[Result], ignored_names: Collection[str] = ()
    ) -> list[Result]:
        votes = [r for r in matching if not self._is_superseded(r, matching, ignored_names)]
        return votes or matching[:1]

    def _confirm_original(self, audit: Audit, position: int, matching: list[Result]) -> None:
        level, manager = _get_level(matching), self._manager
        for index in range(level, len(Level)):
            audit.confirmed_positions[index] |= 1 << position
        if level is Level.FAILURE_DOMAIN and self.is_training(audit):
            self._outliers.add_confirmed_result(position, audit.originals[position])
        for worker in [result.lineage[0] for result in matching if self.is_training(audit)]:
            self._sampler.add_confirmation(worker, position, level)
            if manager.ledger.is_suspect(worker) and level <= manager.get_check_level([worker]):
                manager.ledger.add_confirmation(worker, position, manager.list_computing())

    def _reject_disputed(self, audit: Audit, workers: list[Worker]) -> None:
        """Without a third party, only an outlying norm decides.

        It needs evidence that the other norm is not too small: a reference, or that the machine
        with the larger one contradicts itself, and the other does not.
        """
        repetitions = {p: r[-1] for p, r in audit.repetitions.items() if r and p in audit.originals}
        originals = {position: audit.originals[position] for position in repetitions}
        audit.assignment.is_rejected = True
        for results, others, is_outlier in (
            (originals, repetitions, audit.is_outlier),
            (repetitions, originals, False),
        ):
            if self._outliers.is_outlying(results, others, is_outlier) or (
                self._outliers.has_larger_norm(results, others)
                and self._has_self_contradiction(audit, results)
                and not self._has_self_contradiction(audit, others)
            ):
                lineage = _list_workers(results[position] for position in audit.disputes)
                self._accuse_loser(audit, lineage, "computed an unconfirmed outlier")
                return
        names = ", ".join(f"{worker.name} on {worker.host.name}" for worker in workers)
        step = self._context.step_id.step
        logger.error("step %d: the results of workers %s differ; computing again", step, names)

    def _has_self_contradiction(self, audit: Audit, results: Mapping[int, Result]) -> bool:
        """Return whether the only machine of a disputed result has computed another one too."""
        for position in audit.disputes:
            result = results[position]
            for other in self.mismatches.list_results(audit.assignment, audit.indices, position):
                machine_ids = {worker.machine_id for worker in _list_workers([result, other])}
                if len(machine_ids) == 1 and not self.mismatches.are_equal(result, other):
                    return True
        return False


def _list_workers(results: Iterable[Result]) -> tuple[Worker, ...]:
    return tuple(dict.fromkeys(worker for result in results for worker in result.lineage))


def _get_level(matching: list[Result]) -> Level:
    return get_confirmation_level([result.lineage for result in matching])
