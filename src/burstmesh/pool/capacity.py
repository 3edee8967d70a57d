"""The one estimate of a CPU set and of a lab: a latency, plus the shards over a rate."""

import heapq
from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple, TypeVar

KeyT = TypeVar("KeyT")


class Throughput(NamedTuple):
    latency_s: float
    shards_per_s: float
    min_s: float = 0.0
    """When a single shard would end, if that is later than the rate suggests."""

    def estimate_end_s(self, shard_count: float) -> float:
        return max(self.min_s, self.latency_s + shard_count / self.shards_per_s)


def divide_shards(throughputs: Mapping[KeyT, Throughput], shard_count: int) -> Counter[KeyT]:
    """Return the counts with which the last shard ends soonest. The least loaded wins a tie."""
    total_rate, work, level_s = 0.0, float(shard_count), float("inf")
    for latency_s, rate, _ in sorted(throughputs.values()):
        if latency_s < level_s:
            total_rate, work = total_rate + rate, work + latency_s * rate
            level_s = work / total_rate
    # With divisible shards, all would end at level_s. Rounding errors must not add a shard.
    counts = {
        key: int(max(0, (level_s - latency_s) * rate - 1e-6)) if min_s <= level_s else 0
        for key, (latency_s, rate, min_s) in throughputs.items()
    }
    keys = list(throughputs)

    def rank_next_shard(index: int) -> tuple[float, float, int]:
        throughput, count = throughputs[keys[index]], counts[keys[index]] + 1
        return throughput.estimate_end_s(count), count / throughput.shards_per_s, index

    heap = list(map(rank_next_shard, range(len(keys))))
    heapq.heapify(heap)
    for _ in range(shard_count - sum(counts.values()) if heap else 0):
        counts[keys[index := heap[0][-1]]] += 1
        heapq.heapreplace(heap, rank_next_shard(index))
    return +Counter(counts)
