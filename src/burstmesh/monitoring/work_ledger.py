"""Who did the work of each step, as this peer saw it. No record or checksum depends on it."""

from collections import Counter, defaultdict
from collections.abc import Mapping

from msgspec.structs import astuple

from burstmesh.mesh.all_reduce import find_exact_cover
from burstmesh.mesh.messages import Heartbeat, Plan
from burstmesh.monitoring.step_metrics import LabWork
from burstmesh.pool.usage import CoreTime


class WorkLedger:
    def __init__(self, now: float) -> None:
        self._sampled_at = now
        self._byte_seconds: defaultdict[str, float] = defaultdict(float)
        self._late_counts: Counter[str] = Counter()
        """The previous step's credited shards whose core time their labs had not yet reported."""

    def sample_workers(self, peers: Mapping[str, Heartbeat], now: float) -> None:
        elapsed_s, self._sampled_at = now - self._sampled_at, now
        for name, heartbeat in peers.items():
            pool_bytes = heartbeat.pool.capacity.worker_count * heartbeat.pool.worker_memory_bytes
            self._byte_seconds[name] += elapsed_s * pool_bytes

    def close_step(
        self, plan: Plan | None, shard_count: int, core_times: Mapping[str, CoreTime]
    ) -> dict[str, LabWork]:
        """Return the work since the previous call. A step that was only fetched has no `plan`."""
        shard_counts = count_credited_shards(plan, shard_count) if plan else Counter()
        byte_seconds, self._byte_seconds = self._byte_seconds, defaultdict(float)
        delivered = Counter({name: int(time.shard_count) for name, time in core_times.items()})
        current = delivered - self._late_counts
        unused_counts = count_unused_shards(plan, shard_count, current) if plan else Counter()
        self._late_counts = shard_counts - current
        probed_names = {a.name for a in plan.assignments if a.is_probe} if plan else set()
        labs = {}
        for name in sorted({*shard_counts, *byte_seconds}):
            held_s, useful_s, repeated_s, transfer_s, _ = astuple(core_times.get(name, CoreTime()))
            unused_s = useful_s * unused_counts[name] / max(1, delivered[name])
            if name in probed_names and not shard_counts[name]:
                unused_s = useful_s
            useful_s, repeated_s = useful_s - unused_s, repeated_s + unused_s
            seconds = (byte_seconds[name] / 1e9, held_s, useful_s, repeated_s, transfer_s)
            labs[name] = LabWork(shard_counts[name], *(round(value, 3) for value in seconds))
        return labs


def count_unused_shards(plan: Plan, shard_count: int, delivered: Counter[str]) -> Counter[str]:
    """Return how many of each lab's `delivered` shards another lab has supplied too."""
    credited = count_credited_shards(plan, shard_count)
    assigned: Counter[str] = Counter()
    for assignment in plan.assignments:
        assigned[assignment.name] += 0 if assignment.is_probe else assignment.shard_count
    # `plan` is the step's last one, so it omits a lab that was left out after its delivery.
    unused = Counter({name: count for name, count in delivered.items() if not assigned[name]})
    planned = delivered & assigned
    excess = max(0, planned.total() - shard_count)
    for name, count in (planned - credited).items():
        unused[name] = min(excess, count)
        excess -= unused[name]
    return unused


def count_credited_shards(plan: Plan, shard_count: int) -> Counter[str]:
    """Credit each shard once: to the last lab that it was given to."""
    credited = [assignment for assignment in plan.assignments if not assignment.is_probe]
    for assignment in list(credited):
        others = [other for other in credited if other != assignment]
        if find_exact_cover([other.shards for other in others], shard_count):
            credited = others
    shard_counts: Counter[str] = Counter()
    for assignment in credited:
        shard_counts[assignment.name] += assignment.shard_count
    return shard_counts
