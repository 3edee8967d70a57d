"""Finds the hosts whose workers respond, but die or hang in every audit before it advances."""

import logging
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from typing import NamedTuple

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.domains import Level, get_unit
from burstmesh.pool.scheduling.checkpoints import saves_every_boundary
from burstmesh.pool.sources import Attempt
from burstmesh.transfer.messages import BoundaryKey

logger = logging.getLogger(__name__)

HANG_REASON = (
    "hang or are very slow; an audit that no other host can run waits for them, "
    "until you stop that host's pilots or add a host"
)
_MIN_FAILURE_COUNT = 2
_STARVED_FAILURE_WEIGHT = 1 / 4
"""For a death during a wait for weights. A slow link has several by chance before it advances."""
_MAX_BACKOFF_S = 600.0
_HANG_FACTOR = 2
"""Relative to a unit's longest attempt: the time that one of its stages may take."""
_MAX_UNIT_COUNT = 2 * 4096
"""Beyond this, the durations of the units that finished an attempt longest ago are dropped."""
_LEVELS = (Level.FAILURE_DOMAIN, Level.MACHINE)


class _Observation(NamedTuple):
    attempt: Attempt
    level: Level
    shows_progress: bool
    """A check that saves every boundary. Others advance unseen, so their death is no failure."""


@dataclass
class _Failures:
    """Those since a unit's latest finished attempt."""

    first_time: float
    retry_time: float = 0.0
    count: float = 0
    """Since its latest progress."""
    death_count: float = 0
    """The part of `count` since its latest hung attempt."""
    failing_since: float = 0.0
    """When `death_count` last reached _MIN_FAILURE_COUNT."""
    generation: int = 0
    """Of the latest failure."""


