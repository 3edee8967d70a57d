"""Partial sums of a gradient chunk, and the one rule by which they merge.

Partials merge only if they have the same step, weight version and gradient chunk, and disjoint
shard sets. Workers and peers all merge through `merge_partials`, so no retry, duplicate or
competing plan can count a shard twice.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field

import msgspec

from burstmesh.errors import ProtocolError
from burstmesh.runtime import Buffer
from burstmesh.training.codec import CHECKSUM_MODULUS, add_packed, summarize_packed
from burstmesh.training.norm_summary import NormSummary
from burstmesh.training.shards import ShardSet


class StepId(msgspec.Struct, frozen=True, array_like=True):
    """A step, and the inputs from which its shards are computed."""

    step: int
    parent_id: bytes
    """The id of a stored weight version, or the checksum of the state that gives the weights."""
    settings_id: bytes = b""
    """See `get_settings_id`."""


class MergeError(Exception):
    """The partials belong to different sums, or share a shard."""


@dataclass(frozen=True)
class Partial:
    step_id: StepId
    gradient_index: int
    shards: ShardSet
    packed: Buffer


@dataclass(frozen=True)
class CheckedPartial(Partial):
    checksum: int
    """The linear checksum that the values must have: the sum of their terms' checksums."""
    summary: NormSummary = field(default_factory=NormSummary)

    def is_intact(self, size: int) -> bool:
        return has_checksum(self.packed, size, self.checksum)


def has_checksum(packed: Buffer, size: int, checksum: int) -> bool:
    try:
        return summarize_packed(packed, size)[0] == checksum % CHECKSUM_MODULUS
    except ProtocolError:
        return False


def add_checksum(partial: Partial, checksum: int) -> CheckedPartial:
    return CheckedPartial(
        partial.step_id, partial.gradient_index, partial.shards, partial.packed, checksum
    )


def merge_shards(shard_sets: Sequence[ShardSet]) -> ShardSet:
    """Return the union of `shard_sets`, or raise MergeError if two of them overlap."""
    union = ShardSet()
    for shards in shard_sets:
        if union & shards:
            raise MergeError(f"shards {list(union & shards)} occur in two partials")
        union |= shards
    return union


def merge_partials(partials: Sequence[Partial], size: int) -> Partial:
    """Return the sum of `partials`, which hold `size` values each."""
    first = partials[0]
    for partial in partials:
        if (partial.step_id, partial.gradient_index) != (first.step_id, first.gradient_index):
            raise MergeError("the partials differ in step, weight version or gradient chunk")
    shards = merge_shards([partial.shards for partial in partials])
    if len(partials) == 1:
        return first
    packed = add_packed([partial.packed for partial in partials], size)
    return Partial(first.step_id, first.gradient_index, shards, packed)
