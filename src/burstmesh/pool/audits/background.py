"""Runs overdue samples across steps if every independent host has a slow link.

Such a host needs many steps' time for one step's weights. So the peer keeps a copy of those weights
and the terms that await confirmation, and one worker of that host repeats them while steps go on.
A confirmation counts as an audit of the sample's step, however late it arrives. A mismatch makes
both hosts suspect.
"""

import logging
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from msgspec.structs import replace

from burstmesh.pool.audits.audit import Audit
from burstmesh.pool.audits.mismatches import MismatchLog, Result
from burstmesh.pool.audits.sampling import AuditSampler
from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.domains import get_confirmation_level, select_outside
from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.sources import Attempt, Task
from burstmesh.pool.weights.publisher import WeightPublisher
from burstmesh.pool.workers import WorkerManager
from burstmesh.training.partial import StepId
from burstmesh.training.shards import ChunkSet, ShardSet
from burstmesh.transfer import messages
from burstmesh.transfer.digests import hash_attempt_input
from burstmesh.transfer.sums import decode_terms
from burstmesh.transfer.weight_server import WeightServer

logger = logging.getLogger(__name__)

MAX_UNAUDITED_TURNS = 8
"""A step waits if a host's latest confirmed sample is older, however slow the link is."""


class _Weights(NamedTuple):
    step_id: StepId
    generation: int
    """It is negative, so no worker shares these weights with another, and no delta applies."""
    server: WeightServer


@dataclass(eq=False)
class _Sample:
    shards: ShardSet
    attempt_input: messages.AttemptInput
    role_id: int
    expected: dict[int, Result]
    """By position."""
    results: dict[int, Result] = field(default_factory=dict)


@dataclass(eq=False)
class _BackgroundRun:
    worker: Worker
    """The auditor, which has a slow link."""
    weights: _Weights
    samples: list[_Sample]
    advanced_at: float
    progress: list[tuple[int, float]] = field(default_factory=list)
    """The role id and fraction of each attempt that `worker` had reported at `advanced_at`."""

    def find_current_sample(self) -> _Sample | None:
        return next((s for s in self.samples if len(s.results) < len(s.expected)), None)


