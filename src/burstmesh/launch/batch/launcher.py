"""Keeps a peer's pilot jobs in a batch system. The commands run off the event thread."""

import contextlib
import hashlib
import logging
import os
import secrets
import threading
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from pathlib import Path

import msgspec

from burstmesh.config.launcher import LauncherConfig
from burstmesh.errors import InputError
from burstmesh.launch.batch.fleet import Job, JobFleet
from burstmesh.launch.batch.pilot_job import PilotJobTemplate
from burstmesh.launch.batch.systems import BATCH_SYSTEMS, JobRequest
from burstmesh.runtime import Runtime

logger = logging.getLogger(__name__)

JOBS_DIRECTORY_NAME = "jobs"
MIN_POLL_INTERVAL_S = 1.0
MAX_POLL_INTERVAL_S = 30.0
"""The interval doubles up to this while nothing changes, since a cluster shares its controller."""
CLOSE_TIMEOUT_S = 8.0
KEPT_LOG_COUNT = 20
"""Of jobs that have ended."""


class JobStatus(msgspec.Struct, frozen=True):
    running_count: int
    queued_count: int
    queue_reason: str | None
    error: str | None


class BatchLauncher:
    """A job's name is burstmesh-OWNER-SETTINGS-WORKERS-NONCE, and is also its credential's name."""

    def __init__(
        self,
        runtime: Runtime,
        config: LauncherConfig,
        peer_directory: Path,
        identity: str,
        issue_token: Callable[[str], str],
    ) -> None:
        """`identity` differs between two peers that have one path on different machines."""
        self._runtime, self._config, self._issue_token = runtime, config, issue_token
        self._directory = peer_directory.resolve() / JOBS_DIRECTORY_NAME
        self._system = BATCH_SYSTEMS[config.kind](config, self._directory)
        self._prefix = f"burstmesh-{_hash_text(f'{identity} {self._directory}')}-"
        self._fleet = JobFleet(config.walltime_s)
        self._jobs: list[Job] = []
        self._list_error: str | None = None
        self._sizes: list[int] = []
        self._ready_names: set[str] = set()
        self._is_busy = self._is_closed = False
        self._polled_at, self._interval_s = runtime.get_time(), 0.0
        self._lock = threading.Lock()
        """Held during a submission, so that none follows `close`."""

    def get_status(self) -> JobStatus:
        states = Counter(job.state for job in self._jobs)
        reason = next((job.reason for job in self._jobs if job.state == "queued"), None)
        error = self._list_error or self._fleet.last_error
        return JobStatus(states["running"], states["queued"], reason, error)

    def update_jobs(
        self,
        desired_count: int,
        max_count: int,
        ready_counts: Mapping[str, int],
        template: PilotJobTemplate,
        generation: int,
    ) -> None:
        """Call this about once a second. `ready_counts` has the ready workers by credential."""
        now, size = self._runtime.get_time(), self._config.workers_per_job
        sizes = [min(size, max_count - first) for first in range(0, desired_count, size)]
        if (sizes, set(ready_counts)) != (self._sizes, self._ready_names):
            self._interval_s = min(self._interval_s, MIN_POLL_INTERVAL_S)
        self._sizes, self._ready_names, self._template = sizes, set(ready_counts), template
        self._settings_id = _hash_text(f"{generation} {template.describe_settings()}")[:6]
        self._fleet.handle_ready(ready_counts, now)
        if not self._is_busy and now >= self._polled_at + self._interval_s:
            self._is_busy = True
            poll = partial(self._poll_jobs, set(self._fleet.unproven))
            self._runtime.submit("jobs", poll, self._plan_changes, self._handle_list_error)

    def close(self) -> None:
        """Cancel all jobs. Those that this misses end at their idle timeout."""
        self._is_closed, self._system.timeout_s = True, CLOSE_TIMEOUT_S
        self._lock.acquire(timeout=CLOSE_TIMEOUT_S)
        try:
            if jobs := self._system.list_jobs(self._prefix):
                self._system.cancel_jobs([job.job_id for job in jobs])
            self._remove_files(set())
        except (InputError, OSError) as error:
            logger.error("cannot cancel the jobs %s*: %s", self._prefix, error)

    def _poll_jobs(self, unproven_names: set[str]) -> tuple[list[Job], dict[str, str]]:
        """Return the jobs, and the last output of each of `unproven_names` that has ended."""
        jobs, outputs = self._system.list_jobs(self._prefix), {}
        names = {job.name for job in jobs}
        for name in unproven_names - names:
            outputs[name] = f"no output in {self._directory}"
            with contextlib.suppress(OSError, IndexError):
                text = (self._directory / f"{name}.log").read_text(errors="replace")
                outputs[name] = ascii(text.strip().splitlines()[-1][-1000:])
        with contextlib.suppress(OSError):
            self._remove_files(names)
        return jobs, outputs

    def _remove_files(self, job_names: set[str]) -> None:
        ended = [p for p in self._directory.glob(f"{self._prefix}*") if p.stem not in job_names]
        logs = sorted((path for path in ended if path.suffix == ".log"), key=os.path.getmtime)
        for path in set(ended) - set(logs[-KEPT_LOG_COUNT:]):
            path.unlink(missing_ok=True)

    def _plan_changes(self, result: tuple[list[Job], dict[str, str]]) -> None:
        (listed, outputs), now, fleet = result, self._runtime.get_time(), self._fleet
        for name in outputs.keys() & fleet.unproven.keys():
            error = f"a job ended before a worker was ready: {outputs[name]}"
            fleet.handle_failure(error, now, name)
        jobs = list(map(self._decode_name, listed))
        cancelled, sizes = fleet.plan_changes(jobs, self._sizes, now)
        requests = []
        for size in sizes:
            name = f"{self._prefix}{self._settings_id}-{size}-{secrets.token_hex(4)}"
            requests.append(self._template.create_request(name, size, self._issue_token(name)))
        has_changed = {job[:3] for job in jobs} != {job[:3] for job in self._jobs}
        self._jobs, self._list_error = jobs, None
        apply = partial(self._apply_changes, [job.job_id for job in cancelled], requests)
        self._runtime.submit("jobs", apply, partial(self._finish_changes, has_changed))

    def _decode_name(self, job: Job) -> Job:
        settings_id, size, *_ = f"{job.name.removeprefix(self._prefix)}-".split("-")
        worker_count = int(size) if size.isdecimal() else 0
        return job._replace(worker_count=worker_count, is_outdated=settings_id != self._settings_id)

    def _apply_changes(
        self, job_ids: Sequence[str], requests: Sequence[JobRequest]
    ) -> tuple[list[str], str | None]:
        """Return the submitted jobs' names, and the error that ended the submissions."""
        try:
            if job_ids:
                self._system.cancel_jobs(job_ids)
        except InputError as error:  # The next poll repeats it, unless the job has ended.
            logger.warning("%s", error)
        names: list[str] = []
        try:
            for request in requests:
                with self._lock:
                    if not self._is_closed:
                        self._directory.mkdir(0o700, exist_ok=True)
                        self._system.submit_job(request)
                names.append(request.name)
        except (InputError, OSError) as error:
            return names, str(error)
        return names, None

    def _finish_changes(self, has_changed: bool, result: tuple[list[str], str | None]) -> None:
        (names, error), now = result, self._runtime.get_time()
        if error:
            self._fleet.handle_failure(error, now)
        self._fleet.unproven |= dict.fromkeys(names, now)
        self._schedule_poll(has_changed or bool(names))

    def _handle_list_error(self, error: Exception) -> None:
        if str(error) != self._list_error:
            logger.error("cannot list the pilot jobs: %s", error)
        self._list_error = str(error)
        self._schedule_poll(False)

    def _schedule_poll(self, has_changed: bool) -> None:
        max_interval_s = min(MAX_POLL_INTERVAL_S, self._config.walltime_s / 30)
        interval_s = 0.0 if has_changed else min(2 * self._interval_s, max_interval_s)
        self._interval_s = max(MIN_POLL_INTERVAL_S, interval_s)
        self._polled_at, self._is_busy = self._runtime.get_time(), False


def _hash_text(text: str) -> str:
    return hashlib.sha256(os.fsencode(text)).hexdigest()[:12]
