"""Measures how much CPU time a worker gets while it has something to compute."""

import hashlib
import threading
import time
from collections.abc import Callable
from typing import Any, NamedTuple

from burstmesh.runtime import ResultT, Runtime, Timer


class BusyTime(NamedTuple):
    wall_s: float = 0.0
    cpu_s: float = 0.0


class BusyMeter:
    """Any thread may call it. `read_clocks` returns the wall time and the process's CPU time."""

    def __init__(self, read_clocks: Callable[[], tuple[float, float]]) -> None:
        self._read_clocks = read_clocks
        self._lock = threading.Lock()
        self._activity_count = 0
        self._total = BusyTime()
        self._read_at = read_clocks()

    def add_activities(self, count: int) -> BusyTime:
        """Begin `count` activities, or end them if it is negative. Return the totals so far."""
        with self._lock:
            now = self._read_clocks()
            if self._activity_count:
                wall_s, cpu_s = now[0] - self._read_at[0], now[1] - self._read_at[1]
                self._total = BusyTime(self._total.wall_s + wall_s, self._total.cpu_s + cpu_s)
            self._read_at = now
            self._activity_count += count
            return self._total

    def get_totals(self) -> BusyTime:
        return self.add_activities(0)


def create_cpu_time_reader(
    read_transfer_s: Callable[[], float], is_restarted: bool
) -> Callable[[], tuple[float, float]]:
    """Return `WorkerResources.read_cpu_times`. A restart keeps the process's CPU clocks."""
    total_offset_s = time.process_time() if is_restarted else 0.0
    transfer_offset_s = read_transfer_s() if is_restarted else 0.0

    def read_cpu_times() -> tuple[float, float]:
        transfer_s = read_transfer_s() - transfer_offset_s
        return max(0.0, time.process_time() - total_offset_s - transfer_s), transfer_s

    return read_cpu_times


def spend_cpu_time(duration_s: float) -> None:
    """Use `duration_s` of CPU time on this thread, without the GIL."""
    data, end_s = bytes(1 << 16), time.thread_time() + duration_s
    while time.thread_time() < end_s:
        hashlib.sha256(data)


class MeteredRuntime:
    """Implements Runtime. A submitted job counts as an activity until its callback runs."""

    def __init__(self, runtime: Runtime, meter: BusyMeter) -> None:
        self._runtime = runtime
        self._meter = meter

    def get_time(self) -> float:
        return self._runtime.get_time()

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> Timer:
        return self._runtime.call_later(delay_s, callback)

    def record_event(self, name: str, step: int, **fields: Any) -> None:
        self._runtime.record_event(name, step, **fields)

    def submit(
        self,
        queue: str,
        function: Callable[[], ResultT],
        on_done: Callable[[ResultT], None],
        on_error: Callable[[Exception], None] | None = None,
    ) -> None:
        def finish_job(result: ResultT) -> None:
            self._meter.add_activities(-1)
            on_done(result)

        self._meter.add_activities(1)
        self._runtime.submit(queue, function, finish_job, on_error)
