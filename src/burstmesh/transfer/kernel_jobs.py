"""A job queue whose waiting jobs share one batch of kernels, and so one wait for the GIL.

The longer that wait is, the larger the batches become, so the rate hardly depends on it
(journal/peer-data-path.md).
"""

import heapq
import itertools
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Any, TypeAlias

from burstmesh.runtime import Priority, ResultT, Runtime
from burstmesh.training.batches import batch_kernels

MAX_BATCH_JOBS = 16
"""These take about 15 ms, for which a more urgent job may have to wait."""

KernelJob: TypeAlias = Callable[[], Callable[[], ResultT]]
"""It runs within `batch_kernels`, and the function that it returns after that, on the same thread.

Other jobs' kernels follow its own, so it must leave no result in the thread's scratch memory.
"""


@dataclass
class _Batch:
    free_count: int = MAX_BATCH_JOBS
    is_started: bool = False


class KernelJobs:
    """Takes the lowest priority first. With one queue, equal priorities keep their order.

    The job threads pop from the heap while the event thread pushes. Both are atomic.
    """

    def __init__(self, runtime: Runtime, queues: Sequence[str]) -> None:
        self._runtime = runtime
        self._queues = itertools.cycle(queues)
        self._heap: list[tuple[Priority, int, KernelJob[Any], Callable[[Any], None]]] = []
        self._sequence_numbers = itertools.count()
        self._last_batch = _Batch(0)

    def submit_job(
        self, priority: Priority, job: KernelJob[ResultT], on_done: Callable[[ResultT], None]
    ) -> None:
        """The push precedes the test, so a batch that counts a job also finds it in the heap."""
        heapq.heappush(self._heap, (priority, next(self._sequence_numbers), job, on_done))
        if self._last_batch.is_started or not self._last_batch.free_count:
            self._last_batch = _Batch()
            run_batch = partial(self._run_batch, self._last_batch)
            self._runtime.submit(next(self._queues), run_batch, _run_callbacks)
        self._last_batch.free_count -= 1

    def _run_batch(self, batch: _Batch) -> list[Callable[[], None]]:
        batch.is_started, entries = True, []
        with suppress(IndexError):
            for _ in range(MAX_BATCH_JOBS):
                entries.append(heapq.heappop(self._heap))
        with batch_kernels():
            started = [(job(), on_done) for *_, job, on_done in entries]
        return [partial(on_done, get_result()) for get_result, on_done in started]


def _run_callbacks(callbacks: list[Callable[[], None]]) -> None:
    for callback in callbacks:
        callback()
