"""What peers agree on: a record for each step, and the control entries between two records.

The log is one hash chain of slots. Slot (k, 0) is the record of step k, and slots (k, 1), (k, 2),
... are the control entries after it. The record of step k + 1 includes those entries, so they are
stored, fetched and repaired with it.
"""

import statistics
from dataclasses import dataclass
from functools import lru_cache
from typing import Self, TypeAlias

import msgspec
from blake3 import blake3

from burstmesh.config.members import Member
from burstmesh.config.run import Amendments, BatchConfig
from burstmesh.runtime import Buffer
from burstmesh.training.partial import StepId

FINGERPRINT_BYTES = 32


class SlotId(msgspec.Struct, frozen=True, order=True, array_like=True):
    """Identifies a slot's value, and with it the whole log up to that slot."""

    step: int = 0
    index: int = 0
    digest: int = 0
    """The first 64 bits of the value's hash."""

    @classmethod
    def from_hash(cls, step: int, index: int, value_hash: bytes) -> Self:
        return cls(step, index, int.from_bytes(value_hash[:8]))

    @property
    def position(self) -> tuple[int, int]:
        return self.step, self.index


@dataclass(frozen=True)
class ControlEntry:
    """It is encoded as a map and a StepRecord as an array, so their union needs no tag."""

    step: int
    index: int
    parent_digest: int
    request_id: int
    """Random. The log has at most one entry for each `member` and `request_id`."""
    member: str
    command: bytes
    """The MessagePack encoding of a `Command`. A new kind of command changes no stored format."""

    @property
    def slot_id(self) -> SlotId:
        return SlotId.from_hash(self.step, self.index, hash_record(self))

    @property
    def parent_id(self) -> SlotId:
        return SlotId(self.step, self.index - 1, self.parent_digest)


class StepRecord(msgspec.Struct, frozen=True, array_like=True):
    step: int
    parent_hash: bytes
    """The hash of the previous record, or the run fingerprint for step 1."""
    fingerprint: bytes
    """The run fingerprint, followed by the JSON of `amendments` if there are any."""
    shard_count: int
    """The step's shard set is every index below this count."""
    gradient_hashes: tuple[bytes, ...]
    loss: float
    held_out_result: float | dict[str, float] | None
    """The held-out loss, or with `evaluation.sources` that of each source by name.

    It is 0 for a sample without targets, which has no loss.
    """
    gradient_norm: float
    learning_rate: float
    checksum: bytes
    """The checksum of the state after the step."""
    members: tuple[Member, ...] | None = None
    """The members that decide the following steps, if this step changes them."""
    control_entries: tuple[ControlEntry, ...] = ()
    """Those that were committed between the previous record and this one."""

    @property
    def parent_id(self) -> SlotId:
        if self.control_entries:
            return self.control_entries[-1].slot_id
        return SlotId.from_hash(self.step - 1, 0, self.parent_hash)

    @property
    def held_out_loss(self) -> float | None:
        """The mean over the held-out sources that have a loss."""
        if isinstance(self.held_out_result, dict):
            losses = self.held_out_losses.values()
            return statistics.fmean(losses) if losses else None
        return self.held_out_result or None

    @property
    def held_out_losses(self) -> dict[str, float]:
        results = self.held_out_result if isinstance(self.held_out_result, dict) else {}
        return {name: loss for name, loss in results.items() if loss}

    @property
    def run_fingerprint(self) -> bytes:
        return self.fingerprint[:FINGERPRINT_BYTES]

    @property
    def amendments(self) -> Amendments:
        """All that are committed with this step, whether or not they are in effect yet."""
        return decode_amendments(self.fingerprint)

    @property
    def amended_batch(self) -> BatchConfig | None:
        """This step's batch, if an amendment has set it."""
        batches = (a.batch for a in reversed(self.amendments) if a.from_step <= self.step)
        return next(filter(None, batches), None)

    @property
    def amended_context_length(self) -> int | None:
        """This step's context length, if an amendment has set it."""
        changes = (a.model for a in reversed(self.amendments) if a.from_step <= self.step)
        return next((c.context_length for c in changes if c and c.context_length), None)


SlotValue: TypeAlias = StepRecord | ControlEntry


class ChainHead(msgspec.Struct, frozen=True):
    """The end of a chain of records."""

    step: int
    record_hash: bytes
    checksum: bytes
    """The checksum of the state after `step`, or the run fingerprint for step 0."""

    @classmethod
    def from_fingerprint(cls, fingerprint: bytes) -> Self:
        return cls(0, fingerprint, fingerprint)

    @classmethod
    def from_record(cls, record: StepRecord) -> Self:
        return cls(record.step, hash_record(record), record.checksum)

    @property
    def next_step_id(self) -> StepId:
        return StepId(self.step + 1, self.checksum)

    def is_parent_of(self, record: StepRecord) -> bool:
        return record.step == self.step + 1 and record.parent_hash == self.record_hash


def extend_fingerprint(run_fingerprint: bytes, amendments: Amendments) -> bytes:
    return run_fingerprint + msgspec.json.encode(amendments) if amendments else run_fingerprint


@lru_cache(maxsize=16)
def decode_amendments(fingerprint: bytes) -> Amendments:
    encoded = fingerprint[FINGERPRINT_BYTES:]
    return msgspec.json.decode(encoded, type=Amendments) if encoded else ()


def hash_bytes(data: Buffer) -> bytes:
    return blake3(data).digest()


def hash_record(record: SlotValue) -> bytes:
    """The hash omits an empty `control_entries`, a field that records before format 6 lack."""
    if isinstance(record, StepRecord) and not record.control_entries:
        return hash_bytes(msgspec.msgpack.encode(msgspec.structs.astuple(record)[:-1]))
    return hash_bytes(msgspec.msgpack.encode(record))