class CheckFailures:
    """Checks, the tasks that avoid workers, prefer other units to one with repeated failures.

    A failure is a hung attempt, or a death in a check. Only deaths make a unit count as absent,
    since a hang cannot be told from a long stage. Both states end with the unit's next progress,
    and are interrupted after a backoff, since the unit may get no other task.
    """

    def __init__(self, context: PoolContext) -> None:
        self._context = context
        self._attempts: dict[Worker, _Observation] = {}
        """The attempts that their workers have not ended, cancelled ones included."""
        self._boundary_keys: set[BoundaryKey] = set()
        """Of this generation."""
        self._failures: dict[tuple[Level, object], _Failures] = {}
        self._longest_durations_s: dict[tuple[Level, object], float] = {}
        """Of each unit's finished attempts that ran every stage."""

    def start_generation(self) -> None:
        self._boundary_keys.clear()

    def is_failing(self, worker: Worker) -> bool:
        return bool(self._list_current(worker))

    def is_hanging(self, worker: Worker) -> bool:
        """Return whether the host of `worker` has hung since its progress, and is still awaited."""
        has_hung = any(f.count > f.death_count for f in self._list_failures(worker))
        return has_hung and not self.is_absent(worker, 0.0)

    def is_absent(self, worker: Worker, timeout_s: float) -> bool:
        """Return whether the host of `worker` has had repeated deaths for `timeout_s`."""
        return bool(self._list_absences(worker, timeout_s))

    def is_unusable(self, worker: Worker, timeout_s: float, duration_s: float) -> bool:
        """Return whether it is absent, has failed for `duration_s`, and also in this generation.

        A required check must not skip a host that may have recovered.
        """
        return any(
            failures.generation == self._context.generation
            and self._context.get_time() - failures.first_time > duration_s
            for failures in self._list_absences(worker, timeout_s)
        )

    def add_attempts(
        self, running: Iterable[Attempt], level: Level, stuck_timeout_s: float
    ) -> None:
        """`level` is the widest at which the pool has two units. A check has its own."""
        for attempt in running:
            task, previous = attempt.task, self._attempts.get(attempt.worker)
            if previous and previous.attempt is attempt:
                continue
            self._attempts.pop(attempt.worker, None)
            own_level = task.independence_level if task.avoided_workers else level
            if own_level in _LEVELS and not self._is_hung(attempt, own_level, stuck_timeout_s):
                shows_progress = bool(task.avoided_workers) and saves_every_boundary(task)
                self._attempts[attempt.worker] = _Observation(attempt, own_level, shows_progress)

    def handle_success(self, attempt: Attempt) -> None:
        """`attempt` has finished."""
        context, durations_s = self._context, self._longest_durations_s
        settings = context.run.get_shard_settings(context.step_id.step)
        has_run_every_stage = (
            attempt.task.indices.start < settings.sequence_count
            and attempt.chunks >> (len(context.chunks) - 1)
            and not attempt.checkpoint_sources
        )
        for key in [(level, get_unit(attempt.worker, level)) for level in _LEVELS]:
            self._failures.pop(key, None)
            if has_run_every_stage:
                duration_s = context.get_time() - attempt.started_at
                durations_s[key] = max(duration_s, durations_s.pop(key, 0.0))
        while len(durations_s) > _MAX_UNIT_COUNT:
            del durations_s[next(iter(durations_s))]

    def handle_progress(self, worker: Worker) -> None:
        """The backoff is kept, since a host may always fail at the same later stage."""
        for failures in self._list_failures(worker):
            failures.count = failures.death_count = 0

    def handle_boundary(self, worker: Worker, key: BoundaryKey) -> None:
        """Short-lived workers may advance through a check's forward pass without any result."""
        observation = self._attempts.get(worker)
        if observation and observation.shows_progress and key not in self._boundary_keys:
            self._boundary_keys.add(key)
            self.handle_progress(worker)

    def count_failures(
        self, ready: Collection[Worker], timeout_s: float, stuck_timeout_s: float
    ) -> None:
        """A death after a wait of `timeout_s` for weights may show only a slow link."""
        now, max_backoff_s = self._context.get_time(), max(_MAX_BACKOFF_S, 2 * stuck_timeout_s)
        hanging = filter(self.is_hanging, ready) if self._failures else ()
        hanging_keys = {(level, get_unit(w, level)) for w in hanging for level in _LEVELS}
        self._failures = {
            key: f
            for key, f in self._failures.items()
            if now < f.retry_time + max_backoff_s or key in hanging_keys
        }
        for worker, (attempt, level, shows_progress) in list(self._attempts.items()):
            has_ended = attempt.task.role is not attempt and worker.report.is_available
            is_hung = self._is_hung(attempt, level, stuck_timeout_s)
            is_starved = attempt.state == "waiting" and attempt.weight_wait_s > timeout_s
            if worker in ready and (has_ended or attempt.state == "finished"):
                del self._attempts[worker]
            elif worker not in ready or is_hung:
                del self._attempts[worker]
                # The pool itself ends a worker whose stage exceeds `stuck_timeout_s`.
                if is_hung or (shows_progress and self._get_stage_s(attempt) <= stuck_timeout_s):
                    weight = _STARVED_FAILURE_WEIGHT if is_starved else 1
                    self._add_failure(attempt, level, weight, max_backoff_s, is_hung)

    def _list_current(self, worker: Worker) -> list[_Failures]:
        return [
            failures
            for failures in self._list_failures(worker)
            if failures.count >= _MIN_FAILURE_COUNT
            if self._context.get_time() < failures.retry_time
        ]

    def _list_absences(self, worker: Worker, timeout_s: float) -> list[_Failures]:
        return [
            failures
            for failures in self._list_current(worker)
            if failures.death_count >= _MIN_FAILURE_COUNT
            if failures.failing_since + timeout_s <= self._context.get_time()
        ]

    def _list_failures(self, worker: Worker) -> list[_Failures]:
        keys = [(level, get_unit(worker, level)) for level in _LEVELS if self._failures]
        return [self._failures[key] for key in keys if key in self._failures]

    def _is_hung(self, attempt: Attempt, level: Level, stuck_timeout_s: float) -> bool:
        """`stuck_timeout_s` derives from the typical unit, so a slow one may exceed it.

        A unit without a measured duration hangs only if it does not finish even the first stage.
        """
        if self._get_stage_s(attempt) <= stuck_timeout_s:
            return False
        duration_s = self._longest_durations_s.get((level, get_unit(attempt.worker, level)))
        if duration_s is None:
            return not (attempt.fraction or attempt.checkpoint_sources)
        return self._get_stage_s(attempt) > _HANG_FACTOR * duration_s

    def _get_stage_s(self, attempt: Attempt) -> float:
        """Return the time for which `attempt` has been computing without progress."""
        is_computing = attempt.state == "computing"
        return self._context.get_time() - attempt.advanced_at if is_computing else 0.0

    def _add_failure(
        self, attempt: Attempt, level: Level, weight: float, max_backoff_s: float, is_hung: bool
    ) -> None:
        now, worker = self._context.get_time(), attempt.worker
        key = (level, get_unit(worker, level))
        failures = self._failures.setdefault(key, _Failures(attempt.started_at))
        failures.count, failures.generation = failures.count + weight, self._context.generation
        failures.retry_time = now + min(2 * (now - failures.first_time), max_backoff_s)
        failures.death_count = 0 if is_hung else failures.death_count + weight
        if is_hung and failures.count - weight < _MIN_FAILURE_COUNT <= failures.count:
            logger.warning("attempts on host %s %s", worker.host.name, HANG_REASON)
        if failures.death_count - weight < _MIN_FAILURE_COUNT <= failures.death_count:
            failures.failing_since = now
            self._context.record_event("failing_host", worker, host=worker.host.name)
            logger.warning("attempts on host %s die; audits treat it as absent", worker.host.name)
