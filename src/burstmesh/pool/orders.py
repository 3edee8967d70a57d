"""Derives a worker's orders from the pool's records."""

import math

from burstmesh.pool.records import Assignment, Attempt, Node, WorkerRecord
from burstmesh.pool.speed import SpeedModel
from burstmesh.pool.state import PoolState
from burstmesh.training.shards import ChunkSet
from burstmesh.worker.messages import (
    AttemptInput,
    AttemptOrder,
    CheckpointOrder,
    NodeOrder,
    Orders,
    Route,
)


def build_orders(
    state: PoolState, speed: SpeedModel, worker: WorkerRecord, previous_shard_count: int
) -> Orders:
    worker.orders_sequence += 1
    neighbors = [
        other.address for other in worker.neighbors + worker.slice_sources if other.address
    ]
    uses_swarm = state.is_relayed and bool(neighbors)
    usual_task_shards = math.ceil(previous_shard_count / max(len(state.workers), 1))
    return Orders(
        sequence=worker.orders_sequence,
        epoch=state.epoch,
        step_id=state.step_id,
        report_interval_s=speed.report_interval_s,
        heartbeat_interval_s=speed.heartbeat_interval_s,
        probe_cpu_s=speed.probe_cpu_s,
        neighbors=neighbors if uses_swarm else None,
        preloads_weights=len(state.workers) <= previous_shard_count or uses_swarm,
        weight_slice=worker.weight_slice,
        usual_task_shards=min(max(usual_task_shards, 1), state.plan.max_shards),
        attempts=[_build_attempt_order(state, attempt) for attempt in worker.attempts],
        nodes=[_build_node_order(state, node) for node in worker.nodes],
    )


def _build_route(parent: Node | None, assignment: Assignment, chunks: ChunkSet) -> Route:
    if parent is None:
        return Route(assignment.node_id, None, chunks)
    return Route(parent.node_id, parent.holder.address, parent.chunks)


def _build_node_order(state: PoolState, node: Node) -> NodeOrder:
    # The peer receives a wave's chunks whole, so all its tasks miss the same ones.
    missing = state.shard_tasks[next(iter(node.shards))].missing & node.chunks
    route = _build_route(node.parent, node.wave.assignment, node.chunks)
    return NodeOrder(node.node_id, node.shards, missing, route)


def _build_attempt_order(state: PoolState, attempt: Attempt) -> AttemptOrder:
    task = attempt.task
    parents: list[Node | None] = [*task.parents] or [None] * task.is_routed
    attempt_input = None
    if attempt.report is None:
        tokens = b"".join(task.assignment.tokens[shard] for shard in task.shards)
        attempt_input = AttemptInput(tokens, attempt.checkpoint_addresses)
    return AttemptOrder(
        attempt.attempt_id,
        task.shards,
        attempt.chunks & task.missing,
        [_build_route(parent, task.assignment, attempt.chunks) for parent in parents],
        _build_checkpoint_order(state, attempt),
        attempt_input,
    )


def _build_checkpoint_order(state: PoolState, attempt: Attempt) -> CheckpointOrder | None:
    task, holder = attempt.task, attempt.task.checkpoint_holder
    if not task.has_checkpoint_holder:
        return None
    # An attempt that keeps its inner activations has to repeat the forward pass to get them back.
    # Saved activations only help it if it dies again.
    recomputes = len(task.shards) > state.plan.max_shards_without_recomputation
    is_short_lived = task.has_repeated_deaths
    return CheckpointOrder(
        address=holder.address if holder and not task.checkpoints_on_peer else None,
        interval_s=0.0 if is_short_lived else state.config.checkpoint_interval_s,
        includes_activations=recomputes or is_short_lived,
    )
