"""A pilot's definition of a working worker, from the status lines that its workers print."""

from dataclasses import dataclass

from burstmesh.launch.launcher import WorkerExit
from burstmesh.worker.status_lines import WorkerState, WorkerStatus

HEALTHY_LIFETIME_S = 90.0
"""A worker that has been ready for this long, and has had no attempt, was working."""


@dataclass
class SlotHealth:
    """The state of one of a pilot's workers, and what the previous ones in its slot have shown.

    A worker is working once it is ready. If a previous one failed after it was ready, readiness
    proves nothing, so the worker is working only once it has completed an attempt.
    """

    state: WorkerState = "starting"
    error: str = ""
    """The summary of the exception that an attempt of the worker has raised."""
    ready_at: float | None = None
    has_result: bool = False
    silence_s: float = 0.0
    """The time for which the pilot has run since the worker's latest status line."""
    has_failed: bool = False
    """Whether the previous worker failed."""
    needs_result: bool = False

    @property
    def is_working(self) -> bool:
        return self.has_result or (self.ready_at is not None and not self.needs_result)

    def handle_status(self, status: WorkerStatus, now: float) -> None:
        self.state, self.error, self.silence_s = status.state, status.error, 0.0
        self.has_result |= status.state == "completed"
        if status.state == "starting":  # A worker restarts itself when it has lost its peer.
            self.ready_at = None
        elif self.ready_at is None:
            self.ready_at = now

    def handle_exit(self, reason: WorkerExit, now: float) -> bool:
        """Prepare for the slot's next worker. Return whether this one was working until `now`."""
        # The peer disconnects a worker whose attempt hangs, which then exits with status 0.
        is_dismissed = reason.kind == "exited" and self.state == "computing"
        has_failed = reason.kind not in ("exited", "killed") or is_dismissed
        was_working = self.is_working
        if self.ready_at is not None:
            was_idle = self.state == "ready" and now - self.ready_at > HEALTHY_LIFETIME_S
            was_working |= was_idle or not has_failed
            self.needs_result = has_failed
        self.has_failed = has_failed or not was_working
        self.state, self.error, self.silence_s = "starting", "", 0.0
        self.ready_at, self.has_result = None, False
        return was_working
