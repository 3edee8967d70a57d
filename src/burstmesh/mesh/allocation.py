"""Divides shards by pool speed, and chunk ownership by link rate."""

import heapq
import math
import statistics
from collections.abc import Mapping, Sequence
from functools import lru_cache

from burstmesh.mesh.messages import Assignment, Capacity, ChunkSet, ShardRange

MIN_EXCLUSION_GAIN = 0.85
"""A peer with a slow link is left out only if that predicts at most this share of the time."""

POOL_GRADIENTS = 3
"""A contributor's link also carries the weights and the pool's sum: about this many gradients."""

SHARE_RESOLUTION = 16
"""Ownership shares are rounded to this many levels, so that noise does not change the plan."""


def predict_compute_seconds(capacities: Mapping[str, Capacity], shard_count: int) -> float:
    """Return the shortest time in which the pools compute `shard_count` shards."""
    pools = _get_pool_speeds(capacities).values()
    rounds = [(shard_seconds, worker_count, shard_seconds) for worker_count, shard_seconds in pools]
    heapq.heapify(rounds)
    while True:
        end_s, worker_count, shard_seconds = rounds[0]
        shard_count -= worker_count
        if shard_count <= 0:
            return end_s
        heapq.heapreplace(rounds, (end_s + shard_seconds, worker_count, shard_seconds))


def allocate_shards(
    capacities: Mapping[str, Capacity], shards: ShardRange, slack_s: float = 0.0
) -> list[Assignment]:
    """Split `shards` so that all pools finish by the shortest time, with equal shares of spares.

    A slower pool takes part if it computes one shard within `slack_s` after that time.
    """
    start, stop = shards
    speeds = _get_pool_speeds(capacities)
    end_s = predict_compute_seconds(capacities, stop - start)
    # The margin treats pools of nearly equal speed alike. It never adds a round to the fastest.
    max_rounds = math.floor(end_s / min(seconds for _, seconds in speeds.values()) + 1e-6)
    limits = {
        name: worker_count
        * max(min(max_rounds, math.floor(1.1 * end_s / seconds)), seconds <= end_s + slack_s)
        for name, (worker_count, seconds) in speeds.items()
    }
    assignments = []
    total_limit, running_limit, first = sum(limits.values()), 0, start
    for name, limit in limits.items():
        running_limit += limit
        last = start + (stop - start) * running_limit // total_limit
        if last > first:
            assignments.append(Assignment(name, (first, last)))
        first = last
    return assignments


def reallocate_shards(
    capacities: Mapping[str, Capacity], shards: ShardRange, busy: Sequence[Assignment]
) -> list[Assignment]:
    """Give `shards` to the fewest pools that have enough workers beside their `busy` assignments.

    Every assignment, however small, sends a whole gradient through the all-reduce.
    """
    spare_counts = {name: capacity.worker_count for name, capacity in capacities.items()}
    for assignment in busy:
        if assignment.name in spare_counts:
            spare_counts[assignment.name] -= assignment.shards[1] - assignment.shards[0]
    speeds = _get_pool_speeds(capacities)
    usual_seconds = statistics.median_low(seconds for _, seconds in speeds.values())
    selected: dict[str, Capacity] = {}
    for name in sorted(spare_counts, key=lambda name: -spare_counts[name]):
        if spare_counts[name] > 0 and speeds[name][1] <= 2 * usual_seconds:
            selected[name] = Capacity(spare_counts[name])
            if sum(c.worker_count for c in selected.values()) >= shards[1] - shards[0]:
                return allocate_shards(selected, shards)
    return allocate_shards(capacities, shards)


