"""Finds the division of chunks and shards with the shortest step in the `StepModel`."""

import heapq
import math
from collections import Counter
from collections.abc import Callable, Collection, Sequence

from burstmesh.mesh.planning.step_model import (
    ChunkShares,
    Cost,
    Cycle,
    Division,
    Labs,
    StepModel,
    Workload,
    estimate_step_s,
    overlap_times,
)
from burstmesh.pool.capacity import Throughput, divide_shards
from burstmesh.training.shards import ChunkSet

MIN_GAIN = 0.05
"""Predicted times that differ by less than this share count as equal."""
EXCLUSION_GAIN = 0.1
"""A pool is left out only for this gain, which exceeds the model's usual error."""
MIN_RETURN_SHARE = 0.25
"""A lab that has lost its shards returns only with this much of a full share."""
MAX_SHARE_RATIO = 2.0
"""An owner gets more than this multiple of an equal share only if that gains `MIN_GAIN`."""

_RELAYED_SHARE_STEPS = 4
_BISECTION_PRECISION = 1e-4
_MIN_TIME_S = 1e-6


def solve_step(labs: Labs, workload: Workload, possible_owners: Collection[str]) -> Division:
    """A lab with cores gets no shards only if a single one would lengthen the step."""
    pools = [name for name, lab in labs.items() if lab.core_count] or list(labs)
    division = _divide_among(labs, workload, pools, possible_owners)
    model = StepModel(labs, workload, division.shard_counts)
    exchange_s = model.list_exchange_times_s(model.estimate_transfer_s(division.chunk_shares))[0]
    fast_pools = [name for name in pools if max(model.list_link_times_s(name)) <= exchange_s]
    if not fast_pools or division.shard_counts.keys() <= set(fast_pools):
        return division
    # The sums of labs with slow links have lengthened the exchange with which they were compared.
    fast_division = _divide_among(labs, workload, fast_pools, possible_owners)
    lagging = find_lagging_labs(labs, workload, fast_division)
    names = [name for name in pools if name not in lagging]
    reduced = _divide_among(labs, workload, names, possible_owners)
    step_s, reduced_s = (estimate_step_s(labs, workload, d) for d in (division, reduced))
    return reduced if reduced_s + workload.error_s < (1 - EXCLUSION_GAIN) * step_s else division


def find_lagging_labs(labs: Labs, workload: Workload, division: Division) -> dict[str, int]:
    """For each pool that cannot keep up with `division`, return the batch with which it can."""
    model = StepModel(labs, workload, division.shard_counts)
    transfer_s = model.estimate_transfer_s(division.chunk_shares)
    exchange_s = model.list_exchange_times_s(transfer_s)[0]
    cycles = {
        name: model.estimate_cycle(name, transfer_s, exchange_s)
        for name, lab in labs.items()
        if lab.core_count
    }
    step_s = estimate_step_s(labs, workload, division)

    def find_min_batch(cycle: Cycle) -> int:
        rate = MIN_RETURN_SHARE * cycle.throughput.shards_per_s
        min_s = _find_min_time_s(lambda time_s: cycle.count_shards(time_s) > rate * time_s)
        return 1 + max(workload.shard_count, sum(c.count_shards(min_s) for c in cycles.values()))

    return {
        name: find_min_batch(cycle)
        for name, cycle in cycles.items()
        if name not in division.shard_counts and cycle.estimate_step_s(1) > step_s
    }


def divide_chunks(model: StepModel, possible_owners: Collection[str]) -> ChunkShares:
    """Return the shares with which the exchange ends soonest."""
    shares = _balance_owners(model, possible_owners, 1.0)
    max_share = MAX_SHARE_RATIO / len(possible_owners)
    if max(shares.values()) <= max_share:
        return shares
    capped_shares = _balance_owners(model, possible_owners, max_share)
    best_s, capped_s = (
        overlap_times(model.stream_s, model.estimate_transfer_s(candidate))
        for candidate in (shares, capped_shares)
    )
    return shares if best_s < (1 - MIN_GAIN) * capped_s else capped_shares


def interleave_chunks(
    shares: ChunkShares, chunk_sizes: Sequence[tuple[int, int]]
) -> dict[str, ChunkSet]:
    """Give each (gradient index, size) an owner, in turns so that all links work at once."""
    mean_size = sum(size for _, size in chunk_sizes) / max(1, len(chunk_sizes))
    loads = sorted((mean_size / share, name) for name, share in shares.items() if share)
    masks: dict[str, int] = {}
    for index, size in chunk_sizes:
        load, name = loads[0]
        masks[name] = masks.get(name, 0) | 1 << index
        heapq.heapreplace(loads, (load + size / shares[name], name))
    return {name: ChunkSet(mask) for name, mask in masks.items()}


