"""Coalesces requests for one callback into a single timer."""

import math
from collections.abc import Callable

from burstmesh.runtime import Runtime, Timer


class DeferredCall:
    def __init__(self, runtime: Runtime, callback: Callable[[], None]) -> None:
        self._runtime = runtime
        self._callback = callback
        self._timer: Timer | None = None
        self._due_at = math.inf
        self._is_closed = False

    def schedule(self, delay_s: float = 0.0) -> None:
        """Run the callback after `delay_s`, unless it is due earlier."""
        due_at = self._runtime.get_time() + delay_s
        if due_at < self._due_at and not self._is_closed:
            if self._timer:
                self._timer.cancel()
            self._due_at, self._timer = due_at, self._runtime.call_later(delay_s, self._run)

    def close(self) -> None:
        self._is_closed = True
        if self._timer:
            self._timer.cancel()

    def _run(self) -> None:
        self._timer, self._due_at = None, math.inf
        self._callback()
