"""Chooses which peers compute and which own chunks, so that the busiest link ends soonest.

Traffic is counted in gradients. With n peers, of which c contribute, the owner of a share f moves:

                   in               out
    contributor    2 + (c - 2) f    1 + (n - 2) f
    other peer     1 + (c - 1) f    (n - 1) f

If all contribute, each receives nearly 3 gradients. If the largest pools compute and the other
peers own the chunks, no link carries much more than 2 (journal/wan-traffic.md).
"""

import heapq
import math
import statistics
from collections.abc import Collection, Iterator, Mapping, Sequence
from functools import lru_cache

from burstmesh.mesh.messages import ShardAssignment
from burstmesh.mesh.planning.allocation import allocate_shards
from burstmesh.mesh.planning.estimate import LabEstimate, Labs, omit_empty_pools
from burstmesh.training.shards import ChunkSet

MIN_GAIN = 0.92
"""Pools are left out, and a plan is revised, only for a predicted time below this share."""

BUSY_CORE_SHARE = 0.85
"""A pool on a fast link is left out only if the others have more cores than shards, by this."""

WEIGHT_GRADIENTS = 1.6
"""The size of the weights that a contributor sends to its pool, in gradients."""

UNHIDDEN_SHARE = 0.25
"""Where compute and transfer overlap, this share of the shorter one adds to the longer one."""

RATE_CLASS_RATIO = 1.15
"""Link rates within this factor count as equal: equal links measure up to 8% from their rate."""

SHARE_RESOLUTION = 16
"""Ownership shares are rounded to this many levels, so that noise does not change the plan."""

MIN_ROUND_TRIP_S = 0.1
"""Shorter round trips count as this, since busy event loops add to them."""

DISTANT_GAIN = 0.5
"""Distant labs are left out only for a predicted time below this share."""

_BISECTION_STEPS = 14

Rates = Mapping[str, float]


def assign_step(
    labs: Labs, shard_count: int, gradient_bytes: int, majority: int
) -> list[ShardAssignment]:
    """Divide a step's shards. Leave out the pools that links make lengthen the step."""
    pools = omit_empty_pools(labs)
    best = allocate_shards(pools, (0, shard_count))
    limit_s = MIN_GAIN * estimate_step_s(labs, best, gradient_bytes, majority)
    for names in _list_subsets(pools, get_link_rates(labs), shard_count):
        subset = {name: pool for name, pool in pools.items() if name in names}
        assignments = allocate_shards(subset, (0, shard_count))
        if (step_s := estimate_step_s(labs, assignments, gradient_bytes, majority)) < limit_s:
            best, limit_s = assignments, step_s
    return best


def find_distant_labs(
    labs: Labs,
    round_trips_s: Mapping[str, float],
    shard_count: int,
    gradient_bytes: int,
    majority: int,
) -> set[str]:
    """Return the labs whose latency costs a step far more than their pools save.

    `round_trips_s` has the time in which each lab reaches a majority. A step takes two of the
    longest among its labs: one for the sums and finished chunks, and one for the vote and the plan.
    """
    times_s = {name: max(MIN_ROUND_TRIP_S, round_trips_s[name]) for name in labs}

    def estimate_within_s(limit_s: float) -> float:
        near = {name: lab for name, lab in labs.items() if times_s[name] <= limit_s}
        if len(near) < majority or not any(lab.core_count for lab in near.values()):
            return math.inf
        assignments = allocate_shards(omit_empty_pools(near), (0, shard_count))
        return estimate_step_s(near, assignments, gradient_bytes, majority) + 2 * limit_s

    longest_s = max(times_s.values())
    limits_s = sorted({time_s for time_s in times_s.values() if time_s < DISTANT_GAIN * longest_s})
    if not limits_s or DISTANT_GAIN * (all_s := estimate_within_s(longest_s)) > 2 * longest_s:
        return set()
    step_s, limit_s = min((estimate_within_s(limit_s), limit_s) for limit_s in limits_s)
    return {name for name in labs if times_s[name] > limit_s and step_s < DISTANT_GAIN * all_s}


def estimate_step_s(
    labs: Labs,
    assignments: Sequence[ShardAssignment],
    gradient_bytes: int,
    majority: int,
    shares: Mapping[str, float] | None = None,
) -> float:
    """`shares` has each owner's share of the chunks. By default they are the best ones."""
    compute_s = max(_bound_compute_s(labs[a.name], a.shard_count) for a in assignments)
    rates, contributors = get_link_rates(labs), {assignment.name for assignment in assignments}
    vote_s = gradient_bytes / sorted(rates.values())[-min(majority, len(rates))]
    gradient_s = gradient_bytes / min(rates[name] for name in contributors)
    owner_s = gradient_bytes * max(
        _count_gradients(name in contributors, share, len(contributors), len(labs)) / rates[name]
        for name, share in (shares or balance_links(rates, contributors, len(labs))).items()
        if share
    )
    forward_s = overlap_times(compute_s / 3, WEIGHT_GRADIENTS * gradient_s)
    return forward_s + overlap_times(compute_s * 2 / 3, max(vote_s, 2 * gradient_s, owner_s))


