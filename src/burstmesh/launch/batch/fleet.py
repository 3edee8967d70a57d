"""Decides which pilot jobs to submit and to cancel. It has no I/O, and no state that must survive.

The batch system's queue is the only record of the jobs: a job's name has all that a restarted peer
needs to know about it.
"""

import logging
import math
from collections import Counter, deque
from collections.abc import Mapping, Sequence
from typing import Literal, NamedTuple

logger = logging.getLogger(__name__)

MIN_POOL_SHARE = 0.75
MIN_QUEUED_JOBS = 4
"""More jobs wait in the queue only while as many run."""
START_TIMEOUT_S = 600.0
"""A job that runs for this long without a ready worker is cancelled."""
MIN_BACKOFF_S = 2.0
MAX_BACKOFF_S = 600.0
_MIN_LEAD_S = 120.0


class Job(NamedTuple):
    name: str
    job_id: str
    state: Literal["queued", "running", "failed"]
    remaining_s: float
    """Until the time limit of a running job."""
    reason: str
    """Why the job is queued, or has failed."""
    worker_count: int
    is_outdated: bool = False
    """Its settings or its credential are not those that a new job would get."""


class JobFleet:
    def __init__(self, walltime_s: float) -> None:
        self.last_error: str | None = None
        """The cause of the current backoff."""
        self.unproven: dict[str, float] = {}
        """The time of each submission whose job has not had a ready worker yet."""
        self._walltime_s = walltime_s
        self._start_delays_s: deque[float] = deque(maxlen=8)
        self._ready_counts: dict[str, int] = {}
        """The maximum for each job, since its pilot replaces the workers that die."""
        self._unready_since: dict[str, float] = {}
        self._retiring: set[str] = set()
        self._cancelled: set[str] = set()
        self._backoff_s = 0.0
        self._failed_at = -math.inf

    def handle_ready(self, worker_counts: Mapping[str, int], now: float) -> None:
        """`worker_counts` has the ready workers of each job that has any."""
        self._ready_counts = {
            name: max(count, self._ready_counts.get(name, 0))
            for name, count in worker_counts.items()
        }
        for name in self.unproven.keys() & worker_counts.keys():
            submitted_at = self.unproven.pop(name)
            self._start_delays_s.append(now - submitted_at)
            if submitted_at >= self._failed_at:
                self._backoff_s, self.last_error = 0.0, None

    def handle_failure(self, error: str, now: float, name: str = "") -> None:
        """Jobs that were submitted together double the backoff only once."""
        if self.unproven.pop(name, now) >= self._failed_at:
            self._backoff_s = min(max(2 * self._backoff_s, MIN_BACKOFF_S), MAX_BACKOFF_S)
            self._failed_at = now
        if error != self.last_error:
            logger.error("pilot jobs back off after: %s", error)
        self.last_error = error

    def plan_changes(
        self, jobs: Sequence[Job], sizes: Sequence[int], now: float
    ) -> tuple[list[Job], list[int]]:
        """Return the jobs to cancel, and the worker count of each job to submit.

        `sizes` has the worker count of each job that the pool needs.
        """
        names, ready_counts = {job.name for job in jobs}, self._ready_counts
        self._cancelled &= names
        self._retiring &= names
        self._cancel_failed_jobs(jobs, ready_counts, now)
        live = [job for job in jobs if job.name not in self._cancelled]
        live.sort(key=lambda job: int(job.job_id))
        # The jobs that are worth most come first: they work, and have the most time left.
        live.sort(key=lambda j: (j.name not in ready_counts, j.state != "running", -j.remaining_s))
        overdue = self._retire_jobs([job for job in live if job.name in ready_counts], len(sizes))
        missing = Counter(sizes)
        for job in live:
            if job.name in self._retiring and job.name in ready_counts:
                continue
            if missing[job.worker_count] and not (job.is_outdated or job.name in self._retiring):
                missing[job.worker_count] -= 1
            else:
                self._cancelled.add(job.name)

        ready = [j for j in live if j.name in ready_counts and j.name not in self._cancelled]
        total_count, target_count = sum(ready_counts[job.name] for job in ready), sum(sizes)
        for job in reversed([job for job in ready if job.name in self._retiring]):
            # In a full cluster or at a quota, a successor starts only after this job has ended.
            rest_count = total_count - ready_counts[job.name]
            is_affordable = rest_count >= MIN_POOL_SHARE * target_count or (
                total_count >= target_count and len(ready) > 1
            )
            if rest_count >= target_count or (job.name in overdue and is_affordable):
                self._cancelled.add(job.name)
                total_count = rest_count
        for name in self._cancelled:
            self.unproven.pop(name, None)

        states = Counter(job.state for job in live if job.name not in self._cancelled)
        room = max(MIN_QUEUED_JOBS, states["running"]) - states["queued"]
        if self._backoff_s:  # One job at a time is a probe.
            is_probing = any(time >= self._failed_at for time in self.unproven.values())
            room = int(now >= self._failed_at + self._backoff_s and not is_probing)
        cancelled = [job for job in jobs if job.name in self._cancelled]
        return cancelled, list(missing.elements())[: max(0, room)]

    def _cancel_failed_jobs(
        self, jobs: Sequence[Job], ready_counts: Mapping[str, int], now: float
    ) -> None:
        self._unready_since = {
            job.name: self._unready_since.get(job.name, now)
            for job in jobs
            if job.state == "running" and job.name not in ready_counts
        }
        for job in jobs:
            is_hung = now - self._unready_since.get(job.name, now) > START_TIMEOUT_S
            if (is_hung or job.state == "failed") and job.name not in self._cancelled:
                self._cancelled.add(job.name)
                if is_hung or job.name in self.unproven:
                    hang = f"a job has run for {START_TIMEOUT_S:g} s without a ready worker"
                    self.handle_failure(hang if is_hung else job.reason, now, job.name)

    def _retire_jobs(self, ready: Sequence[Job], job_count: int) -> set[str]:
        """Mark the jobs that need a successor now, and return those whose lifetime is over.

        `ready` has the latest time limit first. Jobs that have started together get lifetimes
        from half of the walltime to all of it, so their successors' limits are staggered.
        """
        spacing_s = self._walltime_s / 2 / max(1, job_count, len(ready))
        lead_s = _MIN_LEAD_S + self._walltime_s / 20 + 1.5 * max(self._start_delays_s, default=0)
        lifetime_s, overdue = math.inf, set()
        for job in ready:
            lifetime_s = min(job.remaining_s, lifetime_s - spacing_s)
            if lifetime_s < min(lead_s, self._walltime_s / 3) or job.is_outdated:
                self._retiring.add(job.name)
            if lifetime_s <= 0:
                overdue.add(job.name)
        return overdue
