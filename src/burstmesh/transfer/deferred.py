"""Coalesces requests for one callback into a single timer, and jobs into batches."""

import math
from collections.abc import Callable
from typing import Any

from burstmesh.runtime import ResultT, Runtime, Timer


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


class JobBatcher:
    """Submits the jobs of one event together, since each submission wakes two threads."""

    def __init__(self, runtime: Runtime, queue: str, max_batch_size: int) -> None:
        self._runtime = runtime
        self._queue = queue
        self._max_batch_size = max_batch_size
        self._jobs: list[tuple[Callable[[], Any], Callable[[Any], None]]] = []
        self._submission = DeferredCall(runtime, self._submit_batch)

    def submit(self, function: Callable[[], ResultT], on_done: Callable[[ResultT], None]) -> None:
        self._jobs.append((function, on_done))
        if len(self._jobs) == self._max_batch_size:
            self._submit_batch()
        else:
            self._submission.schedule()

    def _submit_batch(self) -> None:
        jobs, self._jobs = self._jobs, []

        def finish_batch(results: list[Any]) -> None:
            for (_, on_done), result in zip(jobs, results, strict=True):
                on_done(result)

        if jobs:
            self._runtime.submit(self._queue, lambda: [run() for run, _ in jobs], finish_batch)
