"""Gradient files: one for each step, holding finished chunks addressed by their hashes.

Chunks are appended as they arrive, so a file can hold chunks that no record names.
"""

from collections.abc import Sequence

from burstmesh.runtime import Buffer
from burstmesh.storage.files import Directory, list_numbered_files
from burstmesh.storage.frames import (
    index_frames,
    is_corrupt_frame,
    read_frame,
    read_frames,
    write_frame,
)

PREFIX = "gradient-"
INDEX_CACHE_SIZE = 4


class GradientFiles:
    """One thread may write while another calls `read_chunk` for committed steps."""

    def __init__(self, directory: Directory) -> None:
        self._directory = directory
        self._end_offsets: dict[int, int] = {}
        self._indices: dict[int, dict[bytes, int]] = {}

    def list_steps(self) -> list[int]:
        return list_numbered_files(self._directory, PREFIX)

    def read_chunks(self, step: int) -> dict[bytes, Buffer]:
        """Return the intact chunks of `step` by hash."""
        frames = read_frames(self._directory, f"{PREFIX}{step}")
        return {frame.digest: frame.payload for frame in frames}

    def read_gradient(self, step: int, digests: Sequence[bytes]) -> list[Buffer] | None:
        """Return the chunks with hashes `digests`, or None if any is missing."""
        chunks = self.read_chunks(step)
        return [chunks[digest] for digest in digests] if chunks.keys() >= set(digests) else None

    def has_corrupt_chunk(self, step: int) -> bool:
        """Return whether a chunk of `step` has a wrong hash. An unfinished append has none."""
        name = f"{PREFIX}{step}"
        offsets = index_frames(self._directory, name).values()
        return any(is_corrupt_frame(self._directory, name, offset) for offset in offsets)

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
        name = f"{PREFIX}{step}"
        if step not in self._end_offsets:
            # The chunks of an earlier process stay, because it may have voted for them.
            end = max((frame.end for frame in read_frames(self._directory, name)), default=0)
            self._directory.truncate(name, end)
            self._end_offsets[step] = end
        offset = self._end_offsets[step]
        self._end_offsets[step] = write_frame(self._directory, name, offset, packed, digest)

    def sync(self, step: int) -> None:
        self._directory.sync(f"{PREFIX}{step}")

    def remove_before(self, first_step: int) -> None:
        for step in self.list_steps():
            if step < first_step:
                self._directory.remove(f"{PREFIX}{step}")
                self._end_offsets.pop(step, None)
