"""Divides a late task's gradient chunks among several spares, which never communicate.

Each spare runs the forward pass, and the backward pass down to its own chunks. It computes the
weight gradients of those chunks only, and the spares of the upper stages stop early. The options
are compared in journal/stragglers-and-resumption.md.
"""

from bisect import bisect_left
from itertools import accumulate, pairwise

from burstmesh.model.layout import GradientChunk, Layout
from burstmesh.pool.records import Task
from burstmesh.worker.messages import ChunkSet

_FORWARD_SHARE = 1 / 3
"""Of a task's time."""
_WEIGHT_GRADIENT_SHARE = 0.55
"""Of the backward pass. All spares finish together if each part is this share of the previous."""
_MAX_PARTS = 3
"""Two parts take 0.76 of one worker's time, three 0.69, and any number at least 0.63."""


def estimate_resumed_share(layout: Layout, task: Task) -> float:
    """Return the share of the time of `task` that a new attempt needs, given its checkpoint."""
    first_index = next(iter(task.get_undelivered_chunks()), None)
    if task.saved_stage is None or first_index is None:
        return 1.0
    chunks = layout.gradient_chunks
    top_stage = max(task.saved_stage - 1, chunks[first_index].stage_index)
    remaining_cost = sum(_estimate_cost(c) for c in chunks if c.stage_index <= top_stage)
    return remaining_cost / sum(map(_estimate_cost, chunks))


def count_parts(time_share: float) -> int:
    """Return the fewest parts that finish within `time_share` of one worker's time."""
    for part_count in range(1, _MAX_PARTS):
        backward_share = (1 - _FORWARD_SHARE) / _get_part_ends(part_count)[-1]
        if _FORWARD_SHARE + backward_share <= time_share + 1e-6:
            return part_count
    return _MAX_PARTS


def divide_chunks(layout: Layout, chunks: ChunkSet, part_count: int) -> list[ChunkSet]:
    """Return at most `part_count` parts of `chunks`, upper stages first."""
    indices = list(chunks)  # Gradient indices follow the backward pass.
    costs = list(accumulate(_estimate_cost(layout.gradient_chunks[index]) for index in indices))
    *ends, total = _get_part_ends(part_count)
    cuts = [bisect_left(costs, costs[-1] * end / total) + 1 for end in ends]
    parts = [indices[start:stop] for start, stop in pairwise([0, *cuts, len(indices)])]
    return [ChunkSet.from_indices(part) for part in parts if part]


def _get_part_ends(part_count: int) -> list[float]:
    """Return where each part ends, in units of the first part's cost."""
    return list(accumulate(_WEIGHT_GRADIENT_SHARE**index for index in range(part_count)))


def _estimate_cost(chunk: GradientChunk) -> float:
    """The first stage's gradient needs no matrix product."""
    return chunk.size * (1.0 if chunk.stage_index else 0.05)
