"""Snapshot files: the whole training state after one step.

Each chunk's weights, first moment and second moment lie at a fixed offset, followed by one frame
with the header and one with the step's log entry. A snapshot is written under a temporary name, in
any chunk order, and renamed once it is durable and has been read back. A checkpoint is an older
snapshot under another name. An empty marker file makes a snapshot permanent until it has the name
of a permanent checkpoint, so that no later configuration can remove it. Another one shows that a
snapshot exists, so that its loss differs from a snapshot that was skipped. Its name holds a hash of
the fork id and the state's checksum, so it means nothing in the directory of another history.
"""

import contextlib
import re
from collections.abc import Callable
from typing import Self

import msgspec
import numpy as np

from burstmesh.errors import InvariantError
from burstmesh.model.layout import Chunk, Layout
from burstmesh.runtime import Buffer
from burstmesh.storage.files import (
    BLOCK_BYTES,
    Directory,
    WriteError,
    list_numbered_files,
    rewrite_file,
)
from burstmesh.storage.frames import read_frame, read_frame_or_raise, write_frame
from burstmesh.storage.log_entries import LogEntry, is_abbreviated
from burstmesh.storage.reads import ReadError
from burstmesh.training.record import hash_bytes
from burstmesh.training.state import TrainingState, get_checksum, map_chunks
from burstmesh.training.transition import Transition

PREFIX = "snapshot-"
PARTIAL_PREFIX = "partial-snapshot-"
CHECKPOINT_PREFIX = "checkpoint-"
PERMANENT_PREFIX = "permanent-checkpoint-"
COMPLETE_PREFIXES = (PREFIX, CHECKPOINT_PREFIX, PERMANENT_PREFIX)
"""In the order in which a file is renamed, so that a concurrent reader finds it."""
MARKER_PREFIX = "keep-"
VERIFIED_PREFIX = "verified-"
_VERIFIED_PATTERN = re.compile(rf"{VERIFIED_PREFIX}([0-9]+)(-[0-9a-f]{{16}})?")
BYTES_PER_VALUE = 12


class CorruptSnapshotError(InvariantError):
    """A snapshot did not read back as it was written. It has not been given its name."""


class SnapshotHeader(msgspec.Struct, frozen=True, array_like=True):
    step: int
    clip_factor: float
    chunk_hashes: tuple[bytes, ...]

    @classmethod
    def from_transition(cls, transition: Transition) -> Self:
        """Return the header of the state that the previewed `transition` leads to."""
        update = transition.update
        return cls(update.step, update.clip_factor, tuple(transition.chunk_hashes))

    @property
    def checksum(self) -> bytes:
        return get_checksum(self.step, self.clip_factor, self.chunk_hashes)


class SnapshotEntry(LogEntry, frozen=True, array_like=True):
    """A snapshot's copy of its log entry."""

    fork_id: str | None = None
    """That of the directory that wrote the copy. Earlier releases stored none."""


def compute_header(state: TrainingState) -> SnapshotHeader:
    chunk_hashes = tuple(map_chunks(state.hash_chunk, state.layout))
    return SnapshotHeader(state.step, state.clip_factor, chunk_hashes)


