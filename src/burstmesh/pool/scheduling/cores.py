"""Sets each attempt's thread count. The attempts of both open steps share their CPU set's cores."""

import math
from collections.abc import Sequence
from statistics import median_low

from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.scheduling.scheduler import Scheduler
from burstmesh.pool.scheduling.threads import divide_threads, prefer_late_attempts, share_cores
from burstmesh.pool.sources import Attempt

_MAX_LAG = 0.25
"""In shards: how much later than the typical CPU set an attempt of the older step may end."""


def assign_threads(estimator: Estimator, schedulers: Sequence[Scheduler]) -> None:
    """`schedulers` are those of the open steps, oldest first."""
    last_round_steps = {
        scheduler.step.step_id.step
        for scheduler in schedulers
        if all(task.lost_workers or task.is_audit for task in scheduler.list_queued())
    }
    oldest_step = schedulers[0].step.step_id.step
    cpu_sets = dict.fromkeys(worker.cpu_set for worker in estimator.running)
    deadline = math.inf
    if len(schedulers) > 1 and cpu_sets and oldest_step in last_round_steps:
        works = (estimator.get_remaining_works(cpu_set, oldest_step) for cpu_set in cpu_sets)
        deadline = median_low(max(w.values(), default=0.0) for w in works) + _MAX_LAG
    thread_counts: dict[Attempt, int] = {}
    for cpu_set in cpu_sets:
        attempts = list(estimator.get_remaining_works(cpu_set))
        limits = (cpu_set.core_count, estimator.max_threads)
        older = [a for a in attempts if a.step == oldest_step and a.state != "blocked"]
        newer = [a for a in attempts if a.step != oldest_step]
        if older and newer:
            demands = [
                math.ceil(a.remaining_work / deadline) if _can_use_threads(estimator, a) else 1
                for a in older
            ]
            attempts, works_left = older + newer, [a.remaining_work for a in older + newer]
            counts = share_cores(works_left, demands, *limits)
        else:
            works_left = [attempt.remaining_work for attempt in attempts]
            counts = divide_threads(works_left, *limits)
            indices = [i for i, a in enumerate(attempts) if _can_use_threads(estimator, a)]
            if indices and attempts[0].step in last_round_steps:
                retry_indices = [i for i, a in enumerate(attempts) if a.task.lost_workers]
                prefer_late_attempts(works_left, counts, indices, *limits, retry_indices)
        thread_counts |= zip(attempts, counts, strict=True)
    for attempt in estimator.running.values():
        attempt.thread_count = thread_counts.get(attempt, 1)


def _can_use_threads(estimator: Estimator, attempt: Attempt) -> bool:
    """A new attempt computes a report interval before its first report, if it has weights."""
    report = attempt.worker.report
    is_current = report.generation == attempt.worker.generation
    is_starting = attempt.report is None and is_current and not report.requested_weights
    can_compute = is_starting or attempt.state == "computing" or not attempt.thread_count
    return can_compute and not estimator.is_impaired(attempt)
