"""The step record: what peers agree on for one step."""

from typing import Self

import msgspec
from blake3 import blake3

from burstmesh.config.members import Member
from burstmesh.runtime import Buffer
from burstmesh.training.partial import StepId


class StepRecord(msgspec.Struct, frozen=True, array_like=True):
    step: int
    parent_hash: bytes
    """The hash of the previous record, or the run fingerprint for step 1."""
    fingerprint: bytes
    shard_count: int
    """The step's shard set is every index below this count."""
    gradient_hashes: tuple[bytes, ...]
    loss: float
    held_out_loss: float | None
    gradient_norm: float
    learning_rate: float
    checksum: bytes
    """The checksum of the state after the step."""
    members: tuple[Member, ...] | None = None
    """The members that decide the following steps, if this step changes them."""


class ChainHead(msgspec.Struct, frozen=True):
    """The end of a chain of records."""

    step: int
    record_hash: bytes
    state_id: bytes

    @classmethod
    def from_fingerprint(cls, fingerprint: bytes) -> Self:
        return cls(0, fingerprint, fingerprint)

    @classmethod
    def from_record(cls, record: StepRecord) -> Self:
        state_id = get_state_id(record.parent_hash, record.gradient_hashes)
        return cls(record.step, hash_record(record), state_id)

    @property
    def next_step_id(self) -> StepId:
        return StepId(self.step + 1, self.state_id)

    def is_parent_of(self, record: StepRecord) -> bool:
        return record.step == self.step + 1 and record.parent_hash == self.record_hash


def hash_bytes(data: Buffer) -> bytes:
    return blake3(data).digest()


def hash_record(record: StepRecord) -> bytes:
    return hash_bytes(msgspec.msgpack.encode(record))


def get_state_id(parent_hash: bytes, gradient_hashes: tuple[bytes, ...]) -> bytes:
    """Return the identifier of the state that a gradient leads to.

    Unlike the checksum, it is known before the optimizer runs, so the next step's weights can
    carry it from their first chunk on.
    """
    return hash_bytes(parent_hash + b"".join(gradient_hashes))
