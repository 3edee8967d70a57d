"""Self-checking frames: a 32-bit little-endian length, a BLAKE3 hash, and the payload.

An unreadable frame is a corrupt one, unless a function says that it raises ReadError.
"""

import contextlib
import struct
from collections.abc import Iterator
from typing import NamedTuple, Protocol

from burstmesh.runtime import Buffer
from burstmesh.storage.files import Directory
from burstmesh.storage.reads import ReadError
from burstmesh.training.record import hash_bytes

HEADER = struct.Struct("<I32s")


class Readable(Protocol):
    def read(self, name: str, offset: int, size: int) -> bytes: ...


class Frame(NamedTuple):
    offset: int
    digest: bytes
    payload: bytes

    @property
    def end(self) -> int:
        return self.offset + HEADER.size + len(self.payload)


def write_frame(
    directory: Directory, name: str, offset: int, payload: Buffer, digest: bytes | None = None
) -> int:
    """Write a frame at `offset` and return its end. `digest` is the payload's hash, if known."""
    directory.write(name, offset, HEADER.pack(len(payload), digest or hash_bytes(payload)))
    directory.write(name, offset + HEADER.size, payload)
    return offset + HEADER.size + len(payload)


def read_frame_header(directory: Readable, name: str, offset: int) -> tuple[int, bytes] | None:
    """Return the payload size and hash at `offset`, or None if the header is incomplete.

    Raise ReadError if it is unreadable.
    """
    header = directory.read(name, offset, HEADER.size)
    return HEADER.unpack(header) if len(header) == HEADER.size else None


def _read_unverified_frame(directory: Readable, name: str, offset: int) -> Frame | None:
    """Return the frame at `offset` if it has its full length, without checking its hash."""
    if not (header := read_frame_header(directory, name, offset)):
        return None
    size, digest = header
    payload = directory.read(name, offset + HEADER.size, size)
    return Frame(offset, digest, payload) if len(payload) == size else None


def read_frame_or_raise(directory: Readable, name: str, offset: int = 0) -> Frame | None:
    """Return the frame at `offset`, or None if it is missing, torn or has a wrong hash."""
    frame = _read_unverified_frame(directory, name, offset)
    return frame if frame and hash_bytes(frame.payload) == frame.digest else None


def read_frame(directory: Readable, name: str, offset: int = 0) -> Frame | None:
    """Return the frame at `offset`, or None if it is missing, torn or corrupt."""
    try:
        return read_frame_or_raise(directory, name, offset)
    except ReadError:
        return None


def read_frames(directory: Directory, name: str, offset: int = 0) -> Iterator[Frame]:
    """Yield consecutive frames up to the first invalid one. Raise ReadError if it is unreadable."""
    while frame := read_frame_or_raise(directory, name, offset):
        yield frame
        offset = frame.end


def has_corrupt_frame(directory: Directory, name: str) -> bool:
    """Return whether a frame is unreadable, or has its full length and a wrong hash."""
    offset = 0
    try:
        while frame := _read_unverified_frame(directory, name, offset):
            if hash_bytes(frame.payload) != frame.digest:
                return True
            offset = frame.end
    except ReadError:
        return True
    return False


def index_frames(directory: Directory, name: str) -> dict[bytes, int]:
    """Return each frame's offset by its hash, without reading or checking payloads."""
    offsets = {}
    offset = 0
    with contextlib.suppress(ReadError):
        while header := read_frame_header(directory, name, offset):
            size, digest = header
            offsets[digest] = offset
            offset += HEADER.size + size
    return offsets
