"""The append-only log of committed step records."""

from array import array
from collections.abc import Iterator

import msgspec

from burstmesh.config.members import Member
from burstmesh.errors import check_invariant
from burstmesh.storage.files import Directory
from burstmesh.storage.frames import HEADER, read_frame, read_frame_header, read_frames, write_frame
from burstmesh.training.record import ChainHead, StepRecord, hash_bytes

FILE_NAME = "log"
MAX_ENTRY_BYTES = 1 << 24


class LogEntry(msgspec.Struct, frozen=True, array_like=True):
    record: StepRecord
    committed_at: float
    """The Unix time at which this process logged the record. It is informational only."""


_decoder = msgspec.msgpack.Decoder(LogEntry)


def read_entries(directory: Directory, offset: int = 0) -> Iterator[tuple[LogEntry, int]]:
    """Yield each intact entry from byte `offset` on, with the offset of its end."""
    for frame in read_frames(directory, FILE_NAME, offset):
        try:
            yield _decoder.decode(frame.payload), frame.end
        except msgspec.DecodeError:
            return


class RecordLog:
    """The longest prefix of the log file whose frames are intact and whose hashes chain."""

    def __init__(self, directory: Directory, fingerprint: bytes) -> None:
        self._directory = directory
        self._fingerprint = fingerprint
        self._offsets = array("Q", [0])
        self.head = ChainHead.from_fingerprint(fingerprint)
        self.member_changes: dict[int, tuple[Member, ...]] = {}
        for entry, end in read_entries(directory):
            if not self.head.is_parent_of(entry.record):
                break
            self._add_record(entry.record, end)

    def has_invalid_tail(self) -> bool:
        return bool(self._directory.read(FILE_NAME, self._offsets[-1], 1))

    def is_corrupt(self) -> bool:
        """Return whether the invalid tail is more than the unfinished append of one entry."""
        if not (header := read_frame_header(self._directory, FILE_NAME, self._offsets[-1])):
            return False
        size, digest = header
        if size > MAX_ENTRY_BYTES:
            return True
        payload = self._directory.read(FILE_NAME, self._offsets[-1] + HEADER.size, size)
        # A corrupt `size` can point beyond the file. The entry is then complete, or others follow:
        # each holds the fingerprint once, and that of step 1 twice.
        has_later_entries = payload.count(self._fingerprint) > (1 if self.head.step else 2)
        return len(payload) == size or hash_bytes(payload) == digest or has_later_entries

    def drop_invalid_tail(self) -> None:
        self._directory.truncate(FILE_NAME, self._offsets[-1])

    def read_record(self, step: int) -> StepRecord | None:
        """Return the record of `step`, or None if it is not logged or has become corrupt."""
        if not 1 <= step <= self.head.step:
            return None
        frame = read_frame(self._directory, FILE_NAME, self._offsets[step - 1])
        return _decoder.decode(frame.payload).record if frame else None

    def append(self, records: list[StepRecord], committed_at: float) -> None:
        """Durably append those of `records` that the log does not hold yet."""
        for record in records:
            if record.step > self.head.step:
                is_next = self.head.is_parent_of(record)
                check_invariant(is_next, f"the record of step {record.step} does not chain")
                payload = msgspec.msgpack.encode(LogEntry(record, committed_at))
                end = write_frame(self._directory, FILE_NAME, self._offsets[-1], payload)
                self._add_record(record, end)
        self._directory.sync(FILE_NAME)

    def _add_record(self, record: StepRecord, end: int) -> None:
        self._offsets.append(end)
        if record.members:
            self.member_changes[record.step] = record.members
        self.head = ChainHead.from_record(record)
