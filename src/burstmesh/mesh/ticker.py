"""Runs a peer's periodic work at an interval that follows the cost of that work.

A peer that lacks CPU time thus keeps most of it for the steps. See journal/many-labs.md.
"""

from collections.abc import Callable
from functools import partial

from burstmesh.runtime import Runtime

MIN_TICK_INTERVAL_S = 0.2
MAX_TICK_SHARE = 0.1
"""Of the event thread's wall time. Receiving the other ticks' messages costs about as much."""
DURATION_WEIGHT = 1 / 8
"""Of the latest tick in the mean duration."""


class Ticker:
    def __init__(self, runtime: Runtime, on_tick: Callable[[], None]) -> None:
        self.interval_s = MIN_TICK_INTERVAL_S
        self._runtime, self._on_tick = runtime, on_tick
        self._mean_duration_s = 0.0

    def start_tick(self) -> None:
        """A tick lasts until the callbacks that it has scheduled have run, since those send."""
        started_at = self._runtime.get_time()
        self._on_tick()
        self._runtime.call_later(0, partial(self._finish_tick, started_at))

    def _finish_tick(self, started_at: float) -> None:
        # A pause of this process is no sample of the cost, so it counts as one interval.
        duration_s = min(self._runtime.get_time() - started_at, self.interval_s)
        self._runtime.call_later(self.interval_s - duration_s, self.start_tick)
        self._mean_duration_s += DURATION_WEIGHT * (duration_s - self._mean_duration_s)
        self.interval_s = max(MIN_TICK_INTERVAL_S, self._mean_duration_s / MAX_TICK_SHARE)
