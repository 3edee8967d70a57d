"""The compute time of a lab's shards, in units of one shard's forward pass on one thread."""

import math

import msgspec

from burstmesh.pool.scheduling.threads import SERIAL_FRACTION
from burstmesh.transfer.budget import MemoryPlan


class Hosts(msgspec.Struct, frozen=True, kw_only=True):
    """The equal hosts of one lab."""

    count: int
    workers_per_host: float
    parallelism: float
    """How many threads of a host run at full speed."""
    max_threads: int
    """Of one attempt."""


class ComputeTime(msgspec.Struct, frozen=True, kw_only=True):
    total: float
    """Until the busiest host has finished."""
    busy: float
    """The same on average, if the shards of another step fill the idle cores."""
    round_count: int
    """The attempts that follow each other on a core. Each round produces sums of all chunks."""
    task_shards: int
    host_shard_count: int
    backward_ratio: float
    """A backward pass, with any recomputation, over a forward pass."""
    busy_worker_count: int
    """The workers of the whole lab that compute at one time."""
    retry: float
    """One shard on an otherwise idle host."""

    @property
    def first_forward(self) -> float:
        return self.total / self.round_count / (1 + self.backward_ratio)

    @property
    def last_backward(self) -> float:
        return self.first_forward * self.backward_ratio


def predict_compute_time(hosts: Hosts, shard_count: int, plan: MemoryPlan) -> ComputeTime:
    """`shard_count` is at least 1. About one attempt runs on each core, and the others queue."""
    host_shards = math.ceil(shard_count / hosts.count)
    core_shards = max(1, round(host_shards / hosts.parallelism))
    worker_count = round(hosts.count * hosts.workers_per_host)
    worker_shards = math.ceil(shard_count / worker_count)
    max_shards = min(plan.max_shards, plan.max_shards_without_recomputation or plan.max_shards)
    sequential_shards = max(core_shards, worker_shards)
    round_count = math.ceil(sequential_shards / max_shards)
    task_shards = math.ceil(sequential_shards / round_count)
    backward_ratio = 2 + max(0.0, 1 - plan.max_shards_without_recomputation / task_shards)
    thread_count = max(1.0, min(hosts.max_threads, hosts.parallelism))
    serial = SERIAL_FRACTION * (1 - 1 / thread_count)
    shard_times = max(host_shards / hosts.parallelism, worker_shards / thread_count) + serial
    slot_count = max(shard_count / sequential_shards, hosts.count * hosts.parallelism)
    busy_thread_count = min(hosts.count * hosts.parallelism, worker_count * thread_count)
    return ComputeTime(
        total=shard_times * (1 + backward_ratio),
        busy=shard_count / busy_thread_count * (1 + backward_ratio),
        round_count=round_count,
        task_shards=task_shards,
        host_shard_count=host_shards,
        backward_ratio=backward_ratio,
        busy_worker_count=math.ceil(min(shard_count / task_shards, slot_count, worker_count)),
        retry=(1 / thread_count + serial) * (1 + backward_ratio),
    )
