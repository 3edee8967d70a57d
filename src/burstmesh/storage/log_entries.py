"""The entries of the log's files, and a scan that goes on after corrupt bytes."""

import enum
import re
from collections.abc import Callable, Iterator
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from burstmesh.config.run import Amendment, ModelChange
from burstmesh.storage.files import BLOCK_BYTES, PAGE_BYTES, Directory, read_intact_ranges
from burstmesh.storage.frames import HEADER, Readable, read_frame_header, read_frame_or_raise
from burstmesh.storage.reads import ReadError
from burstmesh.training.record import StepRecord, extend_fingerprint, hash_bytes, hash_record

MAX_ENTRY_BYTES = 1 << 24

# A length below MAX_ENTRY_BYTES, a hash, and the headers of two nested MessagePack arrays.
_ENTRY_START = re.compile(rb"(?s)(?=...\x00.{32}[\x92-\x9f][\x9b-\x9f\xdc])")


class StoredData(enum.IntEnum):
    """What a directory durably held of a step when it logged the step's record."""

    GRADIENT = 0
    SNAPSHOT = 1
    NOTHING = 2
    """The record was fetched on the way to a later snapshot."""


class LogEntry(msgspec.Struct, frozen=True, array_like=True):
    record: StepRecord
    committed_at: float
    """The Unix time at which this directory first logged the record."""
    stored_data: StoredData = StoredData.GRADIENT
    fork_id: str | None = None
    """The fork tag of the directory that wrote the entry. Earlier releases stored none."""


class ScannedEntry(NamedTuple):
    entry: LogEntry
    offset: int
    end: int


_decoder = msgspec.msgpack.Decoder(LogEntry)


def abbreviate_record(record: StepRecord) -> StepRecord:
    """Return `record` with its own hash in place of its gradient hashes.

    Its amendments shrink to one, which gives the step's batch size and context length.
    """
    fingerprint = record.fingerprint
    if record.amendments:
        length = record.amended_context_length
        model = ModelChange(context_length=length) if length else None
        summary = Amendment(from_step=1, model=model, batch=record.amended_batch)
        fingerprint = extend_fingerprint(record.run_fingerprint, (summary,))
    return replace(record, fingerprint=fingerprint, gradient_hashes=(get_record_hash(record),))


def is_abbreviated(record: StepRecord) -> bool:
    # Every gradient has at least two chunks, one of which holds the losses.
    return len(record.gradient_hashes) == 1


def get_record_hash(record: StepRecord) -> bytes:
    """Return the hash of the complete form of `record`."""
    return record.gradient_hashes[0] if is_abbreviated(record) else hash_record(record)


def read_entry(directory: Readable, name: str, offset: int) -> ScannedEntry | None:
    """Return the entry at `offset`, or None if it is missing, torn or corrupt."""
    try:
        return read_entry_or_raise(directory, name, offset)
    except ReadError:
        return None


def read_entry_or_raise(directory: Readable, name: str, offset: int) -> ScannedEntry | None:
    """Like `read_entry`, but raise ReadError for an unreadable entry."""
    header = read_frame_header(directory, name, offset)
    if not (header and header[0] < MAX_ENTRY_BYTES):
        return None
    frame = read_frame_or_raise(directory, name, offset)
    try:
        return ScannedEntry(_decoder.decode(frame.payload), offset, frame.end) if frame else None
    except msgspec.DecodeError:
        return None


def scan_entries(
    directory: Directory,
    name: str,
    offset: int = 0,
    on_read_error: Callable[[], None] = lambda: None,
) -> Iterator[ScannedEntry]:
    """Yield every intact entry from byte `offset` on."""
    reader = _BufferedFile(directory, name, on_read_error)
    while scanned := read_entry(reader, name, offset) or _find_entry(reader, name, offset):
        yield scanned
        offset = scanned.end


def is_unfinished_append(directory: Directory, name: str, offset: int) -> bool:
    """Return whether the bytes from `offset` on can be the beginning of one entry."""
    try:
        if not (header := read_frame_header(directory, name, offset)):
            return True
        size, digest = header
        if size >= MAX_ENTRY_BYTES:
            return False
        payload = directory.read(name, offset + HEADER.size, size)
    except ReadError:
        return False
    # A corrupt `size` can point beyond the end of a complete entry.
    return len(payload) < size and hash_bytes(payload) != digest


def _find_entry(reader: Readable, name: str, offset: int) -> ScannedEntry | None:
    while block := reader.read(name, offset, BLOCK_BYTES + 2 * HEADER.size):
        for match in _ENTRY_START.finditer(block):
            if scanned := read_entry(reader, name, offset + match.start()):
                return scanned
        offset += BLOCK_BYTES
    return None


class _BufferedFile:
    """Reads one file in large blocks, up to its size at construction.

    The fixed size keeps an entry that is being appended from looking like a corrupt one. An
    unreadable page reads as bytes that are part of no frame.
    """

    def __init__(self, directory: Directory, name: str, on_read_error: Callable[[], None]) -> None:
        self._directory = directory
        self._on_read_error = on_read_error
        self._size = directory.get_size(name)
        self._block_offset, self._block = 0, b""

    def read(self, name: str, offset: int, size: int) -> bytes:
        size = min(size, self._size - offset)
        if size <= 0:
            return b""
        if not 0 <= offset - self._block_offset <= len(self._block) - size:
            parts = []
            block_bytes = min(max(size, BLOCK_BYTES), self._size - offset)
            for start, data in read_intact_ranges(self._directory, name, offset, block_bytes):
                if data is None:
                    self._on_read_error()
                parts.append(b"\xff" * (PAGE_BYTES - start % PAGE_BYTES) if data is None else data)
            self._block_offset, self._block = offset, b"".join(parts)
        return self._block[offset - self._block_offset : offset - self._block_offset + size]
