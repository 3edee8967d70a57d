"""The step record: what peers agree on for one step."""

import statistics
from functools import lru_cache
from typing import Self

import msgspec
from blake3 import blake3

from burstmesh.config.members import Member
from burstmesh.config.run import Amendments, BatchConfig
from burstmesh.runtime import Buffer
from burstmesh.training.partial import StepId

FINGERPRINT_BYTES = 32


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


def hash_record(record: StepRecord) -> bytes:
    return hash_bytes(msgspec.msgpack.encode(record))
