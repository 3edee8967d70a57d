"""The scalars that depend on the step number, from correctly rounded operations only.

`math.cos` and `**` come from the C library, whose last bit differs between systems.
"""

import math

from burstmesh.config.run import RunConfig


def get_learning_rate(run: RunConfig, step: int) -> float:
    """Return the rate of `step`: linear warm-up, then a decay that ends at 0 after `run.steps`."""
    optimizer = run.optimizer
    if step <= optimizer.warmup_steps:
        return optimizer.learning_rate * step / optimizer.warmup_steps
    if optimizer.schedule == "constant":
        return optimizer.learning_rate
    remaining = (run.steps + 1 - step) / max(1, run.steps - optimizer.warmup_steps)
    if optimizer.schedule == "linear":
        return optimizer.learning_rate * remaining
    sine = _compute_sine(remaining * math.pi / 2)
    return optimizer.learning_rate * sine * sine


def get_bias_correction(beta: float, step: int) -> float:
    """Return 1 - `beta` ** `step`."""
    power = 1.0
    for bit in f"{step:b}":
        power *= power * beta if bit == "1" else power
    return 1.0 - power


def _compute_sine(angle: float) -> float:
    """Return the sine of `angle`, in [0, pi / 2], from its Taylor series."""
    series = 1.0
    for order in range(22, 0, -2):
        series = 1.0 - series * angle * angle / (order * (order + 1))
    return angle * series
