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
_TOTAL_BYTES_PER_VALUE = 3
"""The room that a host's total of a clipped gradient needs in its segment."""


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
    fallback: HostOption = HostOption((), 0, 0)
    """The memory of a host that takes none of `options`."""

    def choose_roles(self, worker_count: int, available_bytes: float) -> tuple[str, ...]:
        fitting = (o for o in self.options if o.get_needed_bytes(worker_count) <= available_bytes)
        return next((option.roles for option in fitting), ())


def count_versions(run: RunConfig, step: int) -> int:
    """Return the number of weight versions that a host can use at once from about `step` on."""
    steps = range(step, step + _LOOKAHEAD_STEPS + 1)
    return 1 + max(run.get_settings(later_step).optimizer.gradient_delay for later_step in steps)


def create_host_plan(run: RunConfig, step: int, layout: Layout, plan: MemoryPlan) -> HostPlan:
    sizes = [get_weight_bytes(chunk, run.precision) for chunk in layout.chunks]
    process_bytes, version_count = _sum_budgets(plan), count_versions(run, step)
    cache_count, mapped_bytes = count_caches(plan, sizes), plan.weight_bytes
    if plan.keeps_weights:
        own = plan.convert_for_aggregator().add_totals(layout.size)
        capacity_bytes = own.get_total_capacity() or own.get_sum_capacity(True)
        is_useful = capacity_bytes < _TOTAL_BYTES_PER_VALUE * layout.size
        cache_count = int(is_useful and plan_cache(plan, sizes, Stripe(0, 1)) is not None)
    else:
        mapped_bytes = get_largest_stage_bytes(layout, run.precision)

    def create_option(version_count: int, cache_count: int) -> HostOption:
        stripes = [Stripe(index, cache_count) for index in range(cache_count)]
        plans = [plan, *filter(None, (plan_cache(plan, sizes, stripe) for stripe in stripes))]
        # A dead owner's segment stays beside its successor's.
        version_bytes = sum(map(_sum_budgets, plans)) + sum(sizes) // max(1, cache_count)
        roles = version_count * (AGGREGATOR_ROLE, *map(format_cache_role, stripes))
        return HostOption(roles, version_count * version_bytes, process_bytes - mapped_bytes)

    shapes = dict.fromkeys([(version_count, cache_count), (version_count, 0), (1, cache_count)])
    useful = ((v, c) for v, c in shapes if c or (v > 1 and plan.keeps_weights))
    worker_bytes = process_bytes - plan.keeps_weights * mapped_bytes
    fallback = HostOption((), process_bytes, worker_bytes)
    return HostPlan(tuple(create_option(*shape) for shape in useful), fallback)


def _sum_budgets(plan: MemoryPlan) -> int:
    return sum(plan.get_budgets().values())
