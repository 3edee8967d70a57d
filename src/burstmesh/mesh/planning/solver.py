"""Finds the division of chunks and shards with the shortest step in the `StepModel`."""

import heapq
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from operator import itemgetter
from typing import NamedTuple

from burstmesh.mesh.planning.step_model import (
    ChunkShares,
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
MIN_EXCLUSION_GAIN_S = 0.25
"""A pool is left out only for both gains. The model omits the fixed costs of a tiny step."""
MIN_SHARE = 0.4
"""Any contributor sends a whole sum and can delay a step, so it needs this much of a full share."""
SPARE_RATIO, MIN_SPARE_GAIN_S = 1.8, 1.0
"""Pools rest only for that gain, and if the others could compute this multiple of the shards."""
MAX_RETURN_LOAD = 0.85
"""A slower lab returns once it needs at most this share of a step, or shortens the step to it."""
MAX_SHARE_RATIO = 2.0
"""An owner gets more than this multiple of an equal share only if that gains `MIN_GAIN`."""

_NORM_EXPONENTS = [4 * 1.025**index for index in range(100)]
"""A low exponent allows large changes, and a high one approaches the maximum."""
_MIN_SHARE_RATIO = 0.1
"""An owner with less than this multiple of an equal share gets none."""
_BISECTION_PRECISION = 1e-4
_MIN_TIME_S = 1e-6


class Shortfall(NamedTuple):
    """A lab would get shards with `ratio` times its `resource`, or from `batch_sequences` on."""

    resource: str
    ratio: float
    batch_sequences: int


def solve_step(
    labs: Labs,
    workload: Workload,
    possible_owners: Collection[str],
    last_names: Collection[str] = (),
) -> Division:
    """Each contributor adds a whole sum to the exchange, so spare pools rest if that limits a step.

    The latest plan's contributors, `last_names`, are preferred, since their pools have the weights.
    """
    pools = [name for name, lab in labs.items() if lab.core_count] or list(labs)
    full = _solve_for_pools(labs, workload, possible_owners, pools)
    model = StepModel(labs, workload, full.shard_counts)
    transfer_s = model.estimate_transfer_s(full.chunk_shares)
    if not transfer_s or any(labs[n].uplink == math.inf or labs[n].relay_names for n in pools):
        return full
    limits = {n: model.estimate_cycle(n, transfer_s).count_shards(transfer_s) for n in pools}
    is_reduced = 0 < len(last_names) < len(limits)
    pools.sort(key=lambda n: -limits[n] * (SPARE_RATIO if n in last_names else 1))
    totals = itertools.accumulate(map(limits.__getitem__, pools))
    count = 1 + sum(total < SPARE_RATIO * workload.shard_count for total in totals)
    count += is_reduced and count + 1 == len(last_names)  # Noise must not move shards.
    if count >= len(full.shard_counts):
        return full
    reduced = _solve_for_pools(labs, workload, possible_owners, pools[:count])
    full_s, reduced_s = (estimate_step_s(labs, workload, d) for d in (full, reduced))
    min_gain_s = max(MIN_SPARE_GAIN_S, full_s * (MIN_GAIN if is_reduced else EXCLUSION_GAIN))
    return reduced if reduced_s < full_s - min_gain_s else full


def _solve_for_pools(
    labs: Labs, workload: Workload, possible_owners: Collection[str], pools: list[str]
) -> Division:
    """A pool gets no shards only if a small share would lengthen the step."""
    while True:
        model = StepModel(labs, workload, pools)
        shares = divide_chunks(model, possible_owners)
        transfer_s = model.estimate_transfer_s(shares)
        cycles = {name: model.estimate_cycle(name, transfer_s) for name in pools}
        shard_counts = _divide_shards(cycles, workload.shard_count)
        if len(shard_counts) == len(pools):
            return Division(shard_counts, shares)
        pools = list(shard_counts)


def find_lagging_labs(labs: Labs, workload: Workload, division: Division) -> dict[str, Shortfall]:
    """Return the pools without shards that cannot keep up with `division`."""
    model = StepModel(labs, workload, division.shard_counts)
    transfer_s = model.estimate_transfer_s(division.chunk_shares)
    cycles = {n: model.estimate_cycle(n, transfer_s) for n, lab in labs.items() if lab.core_count}
    step_s, shortfalls = estimate_step_s(labs, workload, division), {}

    def find_min_batch(cycle: Cycle, min_s: float) -> int:
        rate = MIN_SHARE * cycle.throughput.shards_per_s
        min_s = max(min_s, _find_min_time_s(lambda s: cycle.count_shards(s) > rate * s))
        return 1 + max(workload.shard_count, sum(c.count_shards(min_s) for c in cycles.values()))

    for name in cycles.keys() - division.shard_counts.keys():
        resource, time_s = max(model.list_min_times_s(name).items(), key=itemgetter(1))
        if (time_s := time_s / MAX_RETURN_LOAD) <= step_s:
            resource, time_s = "speed", cycles[name].estimate_step_s(1)
        if time_s > step_s:
            batch = find_min_batch(cycles[name], time_s)
            shortfalls[name] = Shortfall(resource, time_s / step_s, batch)
    return shortfalls


def solve_with_hysteresis(
    labs: Labs, workload: Workload, possible_owners: Collection[str], last_names: Collection[str]
) -> Division:
    """A lab that barely keeps up would come and go with noise, so it returns only with a margin."""
    best = solve_step(labs, workload, possible_owners, last_names)
    model = StepModel(labs, workload, best.shard_counts)
    step_s = estimate_step_s(labs, workload, best)
    times_s = {name: model.estimate_min_step_s(name) for name in best.shard_counts}
    slowest_s = max((times_s[name] for name in last_names if name in times_s), default=math.inf)
    limit_s = max(slowest_s, MAX_RETURN_LOAD * step_s)
    marginal = {n: labs[n]._replace(core_count=0) for n in times_s if times_s[n] > limit_s}
    if not marginal:
        return best
    reduced = solve_step({**labs, **marginal}, workload, possible_owners, last_names)
    return best if step_s < MAX_RETURN_LOAD * estimate_step_s(labs, workload, reduced) else reduced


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


def _divide_shards(cycles: Mapping[str, Cycle], shard_count: int) -> dict[str, int]:
    step_s = _find_min_time_s(
        lambda time_s: sum(c.count_shards(time_s) for c in cycles.values()) >= shard_count
    )
    max_s = max(step_s / (1 - EXCLUSION_GAIN), step_s + MIN_EXCLUSION_GAIN_S)
    cycles = {name: cycle for name, cycle in cycles.items() if cycle.count_shards(max_s)}
    # A lab's links and its peer take as long for one shard as for a full share.
    limit_s = max(step_s, *(cycle.min_s for cycle in cycles.values()))
    limits = {name: cycle.count_shards(limit_s) for name, cycle in cycles.items()}
    pools = {name: cycle.throughput.shards_per_s for name, cycle in cycles.items()}
    full_s, equal_count = shard_count / sum(pools.values()), shard_count / len(pools)
    # Each lab that leaves lengthens the step, in which the others can then deliver more.
    shares = {n: (limits[n] + 1) / min(equal_count, pools[n] * full_s) for n in pools}
    if shares[name := min(shares, key=shares.__getitem__)] < MIN_SHARE:
        return _divide_shards({n: c for n, c in cycles.items() if n != name}, shard_count)
    counts = Counter(list(limits) if len(limits) <= shard_count else ())
    rates = {n: Throughput(0.0, limits[n] - counts[n]) for n in limits if limits[n] > counts[n]}
    counts.update(divide_shards(rates, shard_count - counts.total()))
    return counts


def _balance_owners(model: StepModel, names: Collection[str], max_share: float) -> ChunkShares:
    """Minimize a high norm of the times of all links and CPUs, which is about their maximum.

    Each iteration moves shares to the owners that add the least to it, at their relays too.
    """
    times = {name: model.list_owner_times(name) for name in model.labs}
    relayed_bytes = {name: model.count_relayed_bytes({name: 1.0}) for name in names}
    shares = dict.fromkeys(names, 1 / len(names))
    for exponent in _NORM_EXPONENTS:
        totals = defaultdict[str, float](float)
        for owner, share in shares.items():
            for relay, byte_count in relayed_bytes[owner].items():
                totals[relay] += share * byte_count
        times_s = {
            name: [_MIN_TIME_S + t.evaluate_at(shares.get(name, 0.0), totals[name]) for t in costs]
            for name, costs in times.items()
            if name in shares or name in totals
        }
        max_s = max(map(max, times_s.values()))
        share_costs, relay_costs = dict.fromkeys(times_s, 0.0), dict.fromkeys(times_s, 0.0)
        for name, lab_times_s in times_s.items():
            for time, time_s in zip(times[name], lab_times_s, strict=True):
                weight = max(time_s / max_s, 1e-6) ** exponent
                share_costs[name] += weight * max(time.per_share, _MIN_TIME_S)
                relay_costs[name] += weight * time.per_relayed_byte
        weights = {}
        for name, share in shares.items():
            cost = share_costs[name] + sum(
                relay_costs[r] * n for r, n in relayed_bytes[name].items()
            )
            weights[name] = max(share, _MIN_SHARE_RATIO / 4 / len(names)) / cost ** (1 / exponent)
        previous, shares = shares, _normalize_shares(weights, max_share)
        if all(abs(shares[n] - s) <= _BISECTION_PRECISION * s for n, s in previous.items()):
            break
    weights = {name: s for name, s in shares.items() if s * len(names) > _MIN_SHARE_RATIO}
    max_share = max(max_share, 1 / len(weights))
    return dict.fromkeys(names, 0.0) | _normalize_shares(weights, max_share)


def _normalize_shares(weights: ChunkShares, max_share: float) -> dict[str, float]:
    """Return shares in proportion to `weights`, except that none exceeds `max_share`."""
    scale, remaining = 1 / sum(weights.values()), sorted(weights.values())
    while len(remaining) > 1 and scale * remaining.pop() > max_share:
        scale = (1 - max_share * (len(weights) - len(remaining))) / sum(remaining)
    return {name: min(max_share, scale * weight) for name, weight in weights.items()}


def _find_min_time_s(is_enough: Callable[[float], bool]) -> float:
    low_s, high_s = 0.0, 1.0
    while not is_enough(high_s):
        low_s, high_s = high_s, 4 * high_s
    while high_s - low_s > max(_BISECTION_PRECISION * high_s, _MIN_TIME_S):
        middle_s = (low_s + high_s) / 2
        low_s, high_s = (low_s, middle_s) if is_enough(middle_s) else (middle_s, high_s)
    return high_s