class BackgroundAuditor:
    def __init__(
        self,
        context: PoolContext,
        manager: WorkerManager,
        estimator: Estimator,
        publisher: WeightPublisher,
        sampler: AuditSampler,
        has_slow_link: Callable[[Worker], bool],
    ) -> None:
        self._context = context
        self._manager = manager
        self._estimator = estimator
        self._publisher = publisher
        self._sampler = sampler
        self._has_slow_link = has_slow_link
        self._are_equal = MismatchLog(context).are_equal
        self._pending: dict[_Sample, Worker] = {}
        """The deferred samples of this generation, and the workers that have computed them."""
        self._run: _BackgroundRun | None = None

    def defer_audit(self, audit: Audit, attempt: Attempt) -> bool:
        """Return whether the background takes over `audit`, which is overdue for `attempt`."""
        worker, presence, run = attempt.worker, self._manager.presence, self._run
        auditors, level = self._list_auditors(worker), presence.get_level(is_sample=True)
        if audit.reason or not (auditors and all(map(self._is_behind_slow_link, auditors))):
            return False
        if presence.has_independent([worker, *auditors], level):
            return False
        if max(map(self._sampler.count_unaudited_turns, attempt.lineage)) > MAX_UNAUDITED_TURNS:
            if not run:
                return False
            state = "waiting for weights" if run.worker.report.requested_weights else "computing"
            audit.background_wait = (
                f"follows the audit of step {run.weights.step_id.step} on {run.worker.name} "
                f"(host {run.worker.host.name}), {state}"
            )
        audit.deferred_worker = worker
        return True

    def handle_delivery(self, audit: Audit) -> None:
        """The totals with the terms of `audit` have left the pool."""
        if audit.originals and audit.deferred_worker and not self._run:
            self._pending[self._create_sample(audit)] = audit.deferred_worker

    def finish_generation(self) -> None:
        """Start a run for the deferred samples, while the publisher has this generation's weights.

        Only now may a worker overwrite the weights that others on its host have mapped.
        """
        pending, self._pending, context = self._pending, {}, self._context
        estimator, store = self._estimator, self._publisher.store
        if not pending or len(store.buffers) < len(store.sizes):
            return
        worker = max(pending.values(), key=self._sampler.count_unaudited_turns)
        if not (auditors := self._list_auditors(worker)):
            return
        worker = min(
            auditors, key=lambda w: (estimator.get_delay_s(w), estimator.estimate_shard_s(w))
        )
        generation = -context.create_id()
        weights = _Weights(context.step_id, generation, self._publisher.copy_weights(generation))
        self._run = _BackgroundRun(worker, weights, list(pending), context.get_time())
        estimator.reserved_worker = worker
        context.record_event("background_audit", worker)

    def preempt_run(self, tasks: Iterable[Task]) -> bool:
        """End the run if it delays a check among `tasks`. Return whether it has ended."""
        if not (run := self._run) or not any(self._is_delayed_by_run(t, run) for t in tasks):
            return False
        self._end_run(run)
        return True

    def update_run(self) -> None:
        """End a run that cannot finish, or whose worker a required audit may need."""
        if not (run := self._run):
            return
        report, now = run.worker.report, self._context.get_time()
        is_waiting = report.generation != run.weights.generation or report.requested_weights
        progress = [(attempt.role_id, attempt.fraction) for attempt in report.attempts]
        if is_waiting or progress != run.progress:
            run.advanced_at, run.progress = now, progress
        if (
            run.worker not in self._manager.ready
            or now - run.advanced_at > self._estimator.stuck_timeout_s
            or any(self._has_suspect(sample.expected.values()) for sample in run.samples)
        ):
            self._end_run(run)

    def override_state(self, worker: Worker, state: messages.DesiredState) -> messages.DesiredState:
        """Return `state`, with the run's generation and attempt if `worker` is reserved for it."""
        run = self._run
        if not (run and run.worker is worker and (sample := run.find_current_sample())):
            return state
        role_id, positions = sample.role_id, ChunkSet.from_indices(sample.expected)
        is_reported = any(report.role_id == role_id for report in worker.report.attempts)
        attempt = messages.AttemptSpec(
            messages.SourceSpec(role_id, role_id, positions, ()),
            sample.shards,
            is_audit=True,
            checkpoint=None,
            input=None if is_reported else sample.attempt_input,
        )
        return replace(
            state,
            generation=run.weights.generation,
            step_id=run.weights.step_id,
            weights=messages.WeightSpec((None,)),
            attempts=(attempt,),
        )

    def handle_message(self, worker: Worker, message: Any) -> bool:
        """Return whether `message` belongs to the run."""
        run = self._run
        if not (run and run.worker is worker and (sample := run.find_current_sample())):
            return False
        match message:
            case messages.WeightRequest(generation=run.weights.generation):
                run.weights.server.handle_request(worker.link, message)
            case messages.AuditResult():
                for role_id, checksum, norm in decode_terms(message.term).tolist()[:1]:
                    if role_id == sample.role_id and message.position in sample.expected:
                        result = Result((worker,), checksum, norm)
                        self._compare_result(run, sample, message.position, result)
            case messages.AttemptFailure(role_id=sample.role_id):
                if message.shard is not None:
                    self._handle_mismatch(run, sample.expected.values())
                self._end_run(run)
            case messages.CorruptWeights(generation=run.weights.generation):
                self._end_run(run)
                subject = f"copy of weight chunk {message.chunk_index}"
                self._manager.exclude_host(worker, f"holds a {subject} that contradicts its digest")
            case messages.WeightMismatch(generation=run.weights.generation):
                self._end_run(run)
            case _:
                return False
        return True

    def _list_auditors(self, worker: Worker) -> list[Worker]:
        level = self._manager.presence.get_level(is_sample=True)
        return select_outside(self._manager.list_computing(), [worker], level)

    def _is_behind_slow_link(self, worker: Worker) -> bool:
        report, context = worker.report, self._context
        is_current = report.generation == context.generation
        has_weights = is_current and len(report.held_weights) == len(context.layout.chunks)
        if self._run and self._run.worker is worker:
            return True
        return self._has_slow_link(worker) and not has_weights

    def _is_delayed_by_run(self, task: Task, run: _BackgroundRun) -> bool:
        """Return whether `task` is a check that needs the worker or the link of `run`."""
        if not task.avoided_workers:
            return False
        if task.role and not task.role.worker.report.requested_weights:
            return False
        workers = [task.role.worker] if task.role else self._manager.list_eligible(task)
        return {worker.memory_domain for worker in workers} == {run.worker.memory_domain}

    def _has_suspect(self, results: Iterable[Result]) -> bool:
        return any(map(self._manager.ledger.is_suspect, _list_workers(results)))

    def _create_sample(self, audit: Audit) -> _Sample:
        context, indices = self._context, audit.indices
        step, shards = context.step_id.step, ShardSet.from_range(indices.start, indices.stop)
        tokens = audit.assignment.encode_tokens(indices)
        settings, role_id = context.run.get_shard_settings(step), context.create_id()
        digest = hash_attempt_input(step, settings, shards, tokens)
        attempt_input = messages.AttemptInput(tokens, (), settings, digest, role_id)
        return _Sample(shards, attempt_input, role_id, dict(audit.originals))

    def _compare_result(
        self, run: _BackgroundRun, sample: _Sample, position: int, result: Result
    ) -> None:
        sample.results[position] = result
        if not self._are_equal(sample.expected[position], result):
            self._handle_mismatch(run, [sample.expected[position]])
            self._end_run(run)
        elif not run.find_current_sample():
            self._confirm_samples(run)
            self._end_run(run)

    def _confirm_samples(self, run: _BackgroundRun) -> None:
        confirmations = [
            (worker, position, get_confirmation_level([expected.lineage, (run.worker,)]))
            for sample in run.samples
            for position, expected in sample.expected.items()
            for worker in (expected.lineage[0], run.worker)
        ]
        self._sampler.add_past_confirmations(run.weights.step_id.step, confirmations)
        self._context.record_event("background_audit_done", run.worker)

    def _handle_mismatch(self, run: _BackgroundRun, expected: Iterable[Result]) -> None:
        """An excluded host explains the mismatch, and could never confirm the other one."""
        workers = [*_list_workers(expected), run.worker]
        if any(map(self._manager.is_excluded, workers)):
            return
        self._context.record_event("audit_mismatch", run.worker)
        logger.error(
            "step %d: the results of hosts %s differ in a background audit; steps up to %d may be "
            "wrong: check them with `burstmesh verify --recompute`",
            run.weights.step_id.step,
            ", ".join(dict.fromkeys(worker.host.name for worker in workers)),
            self._context.step_id.step,
        )
        level = get_confirmation_level([(worker,) for worker in workers])
        reason = "computed a result that another attempt contradicts"
        self._manager.ledger.add_suspects(workers, reason, level)

    def _end_run(self, run: _BackgroundRun) -> None:
        run.weights.server.handle_close(run.worker.link)
        self._run = self._estimator.reserved_worker = None


def _list_workers(results: Iterable[Result]) -> list[Worker]:
    return list(dict.fromkeys(worker for result in results for worker in result.lineage))