def _bound_compute_s(lab: LabEstimate, shard_count: int) -> float:
    """A pool's latency is half of one shard's time. That shard ends late only if it has queued."""
    latency_s, shards_per_s, min_s = lab.throughput
    last_shard_s, shared_s = 2 * latency_s, shard_count / shards_per_s
    return max(min_s, last_shard_s, shared_s + last_shard_s * (shard_count > lab.core_count))


def _count_gradients(is_contributor: bool, share: float, sum_count: int, peer_count: int) -> float:
    """Return the traffic in the busier direction of an owner's link, by the table above."""
    received = 1 + is_contributor + (sum_count - 1 - is_contributor) * share
    return max(received, is_contributor + (peer_count - 1 - is_contributor) * share)


def overlap_times(first_s: float, second_s: float) -> float:
    """Return the duration of two activities, of which one feeds the other."""
    return max(first_s, second_s) + UNHIDDEN_SHARE * min(first_s, second_s)


def _list_subsets(pools: Labs, rates: Rates, shard_count: int) -> Iterator[list[str]]:
    """Yield the pools above each link rate, and the largest of them while cores are to spare."""
    ranked = sorted(pools, key=lambda name: -pools[name].throughput.shards_per_s)
    min_rate = 0.0
    for rate in sorted({rates[name] for name in pools}):
        if rate < RATE_CLASS_RATIO * min_rate:
            continue
        min_rate = rate
        names = [name for name in ranked if rates[name] >= min_rate]
        if len(names) < len(pools):
            yield names
        while BUSY_CORE_SHARE * sum(pools[name].core_count for name in names[:-1]) >= shard_count:
            yield (names := names[:-1])


def allocate_owners(
    candidates: Labs,
    contributors: Collection[str],
    chunk_sizes: Sequence[tuple[int, int]],
    peer_count: int,
) -> dict[str, ChunkSet]:
    """Give each (gradient index, size) an owner, interleaved so that all links work at once."""
    shares = balance_links(get_link_rates(candidates), contributors, peer_count)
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


def balance_links(rates: Rates, contributors: Collection[str], peer_count: int) -> dict[str, float]:
    """Return the shares of the chunks with which the busiest owner's link ends soonest."""
    if unlimited := [name for name, rate in rates.items() if rate == math.inf]:
        # The links do not set the pace, and those that have been measured are the slow ones.
        owners = [name for name in unlimited if name in contributors]
        # Too few owners would each send more than the 3 gradients that any contributor receives.
        if not owners or 1 + (peer_count - 2) / len(owners) > 3:
            owners = unlimited
        return {name: (name in owners) / len(owners) for name in rates}
    if peer_count <= 2:
        return dict.fromkeys(rates, 1 / len(rates))

    def compute_shares(seconds: float) -> dict[str, float]:
        shares = {}
        for name, rate in rates.items():
            own_sums = int(name in contributors)
            sent_share = (seconds * rate - own_sums) / (peer_count - 1 - own_sums)
            added_count = max(len(contributors) - 1 - own_sums, 1e-9)
            received_share = (seconds * rate - 1 - own_sums) / added_count
            shares[name] = max(0.0, min(sent_share, received_share))
        return shares

    low, high = 0.0, (peer_count + 1) / max(rates.values())
    for _ in range(_BISECTION_STEPS):
        middle = (low + high) / 2
        low, high = (middle, high) if sum(compute_shares(middle).values()) < 1 else (low, middle)
    shares = compute_shares(high)
    return {name: share / sum(shares.values()) for name, share in shares.items()}


def get_link_rate(lab: LabEstimate) -> float:
    return lab.link_bytes_per_s or math.inf


def get_link_rates(labs: Labs) -> dict[str, float]:
    """A link counts as the median one if its rate is near that, or unmeasured."""
    rates = {name: get_link_rate(lab) for name, lab in labs.items()}
    median = statistics.median_high(rates.values())
    return {
        name: median
        if rate == math.inf or 1 / RATE_CLASS_RATIO < rate / median < RATE_CLASS_RATIO
        else rate
        for name, rate in rates.items()
    }
