"""Gradient files: one for each step, holding finished chunks addressed by their hashes.

Chunks are appended as they arrive, so a file can hold chunks that no record names.
"""

import contextlib
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import TypeAlias

from burstmesh.kernels.selected import kernels
from burstmesh.memory import retain_buffer
from burstmesh.runtime import Buffer
from burstmesh.storage.files import Directory, WriteError, list_numbered_files, rewrite_file
from burstmesh.storage.frames import (
    HEADER,
    has_corrupt_frame,
    index_frames,
    read_frame,
    read_frames,
    write_frame,
)
from burstmesh.storage.reads import ReadError
from burstmesh.training.batches import batch_kernels, request_hash
from burstmesh.training.codec import get_scratch

PREFIX = "gradient-"
INDEX_CACHE_SIZE = 4

HashedChunks: TypeAlias = Sequence[tuple[bytes, Buffer]]


@dataclass
class _Writer:
    end_offset: int
    unsynced_frames: list[tuple[int, bytes, Buffer]] = field(default_factory=list)
    """The offset, hash and payload of each frame that a WriteError may have lost."""
    has_failed: bool = False


class GradientFiles:
    """One thread may write while another calls `read_chunk` for committed steps."""

    def __init__(self, directory: Directory) -> None:
        self._directory = directory
        self._writers: dict[int, _Writer] = {}
        self._indices: dict[int, dict[bytes, int]] = {}
        self._returned_ends: dict[int, int] = {}
        """The end of the chunks that `read_chunks` has returned, which a vote may depend on."""

    def list_steps(self) -> list[int]:
        return list_numbered_files(self._directory, PREFIX)

    def has_writer(self, step: int) -> bool:
        """Return whether this process has appended to the file of `step`."""
        return step in self._writers

    def read_chunks(self, step: int) -> dict[bytes, Buffer]:
        """Return the intact chunks of `step` by hash."""
        chunks: dict[bytes, Buffer] = {}
        with contextlib.suppress(ReadError):
            for frame in read_frames(self._directory, f"{PREFIX}{step}"):
                chunks[frame.digest] = retain_buffer(frame.payload)
                self._returned_ends[step] = max(frame.end, self._returned_ends.get(step, 0))
        return chunks

    def read_gradient(self, step: int, digests: Sequence[bytes]) -> list[Buffer] | None:
        """Return the chunks with hashes `digests`, or None if any is missing."""
        chunks = self.read_chunks(step)
        return [chunks[digest] for digest in digests] if chunks.keys() >= set(digests) else None

    def has_gradient(self, step: int, digests: Sequence[bytes]) -> bool:
        """Return whether `read_gradient` would succeed, without keeping any chunk."""
        missing_digests = set(digests)
        with contextlib.suppress(ReadError):
            for frame in read_frames(self._directory, f"{PREFIX}{step}"):
                missing_digests.discard(frame.digest)
        return not missing_digests

    def has_corrupt_chunk(self, step: int) -> bool:
        """Return whether a chunk of `step` is corrupt. An unfinished append is not."""
        return has_corrupt_frame(self._directory, f"{PREFIX}{step}")

    def read_chunk(self, step: int, digest: bytes) -> bytes | None:
        name = f"{PREFIX}{step}"
        if digest not in self._indices.get(step, ()):
            if len(self._indices) >= INDEX_CACHE_SIZE:
                self._indices.clear()
            self._indices[step] = index_frames(self._directory, name)
        offset = self._indices[step].get(digest)
        frame = None if offset is None else read_frame(self._directory, name, offset)
        return frame.payload if frame and frame.digest == digest else None

    def append_chunk(self, step: int, digest: bytes, packed: Buffer) -> None:
        self.append_chunks(step, [(digest, packed)])

    def append_chunks(self, step: int, chunks: HashedChunks) -> None:
        """Append each (hash, chunk) in one write. Repeat the call after WriteError.

        A chunk must not change until `sync`. One that already has stays out of the file, where it
        would hide the later ones.
        """
        frames, intact = _join_intact_frames(chunks)
        name = f"{PREFIX}{step}"
        if not (writer := self._writers.get(step)):
            # The chunks of an earlier process stay, because it may have voted for them.
            end, is_readable = self._find_intact_end(name)
            if not is_readable:
                end = max(end, self._returned_ends.get(step, 0))
            self._directory.truncate(name, end)
            writer = self._writers[step] = _Writer(end)
        try:
            self._directory.write(name, writer.end_offset, frames)
        except WriteError:
            writer.has_failed = True
            raise
        for digest, packed in intact:
            writer.unsynced_frames.append((writer.end_offset, digest, packed))
            writer.end_offset += HEADER.size + len(packed)

    def sync(self, step: int) -> None:
        """Make every appended chunk of `step` durable. Repeat the call after WriteError."""
        name, writer = f"{PREFIX}{step}", self._writers.get(step, _Writer(0))
        if writer.has_failed and writer.unsynced_frames:
            self._directory.truncate(name, writer.unsynced_frames[0][0])
            for offset, digest, packed in writer.unsynced_frames:
                write_frame(self._directory, name, offset, packed, digest)
        writer.has_failed = True
        self._directory.sync(name)
        writer.has_failed, writer.unsynced_frames = False, []
        # Earlier steps are committed or skipped, so their unsynced chunks need no memory.
        for earlier_step, earlier in list(self._writers.items()):
            if earlier_step < step and earlier.unsynced_frames:
                earlier.end_offset, earlier.unsynced_frames = earlier.unsynced_frames[0][0], []
                earlier.has_failed = True

    def reopen_files(self) -> None:
        """Make every file durable as it reads now, and append after its intact chunks from now."""
        for step, writer in list(self._writers.items()):
            if writer.has_failed or writer.unsynced_frames:
                rewrite_file(self._directory, f"{PREFIX}{step}")
        self._writers.clear()
        self._returned_ends.clear()

    def rewrite_after(self, last_durable_step: int) -> None:
        """Make the later steps' files, which an earlier process wrote, durable."""
        for step in self.list_steps():
            if step > last_durable_step:
                rewrite_file(self._directory, f"{PREFIX}{step}")

    def drop_invalid_tail(self, step: int) -> None:
        """Remove what a power loss has torn of the unsynced chunks of `step`."""
        name = f"{PREFIX}{step}"
        end, is_readable = self._find_intact_end(name)
        if is_readable and end < self._directory.get_size(name):
            self._directory.truncate(name, end)

    def remove_before(self, first_step: int) -> None:
        for step in self.list_steps():
            if step < first_step:
                self.remove_step(step)

    def remove_step(self, step: int) -> None:
        self._directory.remove(f"{PREFIX}{step}")
        self._writers.pop(step, None)
        self._returned_ends.pop(step, None)

    def _find_intact_end(self, name: str) -> tuple[int, bool]:
        """Return the end of the intact frames, and whether the bytes after them are readable."""
        end = 0
        try:
            for frame in read_frames(self._directory, name):
                end = frame.end
        except ReadError:
            return end, False
        return end, True


def _join_intact_frames(chunks: HashedChunks) -> tuple[memoryview, HashedChunks]:
    """Return the frames, in the thread's scratch memory, of the chunks that have their hashes."""
    frames = get_scratch(sum(HEADER.size + len(packed) for _, packed in chunks)).data
    offset, hashes = 0, []
    with batch_kernels():
        for digest, packed in chunks:
            HEADER.pack_into(frames, offset, len(packed), digest)
            offset += HEADER.size + len(packed)
            kernels.copy_bytes(payload := frames[offset - len(packed) : offset], packed)
            hashes.append(request_hash([payload]))
    intact = [chunk for chunk, digest in zip(chunks, hashes, strict=True) if digest == chunk[0]]
    return (frames, chunks) if len(intact) == len(chunks) else _join_intact_frames(intact)
