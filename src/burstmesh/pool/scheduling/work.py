"""What an attempt at some of a task's chunks costs, in whole shards on one core.

The forward pass, the input gradients and the weight gradients are a third each. An attempt needs
the first, the second down to its last chunk, and the third only for its own chunks.
"""

from bisect import bisect_left
from itertools import accumulate

from burstmesh.pool.context import PoolContext
from burstmesh.pool.sources import Task
from burstmesh.training.shards import get_lowest_bit

_EMBEDDING_COST = 0.01
"""Of a value in the first stage, which only looks up rows."""


class WorkModel:
    def __init__(self, context: PoolContext) -> None:
        self._context = context
        costs = [c.size * (1 if c.stage_index else _EMBEDDING_COST) for c in context.chunks]
        total_cost = sum(costs)
        self._depths = [depth / total_cost for depth in accumulate(costs, initial=0.0)]
        """The part of the backward pass that precedes each chunk."""
        self._boundary_depths = {
            chunk.stage_index: depth
            for chunk, depth in zip(context.chunks, self._depths[1:], strict=True)
        }
        """The part that precedes the input gradient of each stage."""

    def estimate_work(self, task: Task) -> float:
        """A checkpoint saves both passes through the stages above it and the needed chunks."""
        start = self._depths[max(0, get_lowest_bit(task.needed))]
        stop = self._depths[task.needed.bit_length()]
        skipped = min(start, self._boundary_depths.get(task.checkpoint_stage or -1, 0.0))
        share = max(1e-3, ((1 - skipped) + (stop - skipped) + (stop - start)) / 3)
        # The forward pass runs twice for the shards whose activations do not fit.
        kept_count = max(1, self._context.plan.max_shards_without_recomputation)
        return share * (len(task.indices) + max(0, len(task.indices) - kept_count) / 3)

    def divide_chunks(self, task: Task, part_count: int) -> list[int]:
        """Return masks that cover all chunks, and whose attempts take equally long.

        Each part repeats the input gradients of the earlier ones, so it gets half as many chunks.
        """
        start = self._depths[get_lowest_bit(task.needed)]
        span = self._depths[task.needed.bit_length()] - start
        shares = ((1 - 0.5**index) / (1 - 0.5**part_count) for index in range(1, part_count))
        bounds = [1 << bisect_left(self._depths, start + share * span) for share in shares]
        return [high - low for low, high in zip([1, *bounds], [*bounds, 0], strict=True)]
