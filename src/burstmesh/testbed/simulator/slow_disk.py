"""Delays the jobs of a simulated peer that use its disk."""

import math
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any

from burstmesh.testbed.simulator.runtime import Process

DISK_QUEUES = ("disk", "snapshot", "fetch")


class SimulatedSlowDisk:
    """Until `heal`, each job first waits for `delay_s`, which is infinite for a hung disk."""

    def __init__(self, process: Process, delay_s: float) -> None:
        self._process = process
        self._delay_s = delay_s
        self._submit: Callable[..., None] = process.submit
        self._jobs: deque[Callable[[], None]] = deque()
        vars(process)["submit"] = self._submit_job

    def heal(self) -> None:
        self._delay_s = 0.0
        while self._jobs:
            self._jobs.popleft()()

    def _submit_job(self, queue: str, *arguments: Any) -> None:
        if queue not in DISK_QUEUES or not self._delay_s:
            self._submit(queue, *arguments)
            return
        self._jobs.append(partial(self._submit, queue, *arguments))
        if len(self._jobs) == 1:
            self._schedule_release()

    def _schedule_release(self) -> None:
        if self._jobs and self._delay_s < math.inf:
            self._process.call_later(self._delay_s, self._release_job)

    def _release_job(self) -> None:
        if self._jobs:
            self._jobs.popleft()()
            self._schedule_release()
