"""Compares the leader's predictions with the durations of steps."""

from collections import deque
from statistics import mean

SAMPLE_COUNT = 4
MAX_AGE_RATIO = 4.0
"""A step that exceeds both its prediction and the last two steps this much has had an outage."""


class StepTimes:
    def __init__(self) -> None:
        self.predictions_s: dict[int, float] = {}
        self._begun_at: dict[int, float] = {}
        self._repaired_steps: set[int] = set()
        self._commit = (-1, 0.0)
        self._last_error_s: float | None = None
        self._durations_s = deque([0.0, 0.0], maxlen=2)
        self._errors_s: deque[float] = deque(maxlen=SAMPLE_COUNT)

    @property
    def error_s(self) -> float:
        """The least recent excess of a step over its prediction, which no single fault raises."""
        return max(0.0, min(self._errors_s, default=0.0))

    def record_commit(self, step: int, now: float) -> None:
        """A sample is the mean of two steps, since overlapping ones alternate."""
        last_step, last_at = self._commit
        if step == last_step:
            return
        error_s, predicted_s = None, self.predictions_s.get(step)
        if is_timed := 0 < last_step == step - 1:
            self._durations_s.append(now - last_at)
        if is_timed and predicted_s and step not in self._repaired_steps:
            error_s = now - last_at - predicted_s
            if self._last_error_s is not None:
                self._errors_s.append(min((error_s + self._last_error_s) / 2, predicted_s))
        self._commit, self._last_error_s = (step, now), error_s
        self._repaired_steps = {s for s in self._repaired_steps if s > step}
        self.predictions_s = {s: time_s for s, time_s in self.predictions_s.items() if s > step}
        self._begun_at = {s: time for s, time in self._begun_at.items() if s > step}

    def record_start(self, step: int, now: float) -> None:
        self._begun_at.setdefault(step, now)

    def record_repair(self, step: int) -> None:
        self._repaired_steps.add(step)

    def get_age_s(self, step: int, now: float) -> float:
        """Return the time since `step` began, without outages."""
        usual_s = max(self.predictions_s[step], mean(self._durations_s))
        return min(now - self._begun_at[step], MAX_AGE_RATIO * usual_s)
