"""The order of a task's forward and backward calls, computed before any of them runs.

One rule covers the first forward pass, recomputation and resumption: before a shard's backward
call on a stage, run forward from the nearest boundary that the shard holds.
"""

from collections.abc import Collection, Sequence
from dataclasses import dataclass, field

from burstmesh.worker.arena import ArenaPartition, ArenaSizes, align_bytes


@dataclass(frozen=True)
class ShardState:
    """What a shard needs, and what its checkpoint provides."""

    needs_gradient: bool
    top_stage: int
    """The last stage that runs: the model's last, or the one below a checkpointed gradient."""
    boundaries: Collection[int]
    """The stages whose input is in the checkpoint."""


@dataclass(frozen=True)
class Call:
    row: int
    """The shard's index in the task."""
    runs_forward: bool
    runs_backward: bool
    saved_offset: int | None = None
    """The inner activations' offset in the shard's region, or None for the shared region."""


@dataclass
class Visit:
    """The calls between opening a stage and closing it."""

    stage_index: int
    calls: list[Call] = field(default_factory=list)


def get_boundary_slot(stage_index: int, stride: int) -> int:
    """Return the slot of the input of `stage_index`. Those between kept boundaries share slots."""
    segment, remainder = divmod(stage_index, stride)
    return remainder - 1 if remainder else stride - 2 + segment


def build_schedule(
    sizes: ArenaSizes, partition: ArenaPartition, shards: Sequence[ShardState], lowest_stage: int
) -> list[Visit]:
    """Return the visits that take `shards` down to the backward call on `lowest_stage`."""
    last_stage = len(sizes.stages) - 1
    stride = partition.boundary_stride
    slots: list[dict[int, int]] = [{} for _ in shards]
    saved_offsets: list[dict[int, int]] = [{} for _ in shards]
    visits = []
    for target in range(last_stage, lowest_stage - 1, -1):
        forward_visits: dict[int, Visit] = {}
        visit = Visit(target)
        for row, shard in enumerate(shards):
            if target > shard.top_stage or not (shard.needs_gradient or target == last_stage):
                continue
            start = target
            while start and start not in shard.boundaries and start not in slots[row].values():
                start -= 1
            if start < target and shard.needs_gradient:
                saved_offsets[row] = _allocate_saved(sizes, partition, range(start, target))
            for index in range(start, target):
                call = Call(row, True, False, saved_offsets[row].get(index))
                forward_visits.setdefault(index, Visit(index)).calls.append(call)
                slots[row][get_boundary_slot(index + 1, stride)] = index + 1
            offset = saved_offsets[row].get(target)
            needs_saved = offset is None and sizes.stages[target].saved_bytes > 0
            runs_forward = needs_saved or target == last_stage
            visit.calls.append(Call(row, runs_forward, shard.needs_gradient, offset))
        visits += [forward_visits[index] for index in sorted(forward_visits)]
        if visit.calls:
            # The last call must be a backward call, since it completes the stage's sums.
            visit.calls.sort(key=lambda call: call.runs_backward)
            visits.append(visit)
    return visits


def _allocate_saved(sizes: ArenaSizes, partition: ArenaPartition, stages: range) -> dict[int, int]:
    """Return the offsets of those `stages` whose inner activations fit, last stages first."""
    offsets = {}
    used_bytes = 0
    for index in reversed(stages):
        saved_bytes = align_bytes(sizes.stages[index].saved_bytes)
        if used_bytes + saved_bytes <= partition.saved_bytes:
            offsets[index] = used_bytes
            used_bytes += saved_bytes
    return offsets
