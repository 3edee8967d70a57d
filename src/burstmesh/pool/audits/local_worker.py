"""Keeps one worker on the peer's machine while a remote host would otherwise confirm itself."""

import logging
import math
from collections.abc import Callable, Sequence
from typing import TypeAlias

from burstmesh.errors import InputError
from burstmesh.launch.launcher import Launcher
from burstmesh.pool.context import AUDIT_WORKER_PREFIX, PoolContext, Worker
from burstmesh.pool.domains import is_independent
from burstmesh.pool.launches import Launches

logger = logging.getLogger(__name__)

PrepareLauncher: TypeAlias = Callable[[], Launcher]
"""Reserves a worker's memory off the event thread, and returns the same local launcher each time.

Raises InputError if the peer's machine cannot run a worker.
"""

START_TIMEOUT_S = 120.0
"""Repetitions wait this long for the worker to become ready."""
IDLE_TIMEOUT_S = 120.0
"""Beside another lab, the worker ends after this time without a required repetition."""


class AuditWorkerLaunches(Launches):
    """The *audit worker* is an ordinary one, except that it gets only repetitions."""

    _id_prefix, _counter_name = AUDIT_WORKER_PREFIX, "audit_launch"

    def __init__(
        self,
        context: PoolContext,
        prepare_launcher: PrepareLauncher | None,
        disconnect: Callable[[str], None],
        on_memory_kill: Callable[[str], None],
    ) -> None:
        super().__init__(context, None, disconnect, on_memory_kill)
        self._prepare_launcher = prepare_launcher
        self._has_one_host = self._has_other_lab = self._is_prepared = self._was_ready = False
        self._required_at = -math.inf
        self._requested_at: float | None = None
        self._is_closed = False

    @property
    def is_requested(self) -> bool:
        return self._requested_at is not None

    @property
    def is_starting(self) -> bool:
        return self.is_requested and not (self._was_ready or self.find_error())

    def find_error(self) -> str | None:
        """Return why the pool lacks the worker that it has requested."""
        if self._requested_at is None or self._launched.keys() - self.pending.keys():
            return None
        is_overdue = self._context.get_time() - self._requested_at > START_TIMEOUT_S
        if is_overdue and not (self._was_ready or self.last_error):
            detail = f"it is not ready after {START_TIMEOUT_S:.0f} s"
            self.last_error = self.show_error("", detail)
        return self.last_error

    def update_need(self, workers: Sequence[Worker], peer_domain: str, has_other_lab: bool) -> None:
        """`workers` are the trusted computing ones. Without any, their host may be restarting."""
        self._has_other_lab = has_other_lab
        if workers:
            first = workers[0]
            self._has_one_host = not any(
                w.memory_domain == peer_domain
                or is_independent(w, first)
                or is_independent(first, w)
                for w in workers
            )
        if not self._is_needed():
            self.cancel_request()

    def request_worker(self, is_required: bool) -> None:
        """Call this for a repetition that is due, and that no other lab computes."""
        if is_required:
            self._required_at = self._context.get_time()
        if self._prepare_launcher and self._is_needed() and not self.is_requested:
            logger.info("launching an audit worker, since no other host or lab repeats a task")
            self._requested_at, self.last_error = self._context.get_time(), None
            self._context.runtime.submit("audit_worker", self._try_preparation, self._start_launch)

    def cancel_request(self) -> None:
        if self.is_requested:
            self._requested_at, self._is_prepared, self._was_ready = None, False, False
            self.release_workers()

    def handle_ready(self, worker_id: str) -> None:
        self._was_ready = True
        super().handle_ready(worker_id)

    def show_error(self, subject: str, detail: str) -> str:
        subject = "the only host confirms its own results, since the peer has no audit worker"
        return super().show_error(subject, detail)

    def close(self) -> None:
        self._is_closed = True
        super().close()

    def _is_needed(self) -> bool:
        is_required = self._context.get_time() - self._required_at < IDLE_TIMEOUT_S
        return self.is_active and self._has_one_host and (is_required or not self._has_other_lab)

    def _try_preparation(self) -> Launcher | str:
        assert self._prepare_launcher
        try:
            return self._prepare_launcher()
        except InputError as error:
            return str(error)

    def _start_launch(self, result: Launcher | str) -> None:
        if self._is_closed or self._requested_at is None:
            return
        if isinstance(result, str):
            self.last_error = self.show_error("", result)
            return
        if not self._launcher:
            self._launcher = result
            result.start(self)
        self._is_prepared = True
        self.launch_workers()

    def _get_limit(self) -> int:
        return int(self._is_prepared and self.is_active and not self._context.plan_error)