class SnapshotFiles:
    """Reading methods find a complete snapshot also after it has become a checkpoint."""

    def __init__(
        self,
        directory: Directory,
        layout: Layout,
        read_log_entry: Callable[[int], LogEntry | None] = lambda step: None,
        is_permanent_step: Callable[[int], bool] = lambda step: False,
        fork_id: str = "",
    ) -> None:
        self._fork_id = fork_id
        self._directory = directory
        self._layout = layout
        self._read_log_entry = read_log_entry
        self._is_permanent_step = is_permanent_step
        self._header_offset = layout.size * BYTES_PER_VALUE
        self.finished_count = 0
        """How many snapshots this object has written and read back."""
        self._failed_steps = set(self.list_steps(PARTIAL_PREFIX))
        """The partial files that may hold bytes whose write-back has failed."""

    def list_steps(self, prefix: str = PREFIX) -> list[int]:
        return list_numbered_files(self._directory, prefix)

    def list_all_steps(self) -> list[int]:
        """Return the steps of the snapshots and of the checkpoints."""
        return sorted({step for prefix in COMPLETE_PREFIXES for step in self.list_steps(prefix)})

    def read_header(self, step: int) -> SnapshotHeader | None:
        for prefix in COMPLETE_PREFIXES:
            if frame := read_frame(self._directory, f"{prefix}{step}", self._header_offset):
                return msgspec.msgpack.decode(frame.payload, type=SnapshotHeader)
        return None

    def read_log_entry(self, step: int) -> SnapshotEntry | None:
        """Return the file's copy of its log entry, which earlier releases often omitted."""
        for name in (f"{prefix}{step}" for prefix in COMPLETE_PREFIXES):
            frame = read_frame(self._directory, name, self._header_offset)
            if frame and (entry_frame := read_frame(self._directory, name, frame.end)):
                with contextlib.suppress(msgspec.DecodeError):
                    return msgspec.msgpack.decode(entry_frame.payload, type=SnapshotEntry)
        return None

    def has_corrupt_log_entry(self, step: int) -> bool:
        for name in (f"{prefix}{step}" for prefix in COMPLETE_PREFIXES):
            if frame := read_frame(self._directory, name, self._header_offset):
                return self._directory.get_size(name) > frame.end and not self.read_log_entry(step)
        return False

    def restore_log_entry(self, step: int) -> None:
        """Write the file's copy of its log entry if it lacks one. No thread may rename the file."""
        if self.read_log_entry(step) or not (entry := self._read_log_entry(step)):
            return
        for name in (f"{prefix}{step}" for prefix in COMPLETE_PREFIXES):
            frame = read_frame(self._directory, name, self._header_offset)
            if frame and not is_abbreviated(entry.record):
                self._directory.truncate(name, frame.end)
                write_frame(self._directory, name, frame.end, self._encode_entry(entry))
                self._directory.sync(name)

    def has_mismatch(self, step: int, checksum: bytes) -> bool:
        """Return whether successful reads show that no file of `step` holds the state `checksum`.

        An unreadable file may be intact, so a read error is no mismatch.
        """

        def is_matching(name: str) -> bool:
            if not (frame := read_frame_or_raise(self._directory, name, self._header_offset)):
                return False
            header = msgspec.msgpack.decode(frame.payload, type=SnapshotHeader)
            return header.checksum == checksum and all(
                hash_bytes(self._read_chunk_bytes(name, chunk)) == header.chunk_hashes[chunk.index]
                for chunk in self._layout.chunks
            )

        try:
            return not any(is_matching(f"{prefix}{step}") for prefix in COMPLETE_PREFIXES)
        except ReadError:
            return False

    def read_chunk(
        self, header: SnapshotHeader, chunk: Chunk, prefix: str = PREFIX
    ) -> bytes | None:
        """Return the stored bytes of `chunk`, or None if they do not match `header`."""
        for name_prefix in COMPLETE_PREFIXES if prefix == PREFIX else [prefix]:
            with contextlib.suppress(ReadError):
                data = self._read_chunk_bytes(f"{name_prefix}{header.step}", chunk)
                if hash_bytes(data) == header.chunk_hashes[chunk.index]:
                    return data
        return None

    def find_invalid_chunks(self, header: SnapshotHeader, prefix: str = PREFIX) -> list[Chunk]:
        return [c for c in self._layout.chunks if self.read_chunk(header, c, prefix) is None]

    def load(self, header: SnapshotHeader, state: TrainingState) -> bool:
        """Overwrite `state`. If a chunk is invalid, return False and leave `state` undefined."""

        def load_chunk(chunk: Chunk) -> bool:
            data = self.read_chunk(header, chunk)
            if data is None:
                return False
            stored_arrays = np.frombuffer(data, np.float32).reshape(3, -1)
            for array, stored in zip(state.get_arrays(chunk), stored_arrays, strict=True):
                array[:] = stored
            return True

        if not all(map_chunks(load_chunk, self._layout)):
            return False
        state.step, state.clip_factor = header.step, header.clip_factor
        state.derive_exponents()
        return True

    def write_chunk(self, step: int, chunk: Chunk, *parts: Buffer) -> None:
        offset = chunk.offset * BYTES_PER_VALUE
        for part in parts:
            try:
                self._directory.write(f"{PARTIAL_PREFIX}{step}", offset, part)
            except WriteError:
                self._failed_steps.add(step)
                raise
            offset += len(part)

    def write_state(self, state: TrainingState) -> None:
        self.remove_partial(state.step)
        for chunk in self._layout.chunks:
            parts = [array.view(np.uint8).data for array in state.get_arrays(chunk)]
            self.write_chunk(state.step, chunk, *parts)

    def finish(self, header: SnapshotHeader, entry: LogEntry | None = None) -> None:
        """Make the partial snapshot of `header.step` durable, verify it, and give it its name.

        `entry` is that of a step which is not logged yet. Repeat the call after WriteError.
        """
        step, directory = header.step, self._directory
        partial_name, name = f"{PARTIAL_PREFIX}{step}", f"{PREFIX}{step}"
        if step in self._failed_steps:
            self.remove_unreadable_partial(step)
            rewrite_file(directory, partial_name)
        self._failed_steps.add(step)
        self._write_frames(partial_name, header, entry or self._read_log_entry(step))
        self._failed_steps.discard(step)
        if self.find_invalid_chunks(header, PARTIAL_PREFIX):
            self.remove_unreadable_partial(step)
            raise CorruptSnapshotError(f"{partial_name} differs from the committed state")
        if self._is_permanent_step(step):
            self.mark_permanent(step)
        directory.rename(partial_name, name)
        directory.sync(name)
        self.finished_count += 1
        with contextlib.suppress(WriteError):  # The snapshot is complete, and a start marks it.
            self.mark_verified(step, header.checksum)

    def repair_chunk(self, header: SnapshotHeader, chunk: Chunk, data: Buffer) -> None:
        """Overwrite `chunk` in a permanent checkpoint. Repeat the call after WriteError."""
        name = f"{PERMANENT_PREFIX}{header.step}"
        if self._directory.get_size(name):  # Its owner may have deleted it.
            self._directory.write(name, chunk.offset * BYTES_PER_VALUE, data)
            self._directory.sync(name)

    def repair_header(self, header: SnapshotHeader) -> None:
        """Replace the frames of a permanent checkpoint. Repeat the call after WriteError."""
        if header.step in self.list_steps(PERMANENT_PREFIX):
            name = f"{PERMANENT_PREFIX}{header.step}"
            self._directory.truncate(name, self._header_offset)
            self._write_frames(name, header, self._read_log_entry(header.step))

    def mark_permanent(self, step: int) -> None:
        self._create_marker(f"{MARKER_PREFIX}{step}")

    def mark_verified(self, step: int, checksum: bytes) -> None:
        self._create_marker(self._get_verified_name(step, checksum))

    def is_marked_verified(self, step: int, checksum: bytes) -> bool:
        return self._get_verified_name(step, checksum) in self._directory.list_files()

    def list_verified_markers(self) -> dict[str, int]:
        """Return each marker's step by its name, whatever history it belongs to."""
        matches = map(_VERIFIED_PATTERN.fullmatch, sorted(self._directory.list_files()))
        return {match[0]: int(match[1]) for match in matches if match}

    def list_stale_marker_steps(self) -> list[int]:
        """Return the marked steps that an earlier release, which knows no markers, may have pruned.

        A later snapshot without a marker shows that it has run.
        """
        marked_steps = set(self.list_verified_markers().values())
        last_step = max(set(self.list_steps()) - marked_steps, default=0)
        return sorted(step for step in marked_steps - set(self.list_steps()) if step < last_step)

    def remove_verified_markers(self, step: int) -> None:
        for name, marked_step in self.list_verified_markers().items():
            if marked_step == step:
                self._directory.remove(name)

    def convert_to_checkpoint(self, step: int, prefix: str = PREFIX) -> None:
        """Rename the file of `step` that has `prefix`. A permanent step gets PERMANENT_PREFIX."""
        name = f"{prefix}{step}"
        self.remove_verified_markers(step)
        if self._is_permanent_step(step) or step in self.list_steps(MARKER_PREFIX):
            self._directory.rename(name, f"{PERMANENT_PREFIX}{step}")
            self._directory.sync(f"{PERMANENT_PREFIX}{step}")
            self.remove(step, MARKER_PREFIX)
        else:
            self._directory.rename(name, f"{CHECKPOINT_PREFIX}{step}")

    def remove(self, step: int, prefix: str = PREFIX) -> None:
        self._directory.remove(f"{prefix}{step}")

    def remove_partial(self, step: int) -> None:
        self.remove(step, PARTIAL_PREFIX)
        self._failed_steps.discard(step)

    def remove_unreadable_partial(self, step: int) -> None:
        """A write to a part of an unreadable page fails, so such a file cannot be completed."""
        name = f"{PARTIAL_PREFIX}{step}"
        try:
            for offset in range(0, self._directory.get_size(name), BLOCK_BYTES):
                self._directory.read(name, offset, BLOCK_BYTES)
        except ReadError:
            self.remove_partial(step)

    def remove_partials(self, except_step: int | None = None) -> None:
        for step in self.list_steps(PARTIAL_PREFIX):
            if step != except_step:
                self.remove_partial(step)

    def _create_marker(self, name: str) -> None:
        self._directory.truncate(name, 0)
        self._directory.sync(name)

    def _get_verified_name(self, step: int, checksum: bytes) -> str:
        return f"{VERIFIED_PREFIX}{step}-{hash_bytes(checksum + self._fork_id.encode()).hex()[:16]}"

    def _read_chunk_bytes(self, name: str, chunk: Chunk) -> bytes:
        offset, size = chunk.offset * BYTES_PER_VALUE, chunk.size * BYTES_PER_VALUE
        return self._directory.read(name, offset, size)

    def _encode_entry(self, entry: LogEntry) -> bytes:
        fields = entry.record, entry.committed_at, entry.stored_data
        return msgspec.msgpack.encode(SnapshotEntry(*fields, self._fork_id))

    def _write_frames(self, name: str, header: SnapshotHeader, entry: LogEntry | None) -> None:
        payload = msgspec.msgpack.encode(header)
        end = write_frame(self._directory, name, self._header_offset, payload)
        if entry and not is_abbreviated(entry.record):
            write_frame(self._directory, name, end, self._encode_entry(entry))
        self._directory.sync(name)
