"""Chooses who holds each attempt's boundary values, and how often they are saved."""

import math
from collections import Counter
from collections.abc import Collection, Sequence

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.domains import select_remote
from burstmesh.pool.sources import Attempt, Task
from burstmesh.pool.topology import Topology
from burstmesh.transfer.messages import CheckpointSpec

_MAX_DEATHS = 2
"""After this many in one task, every boundary goes to the peer. A task then finishes even if no
worker lives as long as one shard takes."""


def saves_every_boundary(task: Task) -> bool:
    return task.death_count >= _MAX_DEATHS


def assign_holders(
    context: PoolContext, topology: Topology, tasks: Sequence[Task], running: Collection[Worker]
) -> None:
    """Give each running task a holder.

    A host's aggregator process holds the boundaries of first attempts, which saves a third of the
    host's traffic. If the whole host is lost, threads elsewhere repeat its shards in a few seconds.
    All other attempts get a holder on another host.
    """
    if context.config.checkpoint_interval_s == math.inf:
        return
    loads = Counter(holder for task in tasks for holder in task.checkpoint_holders)
    candidates = {
        worker: None
        for worker in topology.servers
        if topology.is_listening(worker)
        and worker.plan.held_checkpoint_bytes >= worker.plan.boundary_size
    }
    local = {
        worker.memory_domain: worker
        for worker in topology.servers
        if worker.registration.is_aggregator and context.plan.max_threads > 1
    }
    for task in tasks:
        if not task.role or task.role.state == "finished" or task.is_audit:
            continue
        worker, others = task.role.worker, []
        if not (saves_every_boundary(task) or topology.is_direct(worker)):
            aggregator = None if task.lost_workers else local.get(worker.memory_domain)
            current = task.checkpoint_holders[0] if task.checkpoint_holders else None
            if current and (current in candidates or current is aggregator):
                continue
            needs_remote = not (aggregator or topology.is_isolated(worker))
            remote = select_remote(candidates, worker) if needs_remote else []
            remote = [other for other in remote if other.memory_domain != worker.memory_domain]
            others = [aggregator] if aggregator else remote
        holder = min(
            others,
            key=lambda w: ((loads[w] + 1) / w.plan.checkpoint_bytes, w in running),
            default=None,
        )
        # The peer's link cannot carry the boundaries of a large pool.
        is_affordable = holder or task.lost_workers or topology.is_small(task.role.worker)
        holders = (holder,) if is_affordable else ()
        if holders != task.checkpoint_holders:
            task.set_checkpoint_holders(holders)
            loads[holder] += len(task.indices)


def build_checkpoint_spec(
    context: PoolContext, topology: Topology, attempt: Attempt, address: str | None
) -> CheckpointSpec:
    """The best interval is proportional to the root of the speed at which a retry repeats work."""
    worker, (holder,) = attempt.worker, attempt.task.checkpoint_holders
    is_urgent = saves_every_boundary(attempt.task)
    is_local = (
        holder.memory_domain == worker.memory_domain if holder else topology.is_beside_peer(worker)
    )
    factor = math.sqrt(min(worker.cpu_set.core_count, context.plan.max_threads))
    interval_s = 0 if is_urgent else factor * context.config.checkpoint_interval_s
    return CheckpointSpec(address, interval_s, is_urgent, not is_local)
