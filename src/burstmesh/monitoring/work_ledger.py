"""Who did the work of each step, as this peer saw it. No record or checksum depends on it."""

from collections import Counter, defaultdict
from collections.abc import Mapping

from msgspec.structs import astuple

from burstmesh.mesh.all_reduce import find_exact_cover
from burstmesh.mesh.messages import Heartbeat, Plan
from burstmesh.mesh.planning.delivery import is_assignment_finished
from burstmesh.monitoring.link_meter import get_link_capacities
from burstmesh.monitoring.step_metrics import LabWork
from burstmesh.pool.usage import CoreTime


class WorkLedger:
    def __init__(self, now: float) -> None:
        self._sampled_at = now
        self._byte_seconds: defaultdict[str, float] = defaultdict(float)
        self._late_counts: Counter[str] = Counter()
        """The previous step's credited shards whose core time their labs had not yet reported."""
        self._early_counts: Counter[str] = Counter()
        """This step's shards whose core time was reported before the previous step's commit."""
        self._peers: Mapping[str, Heartbeat] = {}

    def sample_workers(self, peers: Mapping[str, Heartbeat], now: float) -> None:
        elapsed_s, self._sampled_at = now - self._sampled_at, now
        self._peers = peers
        for name, heartbeat in peers.items():
            pool_bytes = heartbeat.pool.capacity.worker_count * heartbeat.pool.worker_memory_bytes
            self._byte_seconds[name] += elapsed_s * pool_bytes

    def close_step(
        self,
        plan: Plan | None,
        shard_count: int,
        core_times: Mapping[str, CoreTime],
        next_plan: Plan | None = None,
    ) -> dict[str, LabWork]:
        """Return the work since the previous call. A step that was only fetched has no `plan`."""
        shard_counts = count_credited_shards(plan, shard_count) if plan else Counter()
        byte_seconds, self._byte_seconds = self._byte_seconds, defaultdict(float)
        delivered = Counter({name: int(time.shard_count) for name, time in core_times.items()})
        early_counts = self._count_finished_shards(next_plan) & delivered
        current = delivered + self._early_counts - early_counts - self._late_counts
        unused_counts: Counter[str] = Counter()
        if plan:
            reported = self._count_reported_shards(plan.step)
            unused_counts = count_unused_shards(plan, shard_count, current, reported)
        self._late_counts, self._early_counts = shard_counts - current, early_counts
        probed_names = {a.name for a in plan.assignments if a.is_probe} if plan else set()
        labs = {}
        for name in sorted({*shard_counts, *byte_seconds}):
            held_s, useful_s, repeated_s, transfer_s, _ = astuple(core_times.get(name, CoreTime()))
            unused_share = min(1, unused_counts[name] / max(1, delivered[name]))
            if name in probed_names and not shard_counts[name]:
                unused_share = 1 - early_counts[name] / max(1, delivered[name])
            heartbeat = self._peers.get(name) or Heartbeat()
            load, (uplink, downlink) = heartbeat.load, get_link_capacities(heartbeat, self._peers)
            labs[name] = LabWork(
                shard_count=shard_counts[name],
                worker_gb_seconds=round(byte_seconds[name] / 1e9, 3),
                core_seconds=round(held_s, 3),
                useful_core_seconds=round(useful_s * (1 - unused_share), 3),
                repeated_core_seconds=round(repeated_s + useful_s * unused_share, 3),
                transfer_core_seconds=round(transfer_s, 3),
                sent_bytes=load.sent_bytes,
                received_bytes=load.received_bytes,
                uplink_seconds=_compute_link_seconds(load.sent_bytes, uplink),
                downlink_seconds=_compute_link_seconds(load.received_bytes, downlink),
                peer_thread=load.thread_name,
                peer_seconds=round(load.thread_s, 4),
                peer_paused_share=load.paused_share,
            )
        return labs

    def _count_reported_shards(self, step: int) -> Counter[str]:
        usages = {name: heartbeat.pool.usage for name, heartbeat in self._peers.items()}
        return Counter({n: usage.shard_counts.get(step, 0) for n, usage in usages.items()})

    def _count_finished_shards(self, plan: Plan | None) -> Counter[str]:
        counts: Counter[str] = Counter()
        for assignment in plan.assignments if plan else ():
            heartbeat = self._peers.get(assignment.name)
            if plan and heartbeat and is_assignment_finished(assignment, plan.step, heartbeat):
                counts[assignment.name] += assignment.shard_count
        return counts


def _compute_link_seconds(byte_count: int, bytes_per_s: float | None) -> float:
    return round(byte_count / bytes_per_s, 4) if bytes_per_s else 0.0


def count_unused_shards(
    plan: Plan, shard_count: int, delivered: Counter[str], reported: Counter[str]
) -> Counter[str]:
    """Return how many of each lab's `delivered` shards another lab has supplied too.

    `delivered` may include shards of other steps, and `reported` has only those of `plan.step`.
    """
    credited = count_credited_shards(plan, shard_count)
    assigned: Counter[str] = Counter()
    for assignment in plan.assignments:
        assigned[assignment.name] += 0 if assignment.is_probe else assignment.shard_count
    # `plan` is the step's last one, so it omits a lab that was left out after its delivery.
    unused = Counter({name: count for name, count in delivered.items() if not assigned[name]})
    unused |= (delivered & reported) - assigned  # A retraction has moved these to another lab.
    planned = delivered & assigned
    excess = max(0, planned.total() - shard_count)
    for name, count in (planned - credited).items():
        repeated_count = min(excess, count)
        unused[name] += repeated_count
        excess -= repeated_count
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
