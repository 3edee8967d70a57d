"""The division of a worker's arena among the buffers of one task."""

import contextlib
import mmap
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from burstmesh.errors import check_invariant
from burstmesh.model.stage import Memory, StageMemory

_HUGE_PAGE_THRESHOLD_BYTES = 12 << 20
"""For a smaller working set, huge pages would mostly make unused memory resident."""


def align_bytes(byte_count: int) -> int:
    return -(-byte_count // 64) * 64


def allocate_arena(byte_count: int, working_set_bytes: int = 0) -> Memory:
    """Return page-aligned private memory. A page becomes resident when it is first written."""
    memory = mmap.mmap(-1, byte_count, mmap.MAP_PRIVATE)
    if working_set_bytes >= _HUGE_PAGE_THRESHOLD_BYTES:
        with contextlib.suppress(OSError):  # The kernel may lack transparent huge pages.
            memory.madvise(mmap.MADV_HUGEPAGE)
    return np.frombuffer(memory, np.uint8)


@dataclass(frozen=True)
class ArenaPartition:
    """What each shard of a task keeps between the forward and the backward pass."""

    boundary_stride: int
    """The input of every `boundary_stride`-th stage is kept; the others are recomputed."""
    saved_bytes: int
    """One shard's budget for inner activations."""


class ArenaSizes:
    """The sizes of the arena's regions.

    The arena holds the open stage's workspace, the inner activations of one recomputed stage and
    one boundary that is being written. Then each shard has its boundary slots, two gradients and
    its inner activations.
    """

    def __init__(self, stages: Sequence[StageMemory]) -> None:
        self.stages = stages
        self.boundary_bytes = align_bytes(4 * max(stage.output_size for stage in stages))
        self.shared_bytes = self.boundary_bytes + max(
            align_bytes(stage.scratch_bytes) + align_bytes(stage.saved_bytes) for stage in stages
        )
        # The last stage's backward directly follows its forward, so it uses the shared region.
        self.full_saved_bytes = sum(align_bytes(stage.saved_bytes) for stage in stages[:-1])
        self.helper_bytes = max(stage.helper_bytes for stage in stages)
        """The workspace of a helper thread, which is outside the arena."""
        self.strides = range(1, len(stages) + 1)
        self.smallest_stride = min(self.strides, key=self.get_slot_count)

    def get_slot_count(self, stride: int) -> int:
        """Return the number of boundary slots of one shard."""
        return (len(self.stages) - 1) // stride + stride - 1

    def get_arena_bytes(self, shard_count: int, partition: ArenaPartition) -> int:
        boundary_count = self.get_slot_count(partition.boundary_stride) + 2
        shard_bytes = boundary_count * self.boundary_bytes + partition.saved_bytes
        return self.shared_bytes + shard_count * shard_bytes

    def choose_partition(self, arena_bytes: int, shard_count: int) -> ArenaPartition:
        """Return the partition that recomputes least for a task of `shard_count` shards."""
        for stride in self.strides:
            free_bytes = arena_bytes - self.get_arena_bytes(shard_count, ArenaPartition(stride, 0))
            if free_bytes >= 0:
                break
        check_invariant(free_bytes >= 0, f"{shard_count} shards exceed {arena_bytes} arena bytes")
        return ArenaPartition(
            stride, min(self.full_saved_bytes, free_bytes // shard_count // 64 * 64)
        )
