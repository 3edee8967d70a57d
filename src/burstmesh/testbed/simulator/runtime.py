"""Simulated time and processes. Every random choice comes from the one generator in World."""

import heapq
import itertools
import random
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Any

from burstmesh.runtime import ResultT

MIN_DELAY_S = 1e-6
POLL_INTERVAL_S = 0.05
MAX_EVENTS_PER_POLL = 200_000
"""More events than this between two polls are taken for a livelock."""


class ViolationError(Exception):
    """A promise, or the requirement of progress, is broken."""

    def __init__(self, promise: str, detail: str) -> None:
        super().__init__(f"{promise}: {detail}")
        self.promise = promise


class ProcessExit(BaseException):
    """Unwinds the stack of a process that has been killed in the middle of a callback."""


class Event:
    __slots__ = ("callback", "process")

    def __init__(self, process: "Process | None", callback: Callable[[], None]) -> None:
        self.process = process
        self.callback: Callable[[], None] | None = callback

    def cancel(self) -> None:
        self.callback = None


class World:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.time = 0.0
        self.event_count = 0
        self.job_stall_probability = 0.003
        """The share of background jobs that take 100 times as long."""
        self.counters: Counter[str] = Counter()
        """How often each fault, and each event that the processes record, has happened."""
        self.current_process: Process | None = None
        self.trace: Callable[[str], None] | None = None
        self._events: list[tuple[float, int, Event]] = []
        self._sequence = itertools.count()

    def call_at(
        self, time: float, callback: Callable[[], None], process: "Process | None" = None
    ) -> Event:
        """Events with equal times run in the order of scheduling."""
        event = Event(process, callback)
        heapq.heappush(self._events, (time, next(self._sequence), event))
        return event

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> Event:
        return self.call_at(self.time + delay_s, callback)

    def draw_boolean(self, probability: float) -> bool:
        return self.random.random() < probability

    def draw_duration(self, low_s: float, high_s: float) -> float:
        """Return a log-uniform duration."""
        return float(low_s * (high_s / low_s) ** self.random.random())

    def record_event(self, name: str, detail: object = "") -> None:
        self.counters[name] += 1
        if self.trace:
            source = self.current_process.name if self.current_process else "-"
            self.trace(f"{self.time:10.4f} {source} {name} {detail}")

    def run_until(self, condition: Callable[[], object], timeout_s: float) -> bool:
        """Return whether `condition` became true in time."""
        deadline = self.time + timeout_s
        while not condition():
            if self.time >= deadline:
                return False
            self.run_events(self.time + POLL_INTERVAL_S)
        return True

    def run_events(self, end_time: float) -> None:
        events, count_limit = self._events, self.event_count + MAX_EVENTS_PER_POLL
        while events and events[0][0] <= end_time:
            self.time, _, event = heapq.heappop(events)
            process = self.current_process = event.process
            if event.callback is None or (process and not process.is_alive):
                continue
            if process and process.is_paused:
                process.deferred_events.append(event)
                continue
            self.event_count += 1
            if self.event_count > count_limit:
                raise ViolationError("progress", f"livelock in {event.callback}")
            try:
                event.callback()
            except ProcessExit:
                pass
            except Exception as error:
                if process is None or isinstance(error, ViolationError):
                    raise
                process.on_error(error)
        self.time, self.current_process = end_time, None

    def requeue_event(self, event: Event) -> None:
        heapq.heappush(self._events, (self.time, next(self._sequence), event))


class Process:
    """Implements Runtime. A job runs at one instant, some time before its callback."""

    def __init__(self, world: World, name: str, job_duration_s: float = 0.001) -> None:
        self.world = world
        self.name = name
        self.job_duration_s = job_duration_s
        self.slowdown = 1.0
        """The factor on the duration of jobs, compute and transfers."""
        self.cpu_s = 0.0
        """The CPU time of its jobs, which `slowdown` does not raise."""
        self.is_alive = True
        self.is_paused = False
        self.deferred_events: list[Event] = []
        self.on_event: Callable[[str, int], None] = lambda name, step: None
        self.on_error: Callable[[Exception], None] = _raise_error
        self._clock_offset_s = world.random.uniform(0, 1000)
        self._queue_times: dict[str, tuple[float, float]] = {}

    def get_time(self) -> float:
        return self.world.time + self._clock_offset_s

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> Event:
        return self.world.call_at(self.world.time + max(delay_s, MIN_DELAY_S), callback, self)

    def submit(
        self,
        queue: str,
        function: Callable[[], ResultT],
        on_done: Callable[[ResultT], None],
        on_error: Callable[[Exception], None] | None = None,
    ) -> None:
        world = self.world
        if queue == "canary":  # It has the same work each time.
            self.call_later(self.job_duration_s, lambda: on_done(function()))
            return
        is_stalled = world.draw_boolean(world.job_stall_probability)
        mean_s = self.job_duration_s * self.slowdown * (100 if is_stalled else 1)
        run_at, done_at = self._queue_times.get(queue, (0.0, 0.0))
        run_at = max(run_at, world.time) + MIN_DELAY_S + mean_s * world.random.expovariate(1)
        done_at = max(done_at, run_at + mean_s * world.random.random()) + MIN_DELAY_S
        self._queue_times[queue] = (run_at, done_at)
        outcome: list[Callable[[], None]] = []

        def run_job() -> None:
            self.cpu_s += self.job_duration_s
            try:
                outcome.append(partial(on_done, function()))
            except Exception as error:
                if on_error is None:
                    raise
                outcome.append(partial(on_error, error))

        world.call_at(run_at, run_job, self)
        world.call_at(done_at, lambda: outcome[0](), self)

    def record_event(self, name: str, step: int, **fields: Any) -> None:
        self.world.record_event(name, (step, fields))
        self.on_event(name, step)

    def pause(self) -> None:
        self.is_paused = True

    def resume(self) -> None:
        self.is_paused = False
        for event in self.deferred_events:
            self.world.requeue_event(event)
        self.deferred_events = []

    def exit_if_killed(self) -> None:
        if not self.is_alive and self.world.current_process is self:
            raise ProcessExit


def _raise_error(error: Exception) -> None:
    raise error
