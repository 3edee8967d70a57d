"""The result of a case."""

from typing import NamedTuple

from benchmarks.cliffs.mesh import Measurement


class Outcome(NamedTuple):
    share: float
    """The disturbed goodput over that of an undisturbed control."""
    ideal: float
    """The share that the remaining capacity allows."""


def compare_steps(control: Measurement, result: Measurement, ideal: float | None = None) -> Outcome:
    """The default of `ideal` is the ratio of the ready hosts' capacities."""
    return Outcome(control.step_s / result.step_s, ideal or result.capacity / control.capacity)
