"""The division of a worker's memory cap into budgets, before anything is allocated.

The plan starts from the smallest budgets with which a task can finish. The rest of the cap goes to
the budgets in order of what a byte gains. No choice here changes a result.
"""

import math

from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError
from burstmesh.kernels.threads import get_helper_bytes
from burstmesh.model.stage import Engine
from burstmesh.model.weights import get_largest_stage_bytes, get_weight_bytes
from burstmesh.training.codec import get_max_packed_bytes
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.worker.arena import ArenaPartition, ArenaSizes

MIB = 1 << 20
_SOCKET_BYTES = 8 * MIB
_MAX_TASK_SHARDS = 64
_MAX_NODES = 4
_FETCH_CHUNKS = 16
_EARLY_THREADS, _MAX_THREADS = 8, 16
"""The first number of threads is worth more than kept activations."""
_HELPER_DIVISOR = 32
"""Helper threads take at most one part in this many of the cap."""
_UNTOUCHED_BYTES = 32 * MIB
"""Thread stacks and OpenBLAS's buffer, which RLIMIT_DATA counts although they are not resident."""
_SLACK_DIVISOR = 16
"""One part in this many of the cap is left for heap fragmentation and page tables."""
_PACKED_BYTES_PER_VALUE = {"mixed": 1.75, "int8": 1.75, "full": 3.25}
"""The typical size of a task's sum. Wider sums cost waiting or recomputation, never memory."""


