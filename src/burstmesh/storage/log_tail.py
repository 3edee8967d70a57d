"""The files to which control entries are appended, before a step record holds them.

They keep the entries of earlier steps, without which a lost record could not be computed again.
"""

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
    """One file. It holds the entries of ascending steps, each from index 1 on."""

    def __init__(self, directory: Directory, name: str, fork_tag: ForkTag) -> None:
        """Read the entries up to the first corrupt or foreign one."""
        self.entries: list[ControlEntry] = []
        self._end_offsets = [0]
        self._directory, self._name, self._fork_tag = directory, name, fork_tag
        with contextlib.suppress(ReadError):
            for frame in read_frames(directory, name):
                entry, tag = _decoder.decode(frame.payload)
                last = self.entries[-1] if self.entries else None
                is_next = not last or entry.step > last.step or entry.parent_id == last.slot_id
                if fork_tag.is_foreign(tag) or not is_next:
                    break
                self.entries.append(entry)
                self._end_offsets.append(frame.end)

    def drop_invalid_frames(self) -> None:
        if self._directory.get_size(self._name) > self._end_offsets[-1]:
            self._directory.truncate(self._name, self._end_offsets[-1])

    def write_entries(self, entries: tuple[ControlEntry, ...]) -> None:
        """Durably replace those from the step of `entries` on. Equal ones are not rewritten."""
        earlier = [entry for entry in self.entries if entry.step < entries[0].step]
        entries, count = (*earlier, *entries), len(self.entries)
        count = count if tuple(self.entries) == entries[:count] else len(earlier)
        del self.entries[count:], self._end_offsets[count + 1 :]
        offsets, tag = self._end_offsets[-1:], self._fork_tag.get_written_tag()
        self._directory.truncate(self._name, offsets[0])
        for entry in entries[count:]:
            payload = msgspec.msgpack.encode((entry, tag))
            offsets.append(write_frame(self._directory, self._name, offsets[-1], payload))
        self._directory.sync(self._name)
        self.entries += entries[count:]
        self._end_offsets += offsets[1:]
