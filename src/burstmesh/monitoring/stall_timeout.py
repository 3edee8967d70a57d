"""Derives from a peer's recent steps how long a wait for a commit counts as a stall."""

import math
from collections import deque

from burstmesh.monitoring.pace import RECENT_STEP_COUNT
from burstmesh.monitoring.step_metrics import compute_stall_timeout_s, compute_typical_step_s

MAX_SAMPLE_INTERVAL_S = 10.0
"""The rest of a longer interval was a pause of this process."""


class StallTimeout:
    """A step's duration omits the known waits, which would otherwise hide the next stall."""

    def __init__(self, now: float) -> None:
        self._sampled_at, self._active_s = now, 0.0
        self._timed_durations_s: deque[float] = deque(maxlen=RECENT_STEP_COUNT)
        self._latest_durations_s: deque[float] = deque(maxlen=2)

    def record_sample(self, is_waiting: bool, now: float) -> None:
        elapsed_s, self._sampled_at = now - self._sampled_at, now
        self._active_s += 0.0 if is_waiting else min(elapsed_s, MAX_SAMPLE_INTERVAL_S)

    def close_step(self, is_timed: bool, now: float) -> None:
        self.record_sample(False, now)
        duration_s, self._active_s = self._active_s, 0.0
        self._latest_durations_s.append(duration_s)
        if is_timed:
            self._timed_durations_s.append(duration_s)

    def compute_timeout_s(self) -> float:
        """The first step can take any time."""
        return compute_stall_timeout_s(
            self.estimate_step_s() if self._latest_durations_s else math.inf
        )

    def estimate_step_s(self) -> float:
        # One long step may have been a stall, but two show that steps have become longer.
        latest_s = min(self._latest_durations_s, default=0.0)
        return max(compute_typical_step_s(self._timed_durations_s) or 0.0, latest_s)
