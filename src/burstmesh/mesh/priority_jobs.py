"""A job queue that takes the most urgent job next, so that an older step overtakes a later one."""

import heapq
import itertools
from collections.abc import Callable
from functools import partial
from typing import Any

from burstmesh.runtime import Priority, ResultT, Runtime


class PriorityJobs:
    """The job threads pop from the heap while the event thread pushes. Both are atomic.

    A job on a busy peer mostly waits for the GIL, and several threads wait at the same time
    (journal/gil-convoy.md). Their jobs may finish in any order.
    """

    def __init__(self, runtime: Runtime, name: str, thread_count: int) -> None:
        self._runtime = runtime
        self._queues = itertools.cycle(f"{name}-{index}" for index in range(thread_count))
        self._heap: list[tuple[Priority, int, Callable[[], Any], Callable[[Any], None]]] = []
        self._sequence_numbers = itertools.count()

    def submit_job(
        self,
        priority: Priority,
        function: Callable[[], ResultT],
        on_done: Callable[[ResultT], None],
    ) -> None:
        heapq.heappush(self._heap, (priority, next(self._sequence_numbers), function, on_done))
        self._runtime.submit(next(self._queues), self._run_first_job, lambda finish: finish())

    def _run_first_job(self) -> Callable[[], None]:
        *_, function, on_done = heapq.heappop(self._heap)
        return partial(on_done, function())
