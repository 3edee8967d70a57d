"""Sets each attempt's thread count. The attempts of both open steps share their CPU set's cores."""

import math
from collections.abc import Sequence
from statistics import median_low

from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.scheduling.scheduler import Scheduler
from burstmesh.pool.scheduling.threads import (
    count_needed_threads,
    divide_threads,
    prefer_late_attempts,
    share_cores,
)
from burstmesh.pool.sources import Attempt

_MAX_LAG = 0.1
"""In shards: how far behind the typical CPU set the older step's attempts keep a single thread."""


def assign_threads(estimator: Estimator, schedulers: Sequence[Scheduler]) -> None:
    """`schedulers` are those of the open steps, oldest first."""
    last_round_steps = {
        scheduler.step.step_id.step
        for scheduler in schedulers
        if all(task.lost_workers for task in scheduler.list_queued())
    }
    oldest_step, typical_work = schedulers[0].step.step_id.step, math.inf
    cpu_sets = dict.fromkeys(worker.cpu_set for worker in estimator.running)
    if len(schedulers) > 1 and cpu_sets and oldest_step in last_round_steps:
        set_works = (estimator.get_remaining_works(cpu_set, oldest_step) for cpu_set in cpu_sets)
        typical_work = median_low(max(works.values(), default=0.0) for works in set_works)
    thread_counts: dict[Attempt, int] = {}
    for cpu_set in cpu_sets:
        limits, running = (
            (cpu_set.core_count, estimator.max_threads),
            estimator.get_remaining_works(cpu_set),
        )
        older = [a for a in running if a.step == oldest_step]
        newer = [a for a in running if a.step != oldest_step and not (older and _lacks_weights(a))]
        older = [a for a in older if not (newer and a.state == "blocked")]
        attempts = older + newer
        # A sample that has started late gets no more threads than the attempts that a step awaits.
        max_work = max((a.remaining_work for a in attempts if a.task.is_awaited), default=math.inf)
        works = [min(attempt.remaining_work, max_work) for attempt in attempts]
        indices = [i for i, a in enumerate(attempts) if _can_use_threads(estimator, a)]
        retry_indices = [i for i, a in enumerate(attempts) if a.task.lost_workers]
        if older and newer:
            demands = [
                count_needed_threads(works[i], typical_work + _MAX_LAG, i in retry_indices)
                if i in indices
                else 1
                for i in range(len(older))
            ]
            counts = share_cores(works, demands, *limits)
        else:
            counts = divide_threads(works, *limits)
            if indices and attempts[0].step in last_round_steps:
                prefer_late_attempts(works, counts, indices, *limits, retry_indices)
        thread_counts |= zip(attempts, counts, strict=True)
    for attempt in estimator.running.values():
        attempt.thread_count = thread_counts.get(attempt, 1)


def _lacks_weights(attempt: Attempt) -> bool:
    return attempt.state == "waiting" and bool(attempt.worker.report.requested_weights)


def _can_use_threads(estimator: Estimator, attempt: Attempt) -> bool:
    """A new attempt computes a report interval before its first report, if it has weights."""
    report = attempt.worker.report
    is_current = report.generation == attempt.worker.generation
    is_starting = attempt.report is None and is_current and not report.requested_weights
    can_compute = is_starting or attempt.state == "computing" or not attempt.thread_count
    return can_compute and attempt.task.is_awaited and not estimator.is_impaired(attempt)
