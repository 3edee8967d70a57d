"""The steps of a pool, oldest first. A closed one stays, with its weights, until another opens."""

from operator import attrgetter

from burstmesh.pool.step import PoolStep
from burstmesh.training.partial import StepId


class StepList(list[PoolStep]):
    @property
    def latest(self) -> PoolStep:
        """The one that was opened last."""
        return max(self, key=attrgetter("generation"))

    def find_step(self, step_id: StepId) -> PoolStep | None:
        return next((step for step in self if step.step_id == step_id), None)

    def list_active(self) -> list[PoolStep]:
        """Return the steps that have members. Those of the last one stay after it has closed."""
        return [step for step in self if step.is_open] or [self.latest]

    def get_working(self) -> PoolStep:
        return next((step for step in self if step.scheduler.assignments), self.latest)
