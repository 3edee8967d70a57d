"""Divides a range of shards among labs by their throughput."""

from collections import Counter
from collections.abc import Iterable, Mapping

from burstmesh.mesh.messages import ShardAssignment, ShardRange
from burstmesh.mesh.planning.step_model import Labs
from burstmesh.pool.capacity import divide_shards

REALLOCATION_SLACK = 1.2
"""Shards that move go to the fewest labs that need at most this multiple of the shortest time."""


def allocate_shards(labs: Labs, shards: ShardRange) -> list[ShardAssignment]:
    """Split `shards` so that the last lab ends soonest."""
    throughputs = {name: lab.throughput for name, lab in labs.items()}
    return assign_ranges(divide_shards(throughputs, shards[1] - shards[0]), shards[0])


def assign_ranges(counts: Mapping[str, int], start: int = 0) -> list[ShardAssignment]:
    assignments = []
    for name, count in counts.items():
        assignments.append(ShardAssignment(name, (start, start + count)))
        start += count
    return assignments


def reallocate_shards(
    labs: Labs, shards: ShardRange, remaining_s: Mapping[str, float]
) -> list[ShardAssignment]:
    """Add `shards` to a step in which each busy lab has work for `remaining_s`.

    Every assignment, however small, sends a whole gradient through the all-reduce.
    """
    delayed = {}
    for name, lab in labs.items():
        latency_s = max(lab.throughput.latency_s, remaining_s.get(name, 0.0))
        delayed[name] = lab._replace(throughput=lab.throughput._replace(latency_s=latency_s))
    best = allocate_shards(delayed, shards)
    limit_s = REALLOCATION_SLACK * estimate_compute_s(delayed, best)
    ranked = sorted(best, key=lambda assignment: -assignment.shard_count)
    for count in range(1, len(ranked)):
        assignments = allocate_shards({a.name: delayed[a.name] for a in ranked[:count]}, shards)
        if estimate_compute_s(delayed, assignments) <= limit_s:
            return assignments
    return best


def estimate_compute_s(labs: Labs, assignments: Iterable[ShardAssignment]) -> float:
    """Return the time until the last pool has delivered its `assignments`."""
    counts: Counter[str] = Counter()
    for assignment in assignments:
        counts[assignment.name] += assignment.shard_count
    return max((labs[name].throughput.estimate_end_s(n) for name, n in counts.items()), default=0)
