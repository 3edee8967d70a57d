"""Repeats the shards that the leader or another lab asks for, and returns only their checksums."""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from burstmesh.pool.audits.deliveries import DeliveryLog
from burstmesh.pool.audits.repetitions import RepetitionJob, RepetitionRunner
from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.scheduling.cpu_sets import get_task_limits
from burstmesh.pool.sources import Assignment
from burstmesh.training.codec import CHECKSUM_MODULUS
from burstmesh.training.norm_summary import RepeatedTerm, RepetitionResult


class RepetitionRequests:
    """Belongs to one step. Calls `on_result` once for each range, unless the step closes first."""

    def __init__(
        self,
        context: PoolContext,
        runner: RepetitionRunner,
        deliveries: DeliveryLog,
        on_result: Callable[[range, RepetitionResult], None],
    ) -> None:
        self.pending: dict[range, list[RepetitionJob]] = {}
        """Each range is divided into tasks that fit this pool's memory plan."""
        self.required: set[range] = set()
        self._context = context
        self._runner = runner
        self._deliveries = deliveries
        self._on_result = on_result

    def add_request(
        self, step: int, indices: range, tokens: NDArray[np.int32], is_required: bool
    ) -> None:
        context, all_chunks = self._context, (1 << len(self._context.chunks)) - 1
        assignment = Assignment(context.create_id(), indices, tokens, all_chunks, step)
        size = get_task_limits(context, step).largest
        jobs = [
            RepetitionJob(
                assignment=assignment,
                indices=(part := indices[offset : offset + size]),
                producers=dict.fromkeys(self._deliveries.list_producers(step, part)),
                created_at=context.get_time(),
            )
            for offset in range(0, len(indices), size)
        ]
        self.pending.setdefault(indices, jobs)
        if is_required:
            self.required.add(indices)

    def start_repetitions(self, idle: list[Worker], is_awaited: bool) -> None:
        due = (jobs for key, jobs in self.pending.items() if (key in self.required) == is_awaited)
        for job in [job for jobs in due for job in jobs]:
            self._runner.start_next_attempt(job, idle, is_awaited)

    def deliver_results(self) -> None:
        for indices, jobs in list(self.pending.items()):
            for job in jobs:
                self._runner.remove_untrusted_repetitions(job)
            if indices in self.pending and all(map(self._runner.is_finished, jobs)):
                del self.pending[indices]
                result = self._build_result(jobs)
                for job in jobs:
                    self._runner.stop_repetitions(job, job.repetitions)
                self._on_result(indices, result)

    def close(self) -> None:
        while self.pending:
            for job in self.pending.popitem()[1]:
                self._runner.stop_repetitions(job, job.repetitions)

    def _build_result(self, jobs: list[RepetitionJob]) -> RepetitionResult:
        """Of a task's repetitions, each chunk takes the smallest: a gross error is too large."""
        choices = [[r for r in job.repetitions if r.is_complete and r.is_finite] for job in jobs]
        terms = []
        for index in range(len(self._context.chunks)):
            parts = [
                min(finite, key=lambda r: r.terms[index].norm) if finite else job.repetitions[0]
                for job, finite in zip(jobs, choices, strict=True)
            ]
            attempts = [attempt for part in parts for attempt in part.attempts]
            self._deliveries.add_result(
                jobs[0].assignment.step, index, attempts, is_repetition=True
            )
            if all(choices):
                checksum = sum(part.terms[index].checksum for part in parts) % CHECKSUM_MODULUS
                terms.append(RepeatedTerm(checksum, max(part.terms[index].norm for part in parts)))
        return tuple(terms)
