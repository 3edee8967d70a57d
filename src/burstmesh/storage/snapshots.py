"""Snapshot files: the whole training state after one step.

Each chunk's arrays lie at a fixed offset. They are followed by one frame with the header, the
chunks of any stored weight versions, and one frame with the step's log entry. A chunk index counts
all of these chunks in that order.

A snapshot is written under a temporary name, in any chunk order, and renamed once it is durable and
has been read back. A checkpoint is an older snapshot under another name. An empty marker file makes
a snapshot permanent until it has the name of a permanent checkpoint, so that no later configuration
can remove it. Another one shows that a snapshot exists, so that its loss differs from a snapshot
that was skipped. Its name holds a hash of the fork id and the state's checksum, so it means nothing
in the directory of another history.
"""

import contextlib
import re
from collections.abc import Callable
from itertools import accumulate, chain
from typing import Self

import msgspec
import numpy as np
from msgspec.structs import replace

from burstmesh.config.run import RunConfig
from burstmesh.errors import InvariantError
from burstmesh.model.layout import Chunk, Layout
from burstmesh.model.weights import get_weight_bytes
from burstmesh.runtime import Buffer
from burstmesh.storage.files import (
    BLOCK_BYTES,
    Directory,
    WriteError,
    list_numbered_files,
    rewrite_file,
)
from burstmesh.storage.fork_tag import ForkTag
from burstmesh.storage.frames import HEADER, Frame, read_frame, read_frame_or_raise, write_frame
from burstmesh.storage.gradients import PREFIX as GRADIENT_PREFIX
from burstmesh.storage.log_entries import LogEntry, is_abbreviated
from burstmesh.storage.reads import ReadError
from burstmesh.training.record import hash_bytes
from burstmesh.training.state import TrainingState, get_checksum, list_state_bytes, map_chunks
from burstmesh.training.transition import Transition
from burstmesh.training.versions import STORED_VERSION_COUNT, WeightVersion

PREFIX = "snapshot-"
PARTIAL_PREFIX = "partial-snapshot-"
CHECKPOINT_PREFIX = "checkpoint-"
PERMANENT_PREFIX = "permanent-checkpoint-"
COMPLETE_PREFIXES = (PREFIX, CHECKPOINT_PREFIX, PERMANENT_PREFIX)
"""In the order in which a file is renamed, so that a concurrent reader finds it."""
MARKER_PREFIX = "keep-"
VERIFIED_PREFIX = "verified-"
_VERIFIED_PATTERN = re.compile(rf"{VERIFIED_PREFIX}([0-9]+)(-[0-9a-f]{{16}})?")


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
        return cls(update.step, update.clip_factor, tuple(transition.list_hashes()))

    @property
    def checksum(self) -> bytes:
        return get_checksum(self.step, self.clip_factor, self.chunk_hashes)


def compute_header(state: TrainingState) -> SnapshotHeader:
    functions = [state.hash_chunk, *(version.hash_chunk for version in state.versions)]
    chunk_hashes = chain.from_iterable(map_chunks(function, state.layout) for function in functions)
    return SnapshotHeader(state.step, state.clip_factor, tuple(chunk_hashes))


def list_chunk_bytes(run: RunConfig, layout: Layout, has_versions: bool = True) -> list[int]:
    """Return the size of each chunk of a snapshot, by chunk index."""
    version_sizes = [get_weight_bytes(chunk, run.precision) for chunk in layout.chunks]
    state_sizes = list_state_bytes(run, layout)
    return state_sizes + version_sizes * STORED_VERSION_COUNT * has_versions


