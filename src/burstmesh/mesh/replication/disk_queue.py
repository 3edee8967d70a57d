"""The ordered queue of a peer's durable writes."""

import errno
import logging
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from burstmesh.errors import InputError
from burstmesh.runtime import Runtime
from burstmesh.storage.files import DiskFullError, WriteError, is_retryable_error

RETRY_DELAY_S = 1.0
MAX_STALE_RETRY_COUNT = 60
"""A descriptor that keeps giving ESTALE never works again, but a new process opens another."""
MAX_ITEM_COUNT = 8
"""Of one write, which copies them all."""

ItemT = TypeVar("ItemT")

logger = logging.getLogger(__name__)


class DiskQueue:
    """Runs writes in order. One that the disk fails is repeated and blocks the rest."""

    def __init__(self, runtime: Runtime, free_space: Callable[[], None]) -> None:
        self.error: str | None = None
        """Why the queue is blocked, if it is."""
        self.is_full = False
        self._runtime = runtime
        self._free_space = free_space
        self._jobs: deque[tuple[Callable[[], None], Callable[[], None] | None]] = deque()
        self._is_running = False
        self._stale_count = 0
        self._open_write: partial[None] | None = None
        """The last job, if it is of `submit_item` and has not started."""

    def submit(self, write: Callable[[], None], on_done: Callable[[], None] | None = None) -> None:
        self._jobs.append((write, on_done))
        self._open_write = None
        if not self._is_running:
            self._start_batch()

    def submit_item(
        self, write: Callable[[int, list[ItemT]], None], step: int, item: ItemT
    ) -> None:
        """Consecutive items that wait for the same `write` and `step` share one call."""
        last, is_waiting = self._open_write, self._is_running
        if (
            last
            and (last.func, last.args[0]) == (write, step)
            and len(last.args[1]) < MAX_ITEM_COUNT
        ):
            last.args[1].append(item)
        else:
            self.submit(job := partial(write, step, [item]))
            self._open_write = job if is_waiting else None

    def _start_batch(self) -> None:
        self._is_running, self._open_write = bool(self._jobs), None
        writes = []
        for write, on_done in self._jobs:
            writes.append(write)
            if on_done:
                break
        if writes:
            self._runtime.submit("disk", partial(_run_writes, writes), self._finish_batch)

    def _finish_batch(self, result: tuple[int, Exception | None]) -> None:
        done_count, error = result
        is_stale = error and getattr(error.__cause__, "errno", None) == errno.ESTALE
        self._stale_count = self._stale_count + 1 if is_stale and not done_count else 0
        if self._stale_count > MAX_STALE_RETRY_COUNT:
            raise InputError(f"{error}; start the peer again, so that it reopens its directory")
        if error and not self.error:
            logger.warning("not voting until the disk accepts writes: %s", error)
        elif self.error and not error:
            logger.info("the disk accepts writes again")
        self.error = str(error) if error else None
        self.is_full = isinstance(error, DiskFullError)
        for _ in range(done_count):
            if on_done := self._jobs.popleft()[1]:
                on_done()
        if self.is_full:
            self._free_space()
        if error:
            self._runtime.call_later(RETRY_DELAY_S, self._start_batch)
        else:
            self._start_batch()


def is_permission_error(error: Exception) -> bool:
    """A start is refused without permission. A running peer has had it, so it may return."""
    return isinstance(error.__cause__, PermissionError)


def _run_writes(writes: list[Callable[[], None]]) -> tuple[int, Exception | None]:
    for index, write in enumerate(writes):
        try:
            write()
        except (WriteError, InputError) as error:
            if not (is_retryable_error(error) or is_permission_error(error)):
                raise
            return index, error
    return len(writes), None
