"""The processes that a pilot runs beside its workers."""

import msgspec

from burstmesh.config.run import RunConfig
from burstmesh.model.layout import Layout
from burstmesh.model.weights import get_largest_stage_bytes, get_weight_bytes
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.transfer.messages import Stripe
from burstmesh.worker.cache_plans import count_caches, plan_cache
from burstmesh.worker.roles import AGGREGATOR_ROLE, format_cache_role

PILOT_BYTES = 100 << 20
_LOOKAHEAD_STEPS = 4
"""A process starts this many steps before an amendment needs it."""


class HostOption(msgspec.Struct, frozen=True):
    roles: tuple[str, ...]
    """Of the processes that compute no shards."""
    fixed_bytes: int
    worker_bytes: int
    """Without the weights that a worker maps."""

    def get_needed_bytes(self, worker_count: int) -> int:
        return self.fixed_bytes + worker_count * self.worker_bytes


class HostPlan(msgspec.Struct, tag=True, frozen=True):
    options: tuple[HostOption, ...]
    """Those that are faster than one aggregator, fastest first."""

    def choose_roles(self, worker_count: int, available_bytes: float) -> tuple[str, ...]:
        fitting = (o for o in self.options if o.get_needed_bytes(worker_count) <= available_bytes)
        return next((option.roles for option in fitting), ())


def count_versions(run: RunConfig, step: int) -> int:
    """Return the number of weight versions that a host can use at once from about `step` on."""
    steps = range(step, step + _LOOKAHEAD_STEPS + 1)
    return 1 + max(run.get_settings(later_step).optimizer.gradient_delay for later_step in steps)


def create_host_plan(run: RunConfig, step: int, layout: Layout, plan: MemoryPlan) -> HostPlan:
    sizes = [get_weight_bytes(chunk, run.precision) for chunk in layout.chunks]
    cache_count, process_bytes = count_caches(plan, sizes), _sum_budgets(plan)
    stripes = [Stripe(index, cache_count) for index in range(cache_count)]
    if plan.keeps_weights:
        # A worker that takes over an aggregator's role holds a further copy.
        mapped_bytes = added_bytes = plan.weight_bytes
    elif stripes:
        mapped_bytes = get_largest_stage_bytes(layout, run.precision)
        cache_plans = (plan_cache(plan, sizes, stripe) for stripe in stripes)
        added_bytes = sum(map(_sum_budgets, filter(None, cache_plans)))
        added_bytes += sum(sizes) // cache_count  # A dead cache's segment, beside its successor's.
    else:
        return HostPlan(())
    roles = (AGGREGATOR_ROLE, *map(format_cache_role, stripes))
    return HostPlan(
        tuple(
            HostOption(
                count * roles, count * (process_bytes + added_bytes), process_bytes - mapped_bytes
            )
            for count in range(count_versions(run, step), 0 if stripes else 1, -1)
        )
    )


def _sum_budgets(plan: MemoryPlan) -> int:
    return sum(plan.get_budgets().values())