class SnapshotFiles:
    """Reading methods find a complete snapshot also after it has become a checkpoint."""

    def __init__(
        self,
        directory: Directory,
        run: RunConfig,
        layout: Layout,
        read_log_entry: Callable[[int], LogEntry | None] = lambda step: None,
        is_permanent_step: Callable[[int], bool] = lambda step: False,
        fork_id: str = "",
    ) -> None:
        self._fork_id = fork_id
        self._fork_tag = ForkTag(directory)
        self._directory = directory
        self._layout = layout
        self._read_log_entry = read_log_entry
        self._is_permanent_step = is_permanent_step
        self._sizes, count = list_chunk_bytes(run, layout), len(layout.chunks)
        *self._offsets, self._header_offset = accumulate(self._sizes[:count], initial=0)
        # MessagePack needs 34 bytes for a hash, and at most 24 for the rest of the header.
        versions_offset = self._header_offset + HEADER.size + 24 + 34 * len(self._sizes)
        self._offsets += accumulate(self._sizes[count:], initial=versions_offset)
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

    def read_log_entry(self, step: int) -> LogEntry | None:
        """Return the file's copy of its log entry, which earlier releases often omitted."""
        for name in (f"{prefix}{step}" for prefix in COMPLETE_PREFIXES):
            frame = read_frame(self._directory, name, self._header_offset)
            if frame and (entry := read_frame(self._directory, name, self._find_entry(frame))):
                with contextlib.suppress(msgspec.DecodeError):
                    return msgspec.msgpack.decode(entry.payload, type=LogEntry)
        return None

    def has_corrupt_log_entry(self, step: int) -> bool:
        for name in (f"{prefix}{step}" for prefix in COMPLETE_PREFIXES):
            if frame := read_frame(self._directory, name, self._header_offset):
                has_entry = self._directory.get_size(name) > self._find_entry(frame)
                return has_entry and not self.read_log_entry(step)
        return False

    def restore_log_entry(self, step: int) -> None:
        """Write the file's copy of its log entry if it lacks one. No thread may rename the file."""
        if self.read_log_entry(step) or not (entry := self._read_log_entry(step)):
            return
        for name in (f"{prefix}{step}" for prefix in COMPLETE_PREFIXES):
            frame = read_frame(self._directory, name, self._header_offset)
            if frame and not is_abbreviated(entry.record):
                self._directory.truncate(name, offset := self._find_entry(frame))
                write_frame(self._directory, name, offset, self._encode_entry(entry))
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
                hash_bytes(self._read_chunk_bytes(name, index)) == chunk_hash
                for index, chunk_hash in enumerate(header.chunk_hashes)
            )

        try:
            return not any(is_matching(f"{prefix}{step}") for prefix in COMPLETE_PREFIXES)
        except ReadError:
            return False

    def read_chunk(self, header: SnapshotHeader, index: int, prefix: str = PREFIX) -> bytes | None:
        """Return the stored bytes of chunk `index`, or None if they do not match `header`."""
        for name_prefix in COMPLETE_PREFIXES if prefix == PREFIX else [prefix]:
            with contextlib.suppress(ReadError):
                data = self._read_chunk_bytes(f"{name_prefix}{header.step}", index)
                if hash_bytes(data) == header.chunk_hashes[index]:
                    return data
        return None

    def find_invalid_chunks(self, header: SnapshotHeader, prefix: str = PREFIX) -> list[int]:
        indices = range(len(header.chunk_hashes))
        return [index for index in indices if self.read_chunk(header, index, prefix) is None]

    def load(self, header: SnapshotHeader, state: TrainingState) -> bool:
        """Overwrite `state`. If a chunk is invalid, return False and leave `state` undefined."""
        count = len(self._layout.chunks)
        version_count = len(header.chunk_hashes) // count - 1
        state.versions = ()
        precision = state.run.precision
        versions = tuple(WeightVersion(self._layout, precision) for _ in range(version_count))

        def load_chunk(chunk: Chunk) -> bool:
            if (data := self.read_chunk(header, chunk.index)) is None:
                return False
            values = np.frombuffer(data, np.float32)
            for array in state.get_arrays(chunk):
                array[:], values = values[: array.size], values[array.size :]
            for number, version in enumerate(versions, 1):
                if (data := self.read_chunk(header, number * count + chunk.index)) is None:
                    return False
                version.set_buffer(chunk, data)
            return True

        if not all(map_chunks(load_chunk, self._layout)):
            return False
        state.step, state.clip_factor, state.versions = header.step, header.clip_factor, versions
        state.derive_exponents()
        return True

    def write_chunk(self, step: int, index: int, *parts: Buffer) -> None:
        offset = self._offsets[index]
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
            self.write_chunk(state.step, chunk.index, *parts)
        buffers = (v.get_buffer(chunk) for v in state.versions for chunk in self._layout.chunks)
        for index, buffer in enumerate(buffers, len(self._layout.chunks)):
            self.write_chunk(state.step, index, buffer)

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
            raise CorruptSnapshotError(
                f"{directory}/{partial_name} is unreadable, or differs from the committed state"
            )
        if self._is_permanent_step(step):
            self.mark_permanent(step)
        directory.rename(partial_name, name)
        directory.sync(name)
        self.finished_count += 1
        with contextlib.suppress(WriteError):  # The snapshot is complete, and a start marks it.
            self.mark_verified(step, header.checksum)

    def repair_chunk(self, header: SnapshotHeader, index: int, data: Buffer) -> None:
        """Overwrite a chunk in a permanent checkpoint. Repeat the call after WriteError."""
        name = f"{PERMANENT_PREFIX}{header.step}"
        if self._directory.get_size(name):  # Its owner may have deleted it.
            self._directory.write(name, self._offsets[index], data)
            self._directory.sync(name)

    def repair_header(self, header: SnapshotHeader) -> None:
        """Replace the frames of a permanent checkpoint. Repeat the call after WriteError."""
        if header.step in self.list_steps(PERMANENT_PREFIX):
            name = f"{PERMANENT_PREFIX}{header.step}"
            self._directory.truncate(name, self._get_entry_offset(header))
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

        A later snapshot without a marker shows that it has run. Pruning leaves a checkpoint, or
        else no gradient of the following step.
        """
        marked_steps = set(self.list_verified_markers().values())
        last_step = max(set(self.list_steps()) - marked_steps, default=0)
        unpruned_steps = {s - 1 for s in list_numbered_files(self._directory, GRADIENT_PREFIX)}
        marked_steps -= unpruned_steps.difference(self.list_all_steps())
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

    def _read_chunk_bytes(self, name: str, index: int) -> bytes:
        return self._directory.read(name, self._offsets[index], self._sizes[index])

    def _find_entry(self, header_frame: Frame) -> int:
        header = msgspec.msgpack.decode(header_frame.payload, type=SnapshotHeader)
        return self._get_entry_offset(header)

    def _get_entry_offset(self, header: SnapshotHeader) -> int:
        if len(header.chunk_hashes) > len(self._layout.chunks):
            return self._offsets[-1]
        return self._header_offset + HEADER.size + len(msgspec.msgpack.encode(header))

    def _encode_entry(self, entry: LogEntry) -> bytes:
        return msgspec.msgpack.encode(replace(entry, fork_id=self._fork_tag.get_written_tag()))

    def _write_frames(self, name: str, header: SnapshotHeader, entry: LogEntry | None) -> None:
        payload = msgspec.msgpack.encode(header)
        write_frame(self._directory, name, self._header_offset, payload)
        if entry and not is_abbreviated(entry.record):
            offset = self._get_entry_offset(header)
            write_frame(self._directory, name, offset, self._encode_entry(entry))
        self._directory.sync(name)