def plan_memory(run: RunConfig, engine: Engine, memory_cap_bytes: int) -> MemoryPlan:
    """Return the plan for `memory_cap_bytes`, or raise InputError with the cap that is needed."""
    layout = engine.layout
    sizes = ArenaSizes([stage.memory for stage in engine.stages])
    chunk_bytes = [get_weight_bytes(chunk, run.precision) for chunk in layout.chunks]
    stage_bytes = get_largest_stage_bytes(layout, run.precision)
    stage_size = max(sum(chunk.size for chunk in chunks) for chunks in layout.stage_chunks)
    packed_chunk_bytes = get_max_packed_bytes(
        max(chunk.size for chunk in layout.chunks), run.get_max_shard_count()
    )
    bytes_per_value = _PACKED_BYTES_PER_VALUE[run.precision]
    gradient_bytes = int(bytes_per_value * sum(chunk.size for chunk in layout.gradient_chunks))
    widest_gradient_bytes = sum(get_max_packed_bytes(c.size) for c in layout.gradient_chunks)
    shard_limit = min(_MAX_TASK_SHARDS, run.get_max_shard_count())
    recomputing = ArenaPartition(1, 0)
    keeping = ArenaPartition(1, sizes.full_saved_bytes)
    node_bytes = 2 * packed_chunk_bytes

    budgets = _get_smallest_budgets(run, engine)
    needed_bytes = get_smallest_cap(run, engine)
    if needed_bytes > memory_cap_bytes:
        raise InputError(
            f"the worker memory cap of {memory_cap_bytes // MIB}MiB is too small: this model needs "
            f"at least {math.ceil(needed_bytes / MIB)}MiB with the {run.model.engine} engine"
        )

    budgets["overhead_bytes"] += memory_cap_bytes // _SLACK_DIVISOR

    def grow_budget(name: str, target_bytes: int) -> None:
        free_bytes = memory_cap_bytes - sum(budgets.values())
        budgets[name] += max(0, min(free_bytes, target_bytes - budgets[name]))

    def grow_task(shard_count: int) -> None:
        """Grow the budgets for the largest task of at most `shard_count` shards that fits."""
        for count in range(min(shard_count, shard_limit), 1, -1):
            targets = {
                "arena_bytes": sizes.get_arena_bytes(count, recomputing),
                "accumulation_bytes": int(bytes_per_value * stage_size),
            }
            grown = {name: max(value, targets.get(name, 0)) for name, value in budgets.items()}
            if sum(grown.values()) <= memory_cap_bytes:
                budgets.update(grown)
                return

    thread_count, helper_bytes = 1, get_helper_bytes(sizes.helper_bytes)

    def grow_threads(target_count: int) -> None:
        nonlocal thread_count
        cap_count = 1 + memory_cap_bytes // _HELPER_DIVISOR // helper_bytes
        target_count = min(target_count, cap_count, _count_useful_threads(run, sizes))
        while (
            thread_count < target_count and sum(budgets.values()) + helper_bytes <= memory_cap_bytes
        ):
            thread_count += 1
            budgets["overhead_bytes"] += helper_bytes

    # Without memory for a relayed stripe, every task reads all weights from the peer twice.
    grow_budget("relay_bytes", max(sum(chunk_bytes) // 32, 2 * max(chunk_bytes)))
    grow_budget("arena_bytes", sizes.get_arena_bytes(1, recomputing))
    grow_budget("checkpoint_bytes", 6 * sizes.boundary_bytes)
    transfer_targets = {
        "fetch_bytes": _FETCH_CHUNKS * max(chunk_bytes),
        "relay_bytes": sum(chunk_bytes) // 16,
        "sum_bytes": max(gradient_bytes // 9, 8 * packed_chunk_bytes),
        "reserved_bytes": packed_chunk_bytes + 2 * node_bytes,
        "weight_bytes": sum(chunk_bytes),
    }
    if sum(max(v, transfer_targets.get(k, 0)) for k, v in budgets.items()) > memory_cap_bytes:
        # Weights that don't all fit are read again, so a few more of them gain little. A larger
        # stripe lets fewer relays cover them.
        transfer_targets["weight_bytes"] = min(2 * stage_bytes, sum(chunk_bytes) - 1)
        grow_budget("relay_bytes", sum(chunk_bytes) // 7)
    for name, target_bytes in transfer_targets.items():
        grow_budget(name, target_bytes)
    grow_threads(_EARLY_THREADS)
    grow_task(4)
    grow_budget("arena_bytes", sizes.get_arena_bytes(1, keeping))
    grow_budget("reserved_bytes", packed_chunk_bytes + _MAX_NODES * node_bytes)
    grow_threads(_MAX_THREADS)
    if budgets["weight_bytes"] >= sum(chunk_bytes):
        # With all deltas, a relay takes over a slow one's workers without sending whole chunks.
        grow_budget("relay_bytes", sum(chunk_bytes) // 3)
    grow_budget("sum_bytes", max(2 * gradient_bytes, 32 * packed_chunk_bytes))
    grow_budget("checkpoint_bytes", 2 * layout.stage_count * sizes.boundary_bytes)
    grow_budget("relay_bytes", sum(chunk_bytes) // 2)
    grow_task(8)
    grow_budget("arena_bytes", sizes.get_arena_bytes(min(8, shard_limit), keeping))
    grow_budget("accumulation_bytes", get_max_packed_bytes(stage_size))
    grow_budget("sum_bytes", 2 * widest_gradient_bytes)
    grow_budget("checkpoint_bytes", 8 * layout.stage_count * sizes.boundary_bytes)
    grow_budget("arena_bytes", sizes.get_arena_bytes(shard_limit, keeping))

    if budgets["accumulation_bytes"] < int(bytes_per_value * stage_size):
        shard_limit = 1

    def count_shards(partition: ArenaPartition) -> int:
        return sum(
            sizes.get_arena_bytes(count, partition) <= budgets["arena_bytes"]
            for count in range(1, shard_limit + 1)
        )

    smaller_plan, spare_bytes = None, memory_cap_bytes - needed_bytes
    if run.model.factory and spare_bytes:
        next_spare_bytes = spare_bytes // 2 if spare_bytes > needed_bytes // 2 else 0
        smaller_plan = plan_memory(run, engine, needed_bytes + next_spare_bytes)
    return MemoryPlan(
        smaller_plan=smaller_plan,
        max_shards=max(1, count_shards(recomputing)),
        max_shards_without_recomputation=count_shards(keeping),
        max_nodes=(budgets["reserved_bytes"] - packed_chunk_bytes) // node_bytes,
        max_threads=thread_count,
        boundary_size=sizes.boundary_bytes,
        keeps_weights=budgets["weight_bytes"] >= sum(chunk_bytes),
        only_verifies_weights=False,
        **budgets,
    )


def get_smallest_cap(run: RunConfig, engine: Engine) -> int:
    total_bytes = sum(_get_smallest_budgets(run, engine).values())
    return math.ceil(total_bytes * _SLACK_DIVISOR / (_SLACK_DIVISOR - 1))


def _count_useful_threads(run: RunConfig, sizes: ArenaSizes) -> int:
    """Return 1 at width 128 and context 128, and 8 at 512 (journal/engine-threads.md)."""
    if not sizes.helper_bytes:
        return 1
    product_size = run.model.context_length * run.model.width**2
    return max(1, min(_MAX_THREADS, math.isqrt(product_size >> 21)))


def _get_smallest_budgets(run: RunConfig, engine: Engine) -> dict[str, int]:
    layout, sizes = engine.layout, ArenaSizes([stage.memory for stage in engine.stages])
    chunk_bytes = [get_weight_bytes(chunk, run.precision) for chunk in layout.chunks]
    stage_bytes = get_largest_stage_bytes(layout, run.precision)
    packed_chunk_bytes = get_max_packed_bytes(
        max(chunk.size for chunk in layout.chunks), run.get_max_shard_count()
    )
    unplanned_bytes = max(stage.unplanned_bytes for stage in sizes.stages)
    return {
        "weight_bytes": min(sum(chunk_bytes), stage_bytes + 2 * max(chunk_bytes)),
        "relay_bytes": 0,
        "fetch_bytes": 2 * max(chunk_bytes),
        "checkpoint_bytes": 3 * sizes.boundary_bytes,
        "sum_bytes": 2 * packed_chunk_bytes,
        "reserved_bytes": 3 * packed_chunk_bytes,
        "arena_bytes": sizes.get_arena_bytes(1, ArenaPartition(sizes.smallest_stride, 0)),
        "accumulation_bytes": packed_chunk_bytes,
        "overhead_bytes": engine.base_bytes
        + unplanned_bytes
        + 4 * packed_chunk_bytes
        + _SOCKET_BYTES
        + _UNTOUCHED_BYTES,
    }
