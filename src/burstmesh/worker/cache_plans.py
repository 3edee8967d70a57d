"""The plans of a host whose weights don't fit beside an attempt, or beside its sums.

Weight caches, each capped like a worker, hold one stripe each and follow it with deltas. If the
weights exceed the cap, the host's workers map only the stage in use from them.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from burstmesh.transfer.budget import MemoryPlan
from burstmesh.transfer.messages import Stripe

_MAX_CACHE_COUNT = 16
_FETCH_FACTOR = 4
"""A relay's requests must cover a round trip through the busy event loop of its source."""


def count_caches(plan: MemoryPlan, sizes: Sequence[int]) -> int:
    """Return the number that holds chunks of `sizes` and their deltas, or 0 if none is of use."""
    free_bytes = _get_free_bytes(plan)
    counts = (
        count
        for count in range(1, _MAX_CACHE_COUNT + 1)
        if 4 * max(sum(sizes[index::count]) for index in range(count)) <= 3 * free_bytes
    )
    return 0 if plan.keeps_weights else next(counts, 0)


def plan_cache(plan: MemoryPlan, sizes: Sequence[int], stripe: Stripe) -> MemoryPlan | None:
    """Return None if `stripe` exceeds the cap."""
    weight_bytes = sum(sizes[stripe.index :: stripe.count])
    if weight_bytes > _get_free_bytes(plan):
        return None
    budgets = dict.fromkeys(plan.get_budgets(), 0) | {
        "weight_bytes": weight_bytes,
        "relay_bytes": min(_get_free_bytes(plan) - weight_bytes, weight_bytes),
        "fetch_bytes": _FETCH_FACTOR * plan.fetch_bytes,
        "overhead_bytes": plan.overhead_bytes,
    }
    return replace(plan, max_shards=0, max_nodes=0, keeps_weights=True, **budgets)


def plan_mapping_worker(plan: MemoryPlan, stage_bytes: int) -> MemoryPlan:
    """It neither prefetches nor relays, and its host takes its sums, so its arena is larger."""
    if plan.keeps_weights:
        return plan
    sum_bytes = min(plan.sum_bytes, max(plan.sum_bytes // 4, 2 * plan.reserved_bytes))
    free_bytes = plan.weight_bytes - stage_bytes + plan.relay_bytes + plan.sum_bytes - sum_bytes
    return replace(
        plan,
        weight_bytes=stage_bytes,
        relay_bytes=0,
        sum_bytes=sum_bytes,
        arena_bytes=plan.arena_bytes + free_bytes,
    )


def plan_reducer(plan: MemoryPlan) -> MemoryPlan:
    """Return the plan of an aggregator beside caches, which gives the weights' budgets to sums."""
    plan = plan.convert_for_aggregator()
    mapped_bytes = plan.fetch_bytes // 8
    free_bytes = plan.weight_bytes + plan.relay_bytes + plan.fetch_bytes - mapped_bytes
    return replace(
        plan,
        only_verifies_weights=True,
        weight_bytes=mapped_bytes,
        relay_bytes=0,
        fetch_bytes=0,
        sum_bytes=plan.sum_bytes + free_bytes,
    )


def _get_free_bytes(plan: MemoryPlan) -> int:
    used_bytes = plan.overhead_bytes + _FETCH_FACTOR * plan.fetch_bytes
    return sum(plan.get_budgets().values()) - used_bytes
