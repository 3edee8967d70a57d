"""Gives idle workers the lower stages of attempts that started too late to end with the others."""

from statistics import median_high

from burstmesh.pool import division
from burstmesh.pool.records import Attempt, WorkerRecord
from burstmesh.pool.speed import SpeedModel
from burstmesh.pool.state import PoolState

_MIN_GAIN = 0.08
"""In units of one shard's time."""


def assist_late_attempts(state: PoolState, speed: SpeedModel) -> bool:
    """Start assistants. Return whether some late attempt still waits for idle workers."""
    shard_s = speed.shard_s
    if not shard_s or speed.has_short_tasks or not state.plan.keeps_weights:
        return False
    tasks = dict.fromkeys(state.shard_tasks.values())
    start_times = [task.started_at for task in tasks if task.started_at is not None]
    deadline = min(start_times, default=0.0) + _MIN_GAIN * shard_s
    attempts = [worker.running for worker in state.workers if worker.running]
    late = [a for a in attempts if a.started_at > deadline and _is_only_attempt(a)]
    if not late:
        return False
    remaining_times = [
        min(map(speed.estimate_remaining_time, task.attempts), default=0.0)
        for task in tasks
        if task.started_at is not None and all(a.started_at <= deadline for a in task.attempts)
    ]
    usual_time = median_high(remaining_times or [0.0]) / shard_s
    spares = [
        worker
        for worker in state.workers
        if not worker.running and worker.is_healthy and speed.has_most_weights(worker)
    ]
    spares.sort(key=lambda worker: (len(worker.nodes), worker.relative_time))
    for attempt in sorted(late, key=speed.estimate_remaining_time, reverse=True):
        remaining_time = speed.project_remaining_time(attempt) / shard_s
        share = division.estimate_resumed_share(state.layout, attempt.task)
        end_times = [
            division.estimate_assisted_time(remaining_time, share, count + 1)
            for count in range(division.MAX_ASSISTANTS)
        ]
        if remaining_time < max(usual_time, end_times[-1]) + _MIN_GAIN:
            continue
        count = 1 + sum(end_time > usual_time for end_time in end_times[:-1])
        if len(spares) < count:
            return True
        _start_assistants(state, attempt, spares[:count], remaining_time, end_times[count - 1])
        del spares[:count]
    return False


def _is_only_attempt(attempt: Attempt) -> bool:
    """Return whether `attempt` is the only healthy one of a task with one shard."""
    task = attempt.task
    healthy = [other for other in task.attempts if other.worker.is_healthy]
    return healthy == [attempt] and len(task.shards) == 1 and not task.range_errors


def _start_assistants(
    state: PoolState,
    attempt: Attempt,
    workers: list[WorkerRecord],
    remaining_time: float,
    end_time: float,
) -> None:
    parts = division.divide_chunks(state.layout, attempt.task, remaining_time, len(workers))
    for worker, chunks in zip(workers, parts, strict=False):
        state.record_event("assistant", worker)
        state.start_attempt(attempt.task, worker, chunks, end_time)
