"""Launches and releases workers to follow demand, with a backoff after failures."""

import logging
from collections import deque
from collections.abc import Callable, Collection
from itertools import takewhile
from statistics import median_low

from burstmesh.launch.launcher import Launcher, WorkerExit
from burstmesh.pool.context import ID_PREFIX, PoolContext
from burstmesh.pool.demand import WorkerDemand
from burstmesh.runtime import Timer

logger = logging.getLogger(__name__)

_MIN_BACKOFF_S = 0.5
_MAX_BACKOFF_S = 60.0
_MAX_AGE_S = 12 * 3600.0
"""Older workers are replaced, a few at each step, long before their credentials expire."""
_LAUNCH_TIMEOUT_S = 60.0
"""The shortest time after which a launch that is not ready is taken for hung."""
_MAX_PROBE_TIMEOUT_S = 600.0
_TIMEOUT_CHECK_INTERVAL_S = 5.0


class Launches:
    """Implements LauncherListener. Calls `disconnect` with the id of each worker that ends.

    During a backoff, launches go one at a time. A failure doubles the delay between them, and only
    the success of such a launch halves it. So a launcher at its quota is asked at a bounded rate.
    """

    _id_prefix, _counter_name = ID_PREFIX, "launch"

    def __init__(
        self,
        context: PoolContext,
        launcher: Launcher | None,
        disconnect: Callable[[str], None],
        on_memory_kill: Callable[[str], None],
    ) -> None:
        self.pending: dict[str, float] = {}
        """The time of each launch that is not ready yet, oldest first."""
        self.released: set[str] = set()
        self.last_error: str | None = None
        """The cause of the current backoff."""
        self.median_launch_s = 2.0
        self._context = context
        self._launcher = launcher
        self._disconnect = disconnect
        self._on_memory_kill = on_memory_kill
        self.is_active = True
        self.demand = WorkerDemand(context)
        self._launched: dict[str, float] = {}
        """The time of each launch that has not exited, oldest first."""
        self._launch_durations: deque[float] = deque(maxlen=15)
        self._shown_errors: deque[str] = deque(maxlen=64)
        self._backoff_s = 0.0
        self._backoff_timer: Timer | None = None
        self._probe_ids: set[str] = set()
        self._needs_attempt = False
        """The latest failure came after a worker was ready, so readiness is no success."""
        self._connected_at: dict[str, float] = {}
        """For each launch whose worker has connected, which restarts its timeout."""
        self._overtaken_ids: set[str] = set()
        """The launches that were pending when a later one became ready."""
        self._timeouts_s: dict[str, float] = {}
        """For each launch that repeats a hung one, twice that one's timeout."""
        self._next_timeouts_s: deque[float] = deque()
        """The same for the hung launches that have exited and are not repeated yet."""
        self._latest_launch_s = 0.0
        """The duration of the latest launch that has become ready."""
        self._timeout_timer: Timer | None = None

    @property
    def desired_count(self) -> int:
        is_needed = self.is_active and not self._context.plan_error
        return self.demand.get_worker_count() if is_needed else 0

    def estimate_delays(self) -> list[float]:
        """Return the time until each launch is ready. An overdue one grows ever less likely."""
        now = self._context.runtime.get_time()
        return [abs(self.median_launch_s - (now - time)) for time in self.pending.values()]

    def set_active(self, is_active: bool) -> None:
        self.is_active = is_active
        self.release_workers()

    def add_demand(self, shard_count: int, worker_count: int) -> None:
        """Record the number of shards that a step gave this pool, which is idle at present."""
        self.demand.add_step(shard_count, worker_count)
        self.release_workers()

    def release_workers(self) -> None:
        kept = [worker_id for worker_id in self._launched if worker_id not in self.released]
        now = self._context.runtime.get_time()
        expired = [worker_id for worker_id in kept if now - self._launched[worker_id] > _MAX_AGE_S]
        for worker_id in kept[self._get_limit() :] + expired[: 1 + len(kept) // 20]:
            self._context.counters["release"] += self.terminate_worker(worker_id)
        self.launch_workers()

    def launch_workers(self) -> None:
        limit = self._get_limit()
        while self._launcher and len(self._launched) < limit and not self._backoff_timer:
            worker_id = self._context.create_launch_id(self._id_prefix, self._counter_name)
            self._launched[worker_id] = self.pending[worker_id] = self._context.runtime.get_time()
            if self._next_timeouts_s:
                self._timeouts_s[worker_id] = self._next_timeouts_s.popleft()
            self._launcher.launch(worker_id)
            if self._backoff_s:
                self._probe_ids.add(worker_id)
                self._start_backoff()
        if self._launcher and self.pending and not self._timeout_timer:
            self._timeout_timer = self._context.runtime.call_later(
                _TIMEOUT_CHECK_INTERVAL_S, self._repeat_hung_launches
            )

    def terminate_worker(self, worker_id: str) -> bool:
        """Return False unless this pool has launched the worker and has not ended it yet."""
        if not self._launcher or worker_id not in self._launched or worker_id in self.released:
            return False
        self.released.add(worker_id)
        self._launcher.terminate(worker_id)
        self._disconnect(worker_id)
        return True

    def repeat_overdue_launches(
        self, connected_ids: Collection[str], median_task_duration_s: float
    ) -> None:
        """Replace unusually slow launches. A launcher with a long queue keeps its requests."""
        if len(self._launch_durations) < 5 or self.median_launch_s > median_task_duration_s:
            return
        now = self._context.runtime.get_time()
        for worker_id, launched_at in list(self.pending.items()):
            if now - launched_at > 3 * self.median_launch_s and worker_id not in connected_ids:
                self._context.record_event("launch_repeated")
                # If all launches have become slow, this soon raises the limit.
                self._finish_launch(worker_id)
                self.terminate_worker(worker_id)

    def handle_connection(self, worker_id: str) -> None:
        if worker_id in self.pending:
            self._connected_at.setdefault(worker_id, self._context.runtime.get_time())

    def handle_ready(self, worker_id: str) -> None:
        if worker_id in self.pending:
            self._overtaken_ids.update(takewhile(worker_id.__ne__, self.pending))
            self._latest_launch_s = self._context.runtime.get_time() - self.pending[worker_id]
            self._timeouts_s.pop(worker_id, None)
        self._finish_launch(worker_id)
        if not self._needs_attempt:
            self.handle_success(worker_id)

    def handle_success(self, worker_id: str) -> None:
        if worker_id in self._probe_ids:
            self._probe_ids.remove(worker_id)
            self._backoff_s /= 2
            if self._backoff_s < _MIN_BACKOFF_S / 4:
                self._backoff_s, self.last_error = 0.0, None
            self._end_delay()

    def handle_worker_exit(self, worker_id: str, reason: WorkerExit) -> None:
        was_ready = self.pending.pop(worker_id, None) is None
        self._launched.pop(worker_id, None)
        self._connected_at.pop(worker_id, None)
        self._overtaken_ids.discard(worker_id)
        if timeout_s := self._timeouts_s.pop(worker_id, None):
            self._next_timeouts_s.append(timeout_s)
        self._disconnect(worker_id)
        if worker_id in self.released:
            self._context.runtime.call_later(1.0, lambda: self.released.discard(worker_id))
        elif reason.kind not in ("exited", "killed") or (reason.kind == "exited" and not was_ready):
            self._context.counters[reason.kind] += 1
            self._handle_error(worker_id, reason.detail or reason.kind.replace("_", " "), was_ready)
        if reason.kind == "out_of_memory":
            self._on_memory_kill(worker_id)
        self._probe_ids.discard(worker_id)
        self.launch_workers()

    def report_error(self, worker_id: str, detail: str, was_ready: bool) -> None:
        """Show `detail` unless an equal error was shown. Only a launched worker delays launches."""
        if worker_id in self._launched:
            self._handle_error(worker_id, detail, was_ready)
        else:
            self.show_error(f"worker {worker_id} failed", detail)

    def _handle_error(self, worker_id: str, detail: str, was_ready: bool) -> None:
        self.last_error = self.show_error(f"worker {worker_id} failed", detail)
        self._needs_attempt = was_ready
        if not self._backoff_timer or worker_id in self._probe_ids:
            self._probe_ids.discard(worker_id)
            self._backoff_s = min(max(2 * self._backoff_s, _MIN_BACKOFF_S), _MAX_BACKOFF_S)
        if not self._backoff_timer:
            self._start_backoff()

    def show_error(self, subject: str, detail: str) -> str:
        summary = detail.strip().rpartition("\n")[2]
        if summary not in self._shown_errors:
            self._shown_errors.append(summary)
            logger.error("%s: %s", subject, detail.strip())
        return summary

    def replace_launcher(self, create_launcher: Callable[[], Launcher | None]) -> bool:
        """Return False, and change nothing, while a worker of the present one has not exited."""
        if self._launched or not self._launcher:
            return False
        self._launcher.close()
        self._launcher = create_launcher()
        assert self._launcher
        self._launcher.start(self)
        return True

    def close(self) -> None:
        self.is_active = False
        if self._launcher:
            self._launcher.close()
        self._launcher = None
        if self._timeout_timer:
            self._timeout_timer.cancel()

    def _repeat_hung_launches(self) -> None:
        """Bound the time of every launch, whatever the pool's history and demand.

        A hang and a long queue look alike. So only the newest launch is repeated, as a probe, and
        the others keep their positions in the queue until a later launch has become ready.
        """
        self._timeout_timer = None
        worker_ids = [worker_id for worker_id in self.pending if worker_id not in self.released]
        now = self._context.runtime.get_time()
        expected_s = max(self.median_launch_s, self._latest_launch_s)
        # A cancelled launch remains the newest one until it has exited and is repeated.
        is_cancelling = any(worker_id in self.released for worker_id in self._timeouts_s)
        for worker_id in worker_ids:
            is_overtaken = worker_id in self._overtaken_ids
            # The timeout of the only launch grows further, so that it can outlast any queue.
            limit_s = _MAX_PROBE_TIMEOUT_S if len(worker_ids) > 1 or is_overtaken else _MAX_AGE_S
            own_timeout_s = self._timeouts_s.get(worker_id, _LAUNCH_TIMEOUT_S)
            timeout_s = max(min(own_timeout_s, limit_s), 3 * expected_s)
            is_overdue = (
                now - self._connected_at.get(worker_id, self.pending[worker_id]) > timeout_s
            )
            is_newest = worker_id == worker_ids[-1] and not is_cancelling
            if not (is_overdue and (is_overtaken or is_newest)):
                continue
            logger.warning("repeating %s, which is not ready after %.0f s", worker_id, timeout_s)
            self._context.record_event("launch_repeated")
            self._timeouts_s[worker_id] = 2 * timeout_s
            del self.pending[worker_id]
            self.terminate_worker(worker_id)
        self.launch_workers()

    def _get_limit(self) -> int:
        return self.desired_count

    def _finish_launch(self, worker_id: str) -> None:
        if (launched_at := self.pending.pop(worker_id, None)) is not None:
            self._launch_durations.append(self._context.runtime.get_time() - launched_at)
            self.median_launch_s = median_low(self._launch_durations)

    def _start_backoff(self) -> None:
        self._backoff_timer = self._context.runtime.call_later(self._backoff_s, self._end_delay)

    def _end_delay(self) -> None:
        if self._backoff_timer:
            self._backoff_timer.cancel()
        self._backoff_timer = None
        self.launch_workers()
