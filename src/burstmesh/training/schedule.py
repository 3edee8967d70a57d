"""The scalars that depend on the step number, from correctly rounded operations only.

`math.cos` and `**` come from the C library, whose last bit differs between systems.
"""

import math

from burstmesh.config.run import RunConfig


def get_learning_rate(run: RunConfig, step: int) -> float:
    """`run` must have its amendments, since the latest `rewarmup_steps` scales the rate."""
    rate = _get_scheduled_rate(run.get_settings(step), step)
    for amendment in reversed(run.amendments):
        if amendment.rewarmup_steps and amendment.from_step <= step:
            return rate * min(1.0, (step - amendment.from_step + 1) / amendment.rewarmup_steps)
    return rate


def _get_scheduled_rate(settings: RunConfig, step: int) -> float:
    """Return the rate of `step`: linear warm-up, then a decay that ends after the last step."""
    optimizer = settings.optimizer
    if step <= optimizer.warmup_steps:
        return optimizer.learning_rate * step / optimizer.warmup_steps
    decay_steps = max(1, settings.steps - optimizer.warmup_steps)
    if optimizer.schedule == "wsd":
        decay_steps = optimizer.decay_steps or decay_steps
    remaining = (settings.steps + 1 - step) / decay_steps
    if optimizer.schedule == "constant" or remaining > 1:
        return optimizer.learning_rate
    span = optimizer.learning_rate - optimizer.min_learning_rate
    shape = optimizer.decay_type or "linear" if optimizer.schedule == "wsd" else optimizer.schedule
    if shape == "linear":
        return optimizer.min_learning_rate + span * remaining
    if shape == "sqrt":
        return optimizer.min_learning_rate + span * (1 - math.sqrt(1 - remaining))
    sine = _compute_sine(remaining * math.pi / 2)
    return optimizer.min_learning_rate + span * sine * sine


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