def _divide_among(
    labs: Labs, workload: Workload, pools: Collection[str], possible_owners: Collection[str]
) -> Division:
    model = StepModel(labs, workload, pools)
    shares = divide_chunks(model, possible_owners)
    shard_counts = _divide_shards(model, model.estimate_transfer_s(shares))
    if len(shard_counts) < len(pools):
        return _divide_among(labs, workload, shard_counts, possible_owners)
    return Division(shard_counts, shares)


def _divide_shards(model: StepModel, transfer_s: float) -> dict[str, int]:
    shard_count = model.workload.shard_count

    def divide_with(exchange_s: float) -> tuple[float, dict[str, int]]:
        cycles = {n: model.estimate_cycle(n, transfer_s, exchange_s) for n in model.contributors}
        step_s = _find_min_time_s(
            lambda time_s: sum(c.count_shards(time_s) for c in cycles.values()) >= shard_count
        )
        step_s += model.workload.error_s
        names = [n for n, c in cycles.items() if c.count_shards(step_s / (1 - EXCLUSION_GAIN))]
        # A lab's links take as long for one shard as for a full share.
        limit_s = max(step_s, *(cycles[name].min_s for name in names))
        limits = {name: cycle.count_shards(limit_s) for name, cycle in cycles.items()}
        counts = Counter(names if len(names) <= shard_count else ())
        rates = {n: Throughput(0.0, limits[n] - counts[n]) for n in limits if limits[n] > counts[n]}
        counts.update(divide_shards(rates, shard_count - counts.total()))
        return step_s, counts

    candidates = list(map(divide_with, model.list_exchange_times_s(transfer_s)))
    max_step_s = min(step_s for step_s, _ in candidates) / (1 - EXCLUSION_GAIN)
    _, counts = max(
        (candidate for candidate in candidates if candidate[0] <= max_step_s),
        key=lambda candidate: (len(candidate[1]), -candidate[0]),
    )
    return counts


def _balance_owners(model: StepModel, names: Collection[str], max_share: float) -> ChunkShares:
    relayed_names = [name for name in names if model.count_relayed_bytes({name: 1.0})]
    direct_names = [name for name in names if name not in relayed_names]
    shares = _fill_owners(model, names, 1.0, max_share, {})
    if not (relayed_names and direct_names):
        return shares

    # An owner behind a relay also loads the relay's link, so such owners may do better with less.
    def divide_with(relayed_share: float) -> ChunkShares:
        relayed = _fill_owners(model, relayed_names, relayed_share, max_share, {})
        return relayed | _fill_owners(model, direct_names, 1 - relayed_share, max_share, relayed)

    low = max(0.0, 1 - max_share * len(direct_names))
    high = max(low, sum(shares[name] for name in relayed_names))
    steps = range(_RELAYED_SHARE_STEPS + 1)
    candidates = (divide_with(low + (high - low) * step / steps[-1]) for step in steps)
    return min(candidates, key=model.estimate_transfer_s)


def _fill_owners(
    model: StepModel, names: Collection[str], total: float, max_share: float, others: ChunkShares
) -> dict[str, float]:
    """Divide `total` among `names`, who also relay for the owners in `others`."""
    if total < _BISECTION_PRECISION:
        return {}
    relayed_bytes = model.count_relayed_bytes(others)
    times = {name: model.list_owner_times(name, relayed_bytes[name]) for name in names}

    def get_limits(time_s: float) -> dict[str, float]:
        return {n: min(max_share, *(_get_max_share(t, time_s) for t in times[n])) for n in names}

    min_total = total * (1 - _BISECTION_PRECISION)
    limits = get_limits(_find_min_time_s(lambda s: sum(get_limits(s).values()) >= min_total))
    scale = total / sum(limits.values())
    return {name: scale * limit for name, limit in limits.items()}


def _get_max_share(time: Cost, limit_s: float) -> float:
    if time.fixed > limit_s:
        return 0.0
    return (limit_s - time.fixed) / time.per_share if time.per_share > 0 else math.inf


def _find_min_time_s(is_enough: Callable[[float], bool]) -> float:
    low_s, high_s = 0.0, 1.0
    while not is_enough(high_s):
        low_s, high_s = high_s, 4 * high_s
    while high_s - low_s > max(_BISECTION_PRECISION * high_s, _MIN_TIME_S):
        middle_s = (low_s + high_s) / 2
        low_s, high_s = (low_s, middle_s) if is_enough(middle_s) else (middle_s, high_s)
    return high_s
