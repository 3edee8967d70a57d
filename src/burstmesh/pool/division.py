"""Divides the lower stages of a late attempt among assistants, which never communicate.

An assistant runs the forward pass, and the backward pass down to its own gradient chunks. It
computes no other weight gradients, so it overtakes the attempt. Times are in units of one shard's
time. journal/step-tail.md compares the options.
"""

from itertools import accumulate, pairwise

from burstmesh.model.layout import GradientChunk, Layout
from burstmesh.pool.records import Task
from burstmesh.training.shards import ChunkSet

_BACKWARD_TIME = 2 / 3
_WEIGHT_GRADIENT_TIME = 0.36
MAX_ASSISTANTS = 2
"""With one, a new attempt needs 0.76; with two, 0.70; with any number, at least 0.64."""


def estimate_resumed_share(layout: Layout, task: Task) -> float:
    """Return the share of the time of `task` that a new attempt needs, given its checkpoint."""
    first_index = next(iter(task.get_undelivered_chunks()), None)
    if task.saved_stage is None or first_index is None:
        return 1.0
    chunks = layout.gradient_chunks
    top_stage = max(task.saved_stage - 1, chunks[first_index].stage_index)
    remaining_cost = sum(_estimate_cost(c) for c in chunks if c.stage_index <= top_stage)
    return remaining_cost / sum(map(_estimate_cost, chunks))


def estimate_assisted_time(remaining_time: float, resumed_share: float, count: int) -> float:
    """Return when an attempt that needs `remaining_time` alone ends with `count` assistants."""
    # The last cut is linear in the end time, and is 0 when the parts cover every chunk.
    first, second = (_list_cuts(remaining_time, resumed_share, count, end)[-1] for end in (0, 1))
    return first / (first - second)


def divide_chunks(layout: Layout, task: Task, remaining_time: float, count: int) -> list[ChunkSet]:
    """Return the chunks of at most `count` assistants, which end together with the attempt."""
    share = estimate_resumed_share(layout, task)
    end_time = estimate_assisted_time(remaining_time, share, count)
    cuts = [*_list_cuts(remaining_time, share, count, end_time)[:-1], 0.0]
    chunks = layout.gradient_chunks[::-1]  # Gradient indices follow the backward pass.
    costs = list(accumulate(map(_estimate_cost, chunks)))
    positions = {chunk.index: cost / costs[-1] for chunk, cost in zip(chunks, costs, strict=True)}
    undelivered = task.get_undelivered_chunks()
    parts = [
        ChunkSet.from_indices(index for index in undelivered if lower < positions[index] <= upper)
        for upper, lower in pairwise(cuts)
    ]
    return [part for part in parts if part]


def _list_cuts(remaining_time: float, share: float, count: int, end_time: float) -> list[float]:
    """Return the share of the model that is left at `end_time` below each part, upper one first."""
    cuts = [(remaining_time - end_time) / _BACKWARD_TIME]
    for _ in range(count):
        whole_time = (1 - _WEIGHT_GRADIENT_TIME) * share + _WEIGHT_GRADIENT_TIME * cuts[-1]
        cuts.append((whole_time - end_time) / _BACKWARD_TIME)
    return cuts


def _estimate_cost(chunk: GradientChunk) -> float:
    """The first stage's gradient needs no matrix product."""
    return chunk.size * (1.0 if chunk.stage_index else 0.05)
