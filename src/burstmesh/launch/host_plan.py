"""How many aggregator processes a pilot runs beside its workers."""

import msgspec

from burstmesh.config.run import RunConfig
from burstmesh.transfer.budget import MemoryPlan

_LOOKAHEAD_STEPS = 4
"""An aggregator starts this many steps before an amendment needs it."""


class HostPlan(msgspec.Struct, tag=True, frozen=True):
    version_count: int
    """The weight versions that the run can use at once. Each needs its own aggregator."""
    process_bytes: int
    """The sum of a process's budgets."""
    shared_bytes: int
    """The part of it that a worker maps from an aggregator."""

    def get_needed_bytes(self, worker_count: int, aggregator_count: int) -> int:
        """For each aggregator, one worker may hold a copy after taking over its role."""
        mapping_count = max(0, worker_count - aggregator_count)
        process_count = worker_count + aggregator_count
        return process_count * self.process_bytes - mapping_count * self.shared_bytes

    def count_aggregators(self, worker_count: int, available_bytes: float) -> int:
        """Return the number that holds the most versions, or 0 if one is enough or none fits."""
        count = self.version_count
        is_useful = count > 1 and worker_count > 1
        fits = self.get_needed_bytes(worker_count, count) <= available_bytes
        return count if is_useful and fits else 0


def create_host_plan(run: RunConfig, step: int, plan: MemoryPlan) -> HostPlan:
    steps = range(step, step + _LOOKAHEAD_STEPS + 1)
    delay = max(run.get_settings(later_step).optimizer.gradient_delay for later_step in steps)
    version_count = 1 + delay if plan.keeps_weights else 1
    return HostPlan(version_count, sum(plan.get_budgets().values()), plan.weight_bytes)
