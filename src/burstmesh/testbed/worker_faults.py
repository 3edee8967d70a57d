"""The distributions of worker faults: launch delays, slow workers and kill timers."""

import math
import random
from collections.abc import Sequence
from typing import Annotated, TypeVar

import msgspec

from burstmesh.config.run import Section

TargetT = TypeVar("TargetT")
Fraction = Annotated[float, msgspec.Meta(ge=0, le=1)]
Positive = Annotated[float, msgspec.Meta(gt=0)]
NonNegative = Annotated[float, msgspec.Meta(ge=0)]


class WorkerFaults(Section, frozen=True, kw_only=True):
    """The `[workers]` table of a fault file. The defaults inject nothing."""

    launch_delay_median_s: NonNegative = 0.0
    launch_delay_sigma: NonNegative = 0.5
    long_launch_fraction: Fraction = 0.0
    long_launch_factor: Positive = 10.0
    slow_fraction: Fraction = 0.0
    permanently_slow_fraction: Fraction = 0.0
    """The fraction of launches whose worker is slow from its start to its end."""
    slow_factor: Annotated[float, msgspec.Meta(ge=1)] = 10.0
    mean_lifetime_steps: Positive | None = None
    """The mean of each worker's exponential SIGKILL timer, in fault-free step times."""
    step_seconds: Positive | None = None
    """The fault-free step time. If absent, it is measured on the steps that had no fault."""

    def draw_launch_delay(self, generator: random.Random) -> float:
        delay_s = self.launch_delay_median_s * generator.lognormvariate(0, self.launch_delay_sigma)
        is_long = generator.random() < self.long_launch_fraction
        return delay_s * self.long_launch_factor if is_long else delay_s

    def draw_lifetime_steps(self, generator: random.Random) -> float:
        mean = self.mean_lifetime_steps
        return generator.expovariate(1 / mean) if mean else math.inf

    def draw_slow(self, generator: random.Random, targets: Sequence[TargetT]) -> list[TargetT]:
        """Return `slow_fraction` of `targets`, with the count rounded stochastically."""
        return generator.sample(
            targets, int(len(targets) * self.slow_fraction + generator.random())
        )


STANDARD_FAULTS = WorkerFaults(
    launch_delay_median_s=1.0, long_launch_fraction=0.05, slow_fraction=0.05, mean_lifetime_steps=50
)
