"""An in-memory directory that loses and tears whatever has not been synced.

After a power loss, each unsynced write is kept, lost or cut short, independently of the others.
Changes of names survive in order, up to a random point.

A failed sync behaves as on Linux. Its writes stay readable until they are evicted from the cache,
and a later sync succeeds without storing them.

So does a failed read: it is short if it starts before the bad page, and a lasting bad page stays
until it is overwritten whole or cut off.
"""

import errno
import os
import random
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Self

from burstmesh.runtime import Buffer
from burstmesh.storage.files import PAGE_BYTES, DiskFullError, WriteError
from burstmesh.storage.reads import RetryingReader


@dataclass(eq=False)
class _File:
    data: bytearray = field(default_factory=bytearray)
    synced_data: bytes = b""
    unsynced_changes: list[tuple[int, bytes | None]] = field(default_factory=list)
    """An offset and the bytes written there, or a size and None for a truncation."""
    bad_ranges: list[range] = field(default_factory=list)
    """The offsets of its unreadable pages."""


class SimulatedDisk:
    """Implements Directory."""

    def __init__(self, contents: dict[str, bytes] | None = None) -> None:
        self.capacity_bytes: int | None = None
        self.before_change: Callable[[], None] = lambda: None
        """Called before each operation that changes the disk, so that a fault can occur there."""
        self.get_sync_error: Callable[[str], WriteError | None] = lambda name: None
        """Returns the error, if any, with which the write-back of the named file fails."""
        self.get_read_size: Callable[[str, int], int] = lambda name, size: size
        """Returns how many of the requested bytes one read of the named file gets. 0 is EIO."""
        self.has_read_errors = False
        self._reader = RetryingReader("disk", sleep=lambda delay_s: None)
        self._name_versions: list[dict[str, _File]] = []
        """The synced names, then the names after each later change."""
        self.copy_count = 0
        """The calls of `replace_contents`. It stands for the inode and ctime of `data-id`."""
        self._set_contents(contents or {})

    def __str__(self) -> str:
        """Messages name the directory, and a trace must not have its memory address."""
        return "data"

    @property
    def used_bytes(self) -> int:
        return sum(len(file.data) for file in self._files.values())

    def list_files(self) -> list[str]:
        return list(self._files)

    def get_size(self, name: str) -> int:
        return len(self._files[name].data) if name in self._files else 0

    def read(self, name: str, offset: int, size: int) -> bytes:
        file = self._files.get(name)
        if not file:
            return b""
        return self._reader.read_range(name, partial(self._read_once, name, file), offset, size)

    def write(self, name: str, offset: int, data: Buffer) -> None:
        self.before_change()
        file, written = self._open_file(name), memoryview(data).tobytes()
        if self.capacity_bytes is not None:
            free_bytes = max(0, self.capacity_bytes - self.used_bytes)
            written = written[: max(0, len(file.data) + free_bytes - offset)]
        if written:
            _apply_change(file.data, offset, written)
            file.unsynced_changes.append((offset, written))
            end = offset + len(written)
            file.bad_ranges = [r for r in file.bad_ranges if r.start < offset or r.stop > end]
        if len(written) < len(data):
            raise DiskFullError(f"cannot write {name}: No space left on device")

    def truncate(self, name: str, size: int) -> None:
        self.before_change()
        file = self._open_file(name)
        _apply_change(file.data, size, None)
        file.unsynced_changes.append((size, None))
        file.bad_ranges = [r for r in file.bad_ranges if r.start < size]

    def sync(self, name: str) -> None:
        self.before_change()
        if name not in self._files:
            raise FileNotFoundError(name)
        file = self._files[name]
        changes, file.unsynced_changes = file.unsynced_changes, []
        error = self.get_sync_error(name) if changes else None
        stored = bytearray(file.synced_data)
        for offset, written in changes:
            if written is None or not error:
                _apply_change(stored, offset, written)
        _apply_change(stored, len(file.data), None)  # The size is in the journal.
        file.synced_data = bytes(stored)
        if error:
            raise error
        if any(version.get(name) is not file for version in self._name_versions):
            self._name_versions = [dict(self._files)]

    def evict_cache(self, name: str) -> None:
        """Forget the writes that a failed sync has left in the cache only."""
        file = self._files[name]
        file.data = bytearray(file.synced_data)
        for offset, written in file.unsynced_changes:
            _apply_change(file.data, offset, written)

    def rename(self, name: str, new_name: str) -> None:
        self.before_change()
        self._files[new_name] = self._files.pop(name)
        self._name_versions.append(dict(self._files))

    def remove(self, name: str) -> None:
        self.before_change()
        if self._files.pop(name, None):
            self._name_versions.append(dict(self._files))

    def copy_synced(self) -> Self:
        """Return a disk with only what a power loss is certain to leave.

        A rename onto an existing name is atomic, so at worst that name has its earlier file.
        """
        versions = self._name_versions
        return type(self)(
            {
                name: file.synced_data
                for name, file in versions[0].items()
                if all(name in version for version in versions)
            }
        )

    def copy_contents(self) -> dict[str, bytes]:
        return {name: bytes(file.data) for name, file in self._files.items()}

    def replace_contents(self, contents: dict[str, bytes]) -> None:
        self.copy_count += 1
        self._set_contents(contents)

    def _set_contents(self, contents: dict[str, bytes]) -> None:
        self._files = {name: _File(bytearray(data), data) for name, data in contents.items()}
        self._name_versions = [dict(self._files)]

    def lose_power(self, generator: random.Random) -> None:
        contents, files = {}, {}
        survival_probability = generator.choice([0.0, 0.5, 0.9])
        for name, file in generator.choice(self._name_versions).items():
            data = bytearray(file.synced_data)
            for offset, written in file.unsynced_changes:
                if generator.random() < survival_probability:
                    if written and generator.random() < 0.3:
                        written = written[: generator.randrange(len(written))]
                    _apply_change(data, offset, written)
            contents[name], files[name] = bytes(data), file
        self._set_contents(contents)
        for name, file in files.items():
            self._files[name].bad_ranges = file.bad_ranges

    def corrupt_file(self, generator: random.Random) -> str | None:
        """Flip a bit in a random file or cut it short, and return its name."""
        names = [name for name, file in self._files.items() if file.synced_data and file.data]
        if not names:
            return None
        file = self._files[name := generator.choice(names)]
        offset = generator.randrange(len(file.data))
        change = bytes([file.data[offset] ^ 1 << generator.randrange(8)])
        _apply_change(file.data, offset, change if generator.random() < 0.7 else None)
        file.synced_data, file.unsynced_changes = bytes(file.data), []
        return name

    def damage_page(self, name: str, offset: int) -> None:
        """Make the page at `offset` unreadable, as far as the file now reaches."""
        file, start = self._files[name], offset - offset % PAGE_BYTES
        file.bad_ranges.append(range(start, min(start + PAGE_BYTES, len(file.data))))

    def end_read_errors(self) -> None:
        self.get_read_size, self.has_read_errors = lambda name, size: size, False

    def heal_pages(self) -> None:
        for file in self._files.values():
            file.bad_ranges = []

    def _read_once(self, name: str, file: _File, size: int, offset: int) -> bytes:
        if (size := min(size, len(file.data) - offset)) <= 0:
            return b""
        for bad_range in file.bad_ranges:
            if bad_range.start < offset + size and offset < bad_range.stop:
                size = max(0, bad_range.start - offset)
        if not (size and (size := self.get_read_size(name, size))):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return bytes(file.data[offset : offset + size])

    def _open_file(self, name: str) -> _File:
        if name not in self._files:
            self._files[name] = _File()
            self._name_versions.append(dict(self._files))
        return self._files[name]


def _apply_change(data: bytearray, offset: int, written: bytes | None) -> None:
    data.extend(bytes(max(0, offset - len(data))))
    if written is None:
        del data[offset:]
    else:
        data[offset : offset + len(written)] = written
