"""Sets each attempt's thread count. A CPU set's cores go to its oldest step.

A chunk's sum needs every attempt, so one late attempt leaves the links idle, and then overloads
them. In a step's last round, the most advanced attempts therefore pause for the least advanced.
"""

from collections.abc import Collection, Sequence
from statistics import median_low

from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.scheduling.scheduler import Scheduler
from burstmesh.pool.scheduling.threads import divide_cores
from burstmesh.pool.sources import Attempt

_MAX_LAG = 0.15
"""In shards: by how much an attempt may lead another one of its CPU set."""
_MIN_LAG_INTERVALS = 3
"""The work of fewer report intervals is noise."""


def assign_threads(estimator: Estimator, schedulers: Sequence[Scheduler]) -> None:
    last_round_steps = {
        scheduler.step.step_id.step
        for scheduler in schedulers
        if all(task.lost_workers for task in scheduler.list_queued())
    }
    counts: dict[Attempt, int] = {}
    for cpu_set in dict.fromkeys(worker.cpu_set for worker in estimator.running):
        attempts = [a for a in estimator.get_remaining_works(cpu_set) if a.state != "blocked"]
        if len(attempts) > 1 or (attempts and cpu_set.core_count > 1):
            counts |= _divide_set(estimator, attempts, last_round_steps)
    for attempt in estimator.running.values():
        attempt.thread_count = counts.get(attempt, 1)


def _divide_set(
    estimator: Estimator, attempts: list[Attempt], last_round_steps: Collection[int]
) -> dict[Attempt, int]:
    """A sample counts as a typical attempt of the oldest step."""
    worker, counts = attempts[0].worker, dict[Attempt, int]()
    core_count, shard_s = worker.cpu_set.core_count, estimator.estimate_shard_s(worker)
    steps = sorted({a.step for a in attempts if a.task.is_awaited}) or [attempts[0].step]
    for step in steps:
        members = [a for a in attempts if (a.step if a.task.is_awaited else steps[0]) == step]
        active = [attempt for attempt in members if _can_use_threads(estimator, attempt)]
        core_count -= len(members) - len(active)
        typical_work = median_low([a.remaining_work for a in active if a.task.is_awaited] or [0.0])
        works = [a.remaining_work if a.task.is_awaited else typical_work for a in active]
        max_work = max(works, default=0.0)
        max_lag = max(_MAX_LAG, _MIN_LAG_INTERVALS * estimator.report_interval_s / shard_s)
        if step not in last_round_steps:
            max_lag += 2 * max_work  # Queued shards wait for the workers that would pause.
        thread_counts = divide_cores(works, core_count, estimator.max_threads, max_lag)
        core_count -= sum(thread_counts)
        for attempt, work, thread_count in zip(active, works, thread_counts, strict=True):
            # The kernel divides the cores among level attempts, which needs no messages.
            is_level = step == steps[0] and max_work - work < max_lag / 2
            counts[attempt] = max(thread_count, int(is_level))
    return counts


def _can_use_threads(estimator: Estimator, attempt: Attempt) -> bool:
    """Any other attempt keeps one core. A new one computes before its first report."""
    worker = attempt.worker
    if attempt.state == "waiting" and (
        worker.report.requested_weights
        or worker.report.generation != worker.generation
        or estimator.get_stall_s(attempt) > estimator.report_interval_s
    ):
        return False
    return not estimator.is_impaired(attempt)