def select_contributors(
    capacities: Mapping[str, Capacity], shard_count: int, gradient_bytes: int, majority: int
) -> dict[str, Capacity]:
    """Leave out the peers whose links would lengthen the step more than their pools shorten it."""
    names = sorted(capacities, key=lambda name: -_get_link_rate(capacities[name]))
    # A majority must receive the gradient whoever contributes.
    vote_seconds = gradient_bytes / _get_link_rate(capacities[names[min(majority, len(names)) - 1]])
    best_count, best_seconds = 0, math.inf
    for count in range(len(names), 0, -1):
        selected = {name: capacities[name] for name in names[:count]}
        link_seconds = max(vote_seconds, gradient_bytes * _balance_links(selected, len(names))[0])
        link_seconds += POOL_GRADIENTS * gradient_bytes / _get_link_rate(selected[names[count - 1]])
        compute_seconds = predict_compute_seconds(selected, shard_count)
        # Only the backward pass, two thirds of the compute, overlaps the all-reduce.
        seconds = max(compute_seconds, compute_seconds / 3 + link_seconds)
        if seconds < best_seconds * MIN_EXCLUSION_GAIN:
            best_count, best_seconds = count, seconds
        if link_seconds <= vote_seconds or seconds == compute_seconds:
            break
    return {name: c for name, c in capacities.items() if name in names[:best_count]}


def predict_link_seconds(capacities: Mapping[str, Capacity], gradient_bytes: int) -> float:
    """Return the time in which the slowest link receives two gradients, as in an all-reduce."""
    return 2 * gradient_bytes / min(map(_get_link_rate, capacities.values()))


def allocate_owners(
    capacities: Mapping[str, Capacity], chunk_sizes: Sequence[tuple[int, int]], peer_count: int
) -> dict[str, ChunkSet]:
    """Give each (gradient index, size) an owner, interleaved so that all links work at once."""
    shares = _balance_links(capacities, peer_count)[1]
    largest_share = max(shares.values())
    levels = [(name, round(SHARE_RESOLUTION * s / largest_share)) for name, s in shares.items()]
    return dict(_interleave_chunks(tuple(levels), tuple(chunk_sizes)))


@lru_cache(maxsize=8)
def _interleave_chunks(
    levels: tuple[tuple[str, int], ...], chunk_sizes: tuple[tuple[int, int], ...]
) -> dict[str, ChunkSet]:
    loads = sorted((1 / level, name, level) for name, level in levels if level)
    masks: dict[str, int] = {}
    for index, size in chunk_sizes:
        load, name, level = loads[0]
        masks[name] = masks.get(name, 0) | 1 << index
        heapq.heapreplace(loads, (load + size / level, name, level))
    return {name: ChunkSet(mask) for name, mask in masks.items()}


def _balance_links(
    capacities: Mapping[str, Capacity], peer_count: int
) -> tuple[float, dict[str, float]]:
    """Return the all-reduce's seconds for each gradient byte, and each peer's share of chunks.

    All `peer_count` peers receive the result, so the owner of a share f sends
    1 + (peer_count - 2) f gradients.
    """
    rates = {name: _get_link_rate(capacity) for name, capacity in capacities.items()}
    slowest_rate, other_count = min(rates.values()), peer_count - 2
    if other_count <= 0 or slowest_rate == math.inf:
        return 1 / slowest_rate, dict.fromkeys(rates, 1 / len(rates))
    # A link that has never been a bottleneck is taken to be somewhat faster than all that have.
    unknown_rate = 1.25 * max(rate for rate in rates.values() if rate < math.inf)
    rates = {name: min(rate, unknown_rate) for name, rate in rates.items()}
    owner_rates = sorted(rates.values())
    while (seconds := (other_count + len(owner_rates)) / sum(owner_rates)) * owner_rates[0] < 1:
        del owner_rates[0]
    shares = {name: max(0.0, (seconds * rate - 1) / other_count) for name, rate in rates.items()}
    return max(seconds, 1 / slowest_rate), shares


def _get_link_rate(capacity: Capacity) -> float:
    return capacity.link_bytes_per_s or math.inf


def _get_pool_speeds(capacities: Mapping[str, Capacity]) -> dict[str, tuple[int, float]]:
    """Return each pool's worker count and shard time. An unmeasured pool gets the median time."""
    measured = [c.shard_seconds for c in capacities.values() if c.shard_seconds]
    default_seconds = statistics.median(measured) if measured else 1.0
    return {
        name: (max(1, capacity.worker_count), capacity.shard_seconds or default_seconds)
        for name, capacity in capacities.items()
    }
