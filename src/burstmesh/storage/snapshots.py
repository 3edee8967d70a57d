"""Snapshot files: the whole training state after one step.

Each chunk's weights, first moment and second moment lie at a fixed offset, followed by one frame
with the header. A snapshot is written under a temporary name, in any chunk order, and renamed
once it is durable and has been read back.
"""

import contextlib
from typing import Self

import msgspec
import numpy as np

from burstmesh.errors import InvariantError
from burstmesh.model.layout import Chunk, Layout
from burstmesh.runtime import Buffer
from burstmesh.storage.files import Directory, list_numbered_files
from burstmesh.storage.frames import read_frame, write_frame
from burstmesh.training.record import hash_bytes
from burstmesh.training.state import TrainingState, get_checksum
from burstmesh.training.transition import Transition

PREFIX = "snapshot-"
PARTIAL_PREFIX = "partial-snapshot-"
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


def compute_header(state: TrainingState) -> SnapshotHeader:
    chunk_hashes = tuple(map(state.hash_chunk, state.layout.chunks))
    return SnapshotHeader(state.step, state.clip_factor, chunk_hashes)


class SnapshotFiles:
    def __init__(self, directory: Directory, layout: Layout) -> None:
        self._directory = directory
        self._layout = layout
        self._header_offset = layout.size * BYTES_PER_VALUE

    def list_steps(self) -> list[int]:
        return list_numbered_files(self._directory, PREFIX)

    def list_partial_steps(self) -> list[int]:
        return list_numbered_files(self._directory, PARTIAL_PREFIX)

    def read_header(self, step: int) -> SnapshotHeader | None:
        frame = read_frame(self._directory, f"{PREFIX}{step}", self._header_offset)
        return msgspec.msgpack.decode(frame.payload, type=SnapshotHeader) if frame else None

    def read_chunk(
        self, header: SnapshotHeader, chunk: Chunk, prefix: str = PREFIX
    ) -> bytes | None:
        """Return the stored bytes of `chunk`, or None if they do not match `header`."""
        offset, size = chunk.offset * BYTES_PER_VALUE, chunk.size * BYTES_PER_VALUE
        data = self._directory.read(f"{prefix}{header.step}", offset, size)
        return data if hash_bytes(data) == header.chunk_hashes[chunk.index] else None

    def find_invalid_chunks(self, header: SnapshotHeader, prefix: str = PREFIX) -> list[Chunk]:
        return [c for c in self._layout.chunks if self.read_chunk(header, c, prefix) is None]

    def load(self, header: SnapshotHeader, state: TrainingState) -> bool:
        """Overwrite `state`. If a chunk is invalid, return False and leave `state` undefined."""
        for chunk in self._layout.chunks:
            data = self.read_chunk(header, chunk)
            if data is None:
                return False
            stored_arrays = np.frombuffer(data, np.float32).reshape(3, -1)
            for array, stored in zip(state.get_arrays(chunk), stored_arrays, strict=True):
                array[:] = stored
        state.step, state.clip_factor = header.step, header.clip_factor
        state.derive_exponents()
        return True

    def create_partial(self, step: int) -> None:
        """Durably create the partial snapshot of `step`. An existing one keeps its contents."""
        self._directory.write(f"{PARTIAL_PREFIX}{step}", 0, b"")
        # Once the download is abandoned, `remove_partials` can run on another thread.
        with contextlib.suppress(FileNotFoundError):
            self._directory.sync(f"{PARTIAL_PREFIX}{step}")

    def write_chunk(self, step: int, chunk: Chunk, *parts: Buffer) -> None:
        offset = chunk.offset * BYTES_PER_VALUE
        for part in parts:
            self._directory.write(f"{PARTIAL_PREFIX}{step}", offset, part)
            offset += len(part)

    def write_state(self, state: TrainingState) -> None:
        for chunk in self._layout.chunks:
            parts = [array.view(np.uint8).data for array in state.get_arrays(chunk)]
            self.write_chunk(state.step, chunk, *parts)

    def finish(self, header: SnapshotHeader) -> None:
        """Make the partial snapshot of `header.step` durable, verify it, and give it its name."""
        partial_name, name = f"{PARTIAL_PREFIX}{header.step}", f"{PREFIX}{header.step}"
        payload = msgspec.msgpack.encode(header)
        write_frame(self._directory, partial_name, self._header_offset, payload)
        self._directory.sync(partial_name)
        if self.find_invalid_chunks(header, PARTIAL_PREFIX):
            raise CorruptSnapshotError(f"{partial_name} differs from the committed state")
        self._directory.rename(partial_name, name)
        self._directory.sync(name)

    def remove(self, step: int) -> None:
        self._directory.remove(f"{PREFIX}{step}")

    def remove_partials(self, except_step: int | None = None) -> None:
        for step in self.list_partial_steps():
            if step != except_step:
                self._directory.remove(f"{PARTIAL_PREFIX}{step}")
