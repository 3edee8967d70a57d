"""A job queue that takes the most urgent job next, so that an older step overtakes a later one."""

import heapq
import itertools
from collections.abc import Callable
from functools import partial
from typing import Any

from burstmesh.runtime import Priority, ResultT, Runtime


class PriorityJobs:
    """The job thread pops from the heap while the event thread pushes. Both are atomic."""

    def __init__(self, runtime: Runtime, queue: str) -> None:
        self._runtime, self._queue = runtime, queue
        self._heap: list[tuple[Priority, int, Callable[[], Any], Callable[[Any], None]]] = []
        self._sequence_numbers = itertools.count()

    def submit_job(
        self,
        priority: Priority,
        function: Callable[[], ResultT],
        on_done: Callable[[ResultT], None],
    ) -> None:
        heapq.heappush(self._heap, (priority, next(self._sequence_numbers), function, on_done))
        self._runtime.submit(self._queue, self._run_first_job, lambda finish_job: finish_job())

    def _run_first_job(self) -> Callable[[], None]:
        *_, function, on_done = heapq.heappop(self._heap)
        return partial(on_done, function())
