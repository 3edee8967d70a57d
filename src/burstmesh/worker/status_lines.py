"""The lines on a worker's standard output from which its pilot learns whether it works."""

import contextlib
import os
import threading
from typing import Literal, TypeAlias

import msgspec

PILOT_VARIABLE = "BURSTMESH_PILOT"
KILLED_WORKER_VARIABLE = "BURSTMESH_KILLED_WORKER"
HEARTBEAT_INTERVAL_S = 2.0
_PREFIX = b"status "
_MAX_ERROR_LENGTH = 500

WorkerState: TypeAlias = Literal["starting", "ready", "computing", "completed"]
"""In order. "computing" and "completed" refer to the worker's first attempts."""
_STATES = ("starting", "ready", "computing", "completed")


class WorkerStatus(msgspec.Struct, frozen=True):
    state: WorkerState = "starting"
    error: str = ""
    """The summary of the exception that an attempt has raised."""


class StatusPrinter:
    """Prints nothing unless a pilot has started this process. Any thread may call it."""

    def __init__(self) -> None:
        self.is_enabled = PILOT_VARIABLE in os.environ
        self._status = WorkerStatus()
        self._lock = threading.RLock()

    def advance_state(self, state: WorkerState) -> None:
        with self._lock:
            if _STATES.index(state) > _STATES.index(self._status.state):
                self._status = WorkerStatus(state, self._status.error)
                self.print_status()

    def set_error(self, error: Exception) -> None:
        summary = f"{type(error).__name__}: {error}".encode(errors="replace").decode()
        with self._lock:
            self._status = WorkerStatus(self._status.state, summary[:_MAX_ERROR_LENGTH])
            self.print_status()

    def print_status(self) -> None:
        if self.is_enabled:
            with self._lock, contextlib.suppress(BrokenPipeError):
                # The first newline ends any partial line that a model's code has printed.
                os.write(1, b"\n" + _PREFIX + msgspec.json.encode(self._status) + b"\n")


def parse_status_line(line: bytes) -> WorkerStatus | None:
    """Return None for any other output."""
    if line.startswith(_PREFIX):
        with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
            return msgspec.json.decode(line.removeprefix(_PREFIX), type=WorkerStatus)
    return None
