"""Computes shards again, on a worker that is as independent of their producers as possible."""

import math
from collections import Counter
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from enum import IntEnum

from burstmesh.pool.context import Worker
from burstmesh.pool.domains import is_independent
from burstmesh.pool.scheduling.scheduler import Scheduler
from burstmesh.pool.services import PoolServices
from burstmesh.pool.sources import Assignment, Attempt, Task
from burstmesh.pool.workers import RESTART_TIMEOUT_S
from burstmesh.training.norm_summary import RepeatedTerm
from burstmesh.transfer.messages import AuditResult
from burstmesh.transfer.sums import decode_terms

_SLOW_FACTOR = 1.5
"""A worker that needs this many times the median for a shard may not finish within a step."""
_TIMEOUT_TASK_COUNT = 16
"""After this many task durations without any finished repetition, any worker may compute one."""


class Distance(IntEnum):
    """How far a repetition is from the worker that it checks."""

    SAME_WORKER = 0
    SAME_MACHINE = 1
    OTHER_MACHINE = 2
    """It may still be another container on that kernel, or that machine after a reboot."""
    INDEPENDENT = 3


def get_distance(worker: Worker, producer: Worker) -> Distance:
    if is_independent(worker, producer):
        return Distance.INDEPENDENT
    if worker.machine_id != producer.machine_id:
        return Distance.OTHER_MACHINE
    return Distance.SAME_WORKER if worker is producer else Distance.SAME_MACHINE


@dataclass(eq=False)
class Repetition:
    """Chunk sets are bit masks of gradient indices."""

    task: Task | None
    """None if another lab computes it."""
    is_trusted: bool = True
    """False on a quarantined host, whose results confirm nothing."""
    attempts: dict[Attempt, None] = field(default_factory=dict)
    """Those that have returned a term or a failure."""
    terms: dict[int, RepeatedTerm] = field(default_factory=dict)
    chunks: int = 0
    compared_chunks: int = 0
    differing_index: int | None = None
    """The first chunk that has been found to differ from the original."""
    is_finite: bool = True
    is_complete: bool = False

    @property
    def workers(self) -> list[Worker]:
        """Those that may have affected the result."""
        return list(dict.fromkeys(w for attempt in self.attempts for w in attempt.lineage))

    def add_term(self, gradient_index: int, term: RepeatedTerm) -> None:
        self.terms[gradient_index] = term
        self.chunks |= 1 << gradient_index


@dataclass(eq=False, kw_only=True)
class RepetitionJob:
    """Consecutive shards, and their repetitions that are running or complete."""

    assignment: Assignment
    indices: range
    producers: dict[Worker, None]
    """The workers whose results the repetitions check."""
    created_at: float
    needs_equal_bits: bool = False
    """Only a worker of the producers' CPU type may repeat it."""
    machine_id: str | None = None
    """If set, the next repetition must be on that machine."""
    repetitions: list[Repetition] = field(default_factory=list)

    def accepts_worker(self, worker: Worker) -> bool:
        has_type = not self.needs_equal_bits or all(
            producer.cpu_type == worker.cpu_type for producer in self.producers
        )
        return has_type and self.machine_id in (None, worker.machine_id)


