"""Passes batches of sums to another process of the same memory domain.

The sender copies a batch into its staging segment, and the receiver copies it out and replies. The
segment starts with the batch's id, which the sender writes first and the receiver reads last. So a
receiver never takes a later batch for one whose message is late or repeated.
"""

from collections.abc import Sequence
from itertools import accumulate

from burstmesh.errors import ProtocolError
from burstmesh.runtime import Buffer, Link
from burstmesh.transfer.budget import MAX_STAGING_BYTES
from burstmesh.transfer.messages import Offer, StagedSums, StagedSumsRead, Sum
from burstmesh.transfer.shared_memory import SharedMemory

_ID_BYTES = 8


class SumStaging:
    def __init__(self, memory: SharedMemory, byte_count: int) -> None:
        self.capacity_bytes = max(0, byte_count - _ID_BYTES)
        self._segment = memory.create_segment(_ID_BYTES + self.capacity_bytes, "sums-")
        self.beacon = memory.beacon
        self.location = self._segment.location if self.capacity_bytes else ""
        self.reader: Link | None = None
        """The receiver of the present batch, until it has replied."""
        self._batch_id = 0

    def send_batch(self, link: Link, sums: Sequence[tuple[Sum, Buffer]]) -> int:
        """Send as many of the first `sums` as fit, and return their number."""
        ends = list(accumulate((len(packed) for _, packed in sums), initial=_ID_BYTES))
        memory = self._segment.memory
        if self.reader or not (batch := sums[: sum(end <= len(memory) for end in ends[1:])]):
            return 0
        self.reader, self._batch_id = link, self._batch_id + 1
        memory[:_ID_BYTES] = self._batch_id.to_bytes(_ID_BYTES)
        for start, (_, packed) in zip(ends, batch, strict=False):
            memory[start : start + len(packed)] = packed
        messages, sizes = tuple(m for m, _ in batch), tuple(len(packed) for _, packed in batch)
        link.send(StagedSums(self._batch_id, self.location, messages, sizes))
        return len(batch)

    def handle_reply(self, link: Link, reply: StagedSumsRead) -> None:
        if reply.batch_id == self._batch_id:
            self.handle_close(link)

    def handle_close(self, link: Link) -> None:
        if link is self.reader:
            self.reader = None


def can_read_staging(memory: SharedMemory, offer: Offer) -> bool:
    is_local = bool(offer.staging_location) and memory.can_reach(offer.beacon)
    return is_local and memory.read_segment(offer.staging_location, 0, [_ID_BYTES]) is not None


def read_batch(memory: SharedMemory, link: Link, batch: StagedSums) -> list[tuple[Sum, Buffer]]:
    """Return copies of the sums, or none if the sender has exited or staged others since."""
    if len(batch.sums) != len(batch.sizes) or sum(batch.sizes) > MAX_STAGING_BYTES:
        raise ProtocolError(f"batch {batch.batch_id} has invalid sizes: {sum(batch.sizes)} bytes")
    buffers = memory.read_segment(batch.location, _ID_BYTES, batch.sizes)
    header = memory.read_segment(batch.location, 0, [_ID_BYTES])
    if buffers is None or header is None:
        link.close()  # A live sender offers its sums again.
        return []
    link.send(StagedSumsRead(batch.batch_id))
    is_current = int.from_bytes(header[0]) == batch.batch_id
    return list(zip(batch.sums, buffers, strict=True)) if is_current else []
