"""Chooses who holds each attempt's boundary values, and how often they are saved."""

import math
from collections import Counter
from collections.abc import Collection, Sequence

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.domains import select_independent
from burstmesh.pool.sources import Task
from burstmesh.pool.topology import Topology
from burstmesh.transfer.messages import CheckpointSpec

_MAX_LOSSES = 2
"""After this many lost attempts, every boundary goes to the peer. A task then finishes even if no
worker lives as long as one shard takes."""


def assign_holders(
    context: PoolContext, topology: Topology, tasks: Sequence[Task], running: Collection[Worker]
) -> None:
    """Give each running task a holder on another host, since hosts are preempted whole."""
    if context.config.checkpoint_interval_s == math.inf:
        return
    loads = Counter(holder for task in tasks for holder in task.checkpoint_holders)
    candidates = {worker: None for worker in topology.servers if topology.is_listening(worker)}
    for task in tasks:
        if not task.role or task.role.state == "finished" or task.avoided_workers:
            continue
        others = []
        if len(task.lost_workers) < _MAX_LOSSES and not topology.is_direct(task.role.worker):
            if task.checkpoint_holders and task.checkpoint_holders[0] in candidates:
                continue
            others = [
                w
                for w in select_independent(candidates, [task.role.worker])
                if w.memory_domain != task.role.worker.memory_domain
            ]
        holder = min(
            others,
            key=lambda w: ((loads[w] + 1) / w.plan.checkpoint_bytes, w in running),
            default=None,
        )
        # The peer's link cannot carry the boundaries of a large pool.
        is_affordable = holder or task.lost_workers or topology.is_small(task.role.worker)
        holders = (holder,) if is_affordable else ()
        if holders != task.checkpoint_holders:
            task.checkpoint_holders, task.has_checkpoint = holders, False
            loads[holder] += len(task.indices)


def build_checkpoint_spec(context: PoolContext, task: Task, address: str | None) -> CheckpointSpec:
    is_urgent = len(task.lost_workers) >= _MAX_LOSSES
    return CheckpointSpec(
        address, 0 if is_urgent else context.config.checkpoint_interval_s, is_urgent
    )
