"""The files for the control entries that no step record holds yet."""

import contextlib

import msgspec

from burstmesh.storage.files import Directory
from burstmesh.storage.fork_tag import ForkTag
from burstmesh.storage.frames import read_frames, write_frame
from burstmesh.storage.reads import ReadError
from burstmesh.training.record import ControlEntry

TAIL_NAMES = ("log-tail", "log-tail-copy")
"""Only a lone member writes the second."""

_decoder = msgspec.msgpack.Decoder(tuple[ControlEntry, str | None])


class LogTail:
    """One file. It holds the entries that follow one step, from index 1 on."""

    def __init__(self, directory: Directory, name: str, fork_tag: ForkTag) -> None:
        """Read the entries up to the first corrupt or foreign one."""
        self.entries: list[ControlEntry] = []
        self._end_offsets = [0]
        self._directory, self._name, self._fork_tag = directory, name, fork_tag
        with contextlib.suppress(ReadError):
            for frame in read_frames(directory, name):
                entry, tag = _decoder.decode(frame.payload)
                is_next = not self.entries or entry.parent_id == self.entries[-1].slot_id
                if fork_tag.is_foreign(tag) or not is_next:
                    break
                self.entries.append(entry)
                self._end_offsets.append(frame.end)

    def drop_invalid_frames(self) -> None:
        if self._directory.get_size(self._name) > self._end_offsets[-1]:
            self._directory.truncate(self._name, self._end_offsets[-1])

    def write_entries(self, entries: tuple[ControlEntry, ...]) -> None:
        """Durably replace the contents. Stored entries that begin `entries` are not rewritten."""
        count = len(self.entries) if tuple(self.entries) == entries[: len(self.entries)] else 0
        del self.entries[count:], self._end_offsets[count + 1 :]
        offsets, tag = self._end_offsets[-1:], self._fork_tag.get_written_tag()
        self._directory.truncate(self._name, offsets[0])
        for entry in entries[count:]:
            payload = msgspec.msgpack.encode((entry, tag))
            offsets.append(write_frame(self._directory, self._name, offsets[-1], payload))
        self._directory.sync(self._name)
        self.entries += entries[count:]
        self._end_offsets += offsets[1:]