class RepetitionRunner:
    """Belongs to one step. A repetition is a task whose attempts this class starts."""

    def __init__(self, pool: PoolServices, scheduler: Scheduler) -> None:
        self._context, self._manager, self._estimator = pool.context, pool.manager, pool.estimator
        self._usage, self._rotation, self._hosts = pool.usage, pool.rotation, pool.hosts
        self._scheduler = scheduler
        self._running: dict[Task, Repetition] = {}
        self._progress_at = -math.inf
        self._has_timed_out = False
        self._loss_counts: Counter[str] = Counter()
        """By machine id: the attempts that have ended without their last result."""
        self._candidates: list[Worker] = []
        """Each machine's two oldest trusted workers, which stand for its others."""

    def update_candidates(self) -> None:
        """Call this before `list_unchecked`. A host whose workers restart still counts."""
        machines: dict[str, list[Worker]] = {}
        for worker in self._manager.list_repeating():
            machines.setdefault(worker.machine_id, []).append(worker)
        for worker in self._manager.list_recently_lost():
            machines.setdefault(worker.machine_id, [worker])
        self._candidates = [worker for workers in machines.values() for worker in workers[:2]]
        awaits_older_step = self._scheduler.step.memory_domains is not None
        if awaits_older_step or self._manager.audit_launches.is_starting:
            self._progress_at = self._context.get_time()

    def find_distance(self, job: RepetitionJob, producer: Worker) -> Distance | None:
        """Return the greatest distance from `producer` at which the pool can repeat `job`."""
        workers = filter(job.accepts_worker, self._candidates)
        return max((get_distance(worker, producer) for worker in workers), default=None)

    def needs_other_host(self, job: RepetitionJob, producer: Worker) -> bool:
        """A host that may be a recorded one does not confirm itself, even if it is the only one."""
        is_exact = job.needs_equal_bits and self._context.model.engine == "native"
        return is_exact and self._hosts.may_be_recorded(producer)

    def is_finished(self, job: RepetitionJob) -> bool:
        return any(r.is_complete for r in job.repetitions) and not self.list_unchecked(job)

    def list_unchecked(self, job: RepetitionJob) -> list[Worker]:
        """Return the producers that have no complete repetition at their greatest distance."""
        results = [r.workers for r in job.repetitions if r.is_complete]
        return [
            producer
            for producer in job.producers
            if not any(all(self._can_check(job, w, producer) for w in ws) for ws in results)
        ]

    def remove_untrusted_repetitions(self, job: RepetitionJob) -> None:
        for repetition in [r for r in job.repetitions if r.task and r.is_trusted]:
            attempts = repetition.task.assignment.attempts if repetition.task else ()
            if not all(self._manager.is_trusted(attempt.worker) for attempt in attempts):
                self.stop_repetitions(job, [repetition])

    def start_next_attempt(self, job: RepetitionJob, idle: list[Worker], is_awaited: bool) -> None:
        """Start, resume or move a repetition of `job`, on a worker that it takes from `idle`."""
        shard_s = self._estimator.median_shard_s or math.inf
        timeout_s = RESTART_TIMEOUT_S + _TIMEOUT_TASK_COUNT * shard_s * len(job.indices)
        waited_s = self._context.get_time() - max(job.created_at, self._progress_at)
        pending = next((r for r in job.repetitions if not r.is_complete), None)
        task = pending.task if pending else None
        attempt = task.role if task else None
        if task:
            task.is_awaited = is_awaited
        if attempt and attempt.worker.is_audit_worker:
            self._manager.audit_launches.request_worker(is_awaited)
        if attempt and not (is_awaited and self._estimator.is_impaired(attempt)):
            return
        producers = self.list_unchecked(job)
        if job.repetitions and not (producers or pending):
            return
        if any(self.find_distance(job, w) is not Distance.INDEPENDENT for w in producers):
            self._manager.audit_launches.request_worker(is_awaited)
            if self._manager.audit_launches.is_starting:
                return
        self._has_timed_out |= is_awaited and waited_s > timeout_s
        workers = [
            worker
            for worker in filter(job.accepts_worker, idle)
            if all(self._can_check(job, worker, producer) for producer in producers[:1])
        ]
        worker = self.choose_worker(workers, producers)
        if not worker or (attempt and not self._is_slower_than_restart(attempt, worker)):
            return
        idle.remove(worker)
        if not (pending and task):
            self.start_repetition(job, worker, is_awaited)
            return
        if attempt:
            self._scheduler.fail_attempt(attempt)
        self._loss_counts[task.assignment.attempts[-1].worker.machine_id] += 1
        task.restrict_chunks(~pending.chunks)
        self._scheduler.start_attempt(task, worker)

    def start_repetition(self, job: RepetitionJob, worker: Worker, is_awaited: bool) -> None:
        """It has an assignment of its own, so that it can outlast that of `job`."""
        assignment, indices = job.assignment, job.indices
        fields = (indices, assignment.get_tokens(indices), assignment.gradient_indices)
        own = Assignment(self._context.create_id(), *fields, assignment.step)
        task = own.create_task(self._context.create_id())
        task.is_audit, task.is_awaited = True, is_awaited
        self._scheduler.audit_tasks.append(task)
        self._scheduler.start_attempt(task, worker)
        self._running[task] = Repetition(task, self._manager.is_trusted(worker))
        job.repetitions.append(self._running[task])
        self._rotation.add_participant(worker)

    def stop_repetitions(self, job: RepetitionJob, repetitions: Iterable[Repetition]) -> None:
        for repetition in list(repetitions):
            job.repetitions.remove(repetition)
            self._remove_task(repetition)

    def handle_result(self, worker: Worker, message: AuditResult) -> bool:
        """Return whether a repetition is now complete."""
        for attempt_id, checksum, norm, *_ in decode_terms(message.term).tolist()[:1]:
            attempt, index = self._scheduler.attempts.get(attempt_id), message.gradient_index
            repetition = self._running.get(attempt.task) if attempt else None
            if attempt and repetition and attempt.worker is worker and attempt.chunks >> index & 1:
                repetition.add_term(index, RepeatedTerm(checksum, norm))
                repetition.attempts[attempt] = None
                if repetition.chunks == attempt.task.assignment.gradient_indices:
                    attempt.task.restrict_chunks(0)
                    self._finish_repetition(repetition)
                return repetition.is_complete
        return False

    def handle_range_error(self, attempt: Attempt) -> None:
        repetition = self._running[attempt.task]
        repetition.is_finite, repetition.attempts = False, {attempt: None}
        self._finish_repetition(repetition)

    def choose_worker(
        self, workers: Iterable[Worker], producers: Collection[Worker]
    ) -> Worker | None:
        """Return the one of `workers` that is farthest from `producers`, and delays the least."""
        estimator = self._estimator
        max_shard_s = _SLOW_FACTOR * (estimator.median_shard_s or math.inf)

        def get_priority(worker: Worker) -> tuple[float, ...]:
            is_slow = estimator.is_throttled(worker) or estimator.get_link_delay_s(worker) > 0
            attempt_count = len(estimator.get_remaining_works(worker.cpu_set))
            return (
                self._has_timed_out * self._loss_counts[worker.machine_id],
                -min((get_distance(worker, producer) for producer in producers), default=0),
                is_slow or estimator.estimate_shard_s(worker) > max_shard_s,
                attempt_count >= worker.cpu_set.core_count,
                *self._rotation.get_rank(worker),
            )

        return min(workers, key=get_priority, default=None)

    def _can_check(self, job: RepetitionJob, worker: Worker, producer: Worker) -> bool:
        distance = get_distance(worker, producer)
        if distance < Distance.OTHER_MACHINE and self.needs_other_host(job, producer):
            return False
        if self._has_timed_out or distance is Distance.INDEPENDENT:
            return True
        return distance >= (self.find_distance(job, producer) or Distance.SAME_WORKER)

    def _is_slower_than_restart(self, attempt: Attempt, spare: Worker) -> bool:
        restart_s = attempt.work * self._estimator.estimate_shard_s(spare)
        remaining_s = self._estimator.estimate_remaining_s(attempt)
        return remaining_s > _SLOW_FACTOR * (restart_s + self._estimator.get_delay_s(spare))

    def _finish_repetition(self, repetition: Repetition) -> None:
        repetition.is_complete = True
        if repetition.is_trusted:
            self._progress_at = self._context.get_time()
        self._remove_task(repetition)

    def _remove_task(self, repetition: Repetition) -> None:
        if (task := repetition.task) and self._running.pop(task, None):
            self._usage.close_assignment(task.assignment, self._scheduler)
            self._scheduler.remove_task(task)
