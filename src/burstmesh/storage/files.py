"""The flat directory interface that all storage code uses, and its implementation on a disk."""

import contextlib
import errno
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Protocol

from burstmesh.errors import InputError
from burstmesh.runtime import Buffer


class DiskFullError(Exception):
    """A write found no space. Repeating it later is safe."""


class Directory(Protocol):
    """Nothing written is durable before `sync`. Different files may be used concurrently."""

    def list_files(self) -> list[str]: ...

    def read(self, name: str, offset: int, size: int) -> bytes:
        """Return up to `size` bytes. A missing file reads as empty."""

    def write(self, name: str, offset: int, data: Buffer) -> None:
        """Create the file if necessary. After DiskFullError, part of `data` may be written."""

    def truncate(self, name: str, size: int) -> None:
        """Create the file if necessary, and set its size."""

    def sync(self, name: str) -> None:
        """Make the file's contents and its name durable."""

    def rename(self, name: str, new_name: str) -> None: ...

    def remove(self, name: str) -> None:
        """Remove the file if it exists."""


class DiskDirectory:
    """A directory on a real file system.

    It is held open, so deleting it under a running process makes writes fail instead of
    silently starting an empty one.
    """

    def __init__(self, path: Path) -> None:
        self.path = path
        self._descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        self._durable_names: set[str] = set()

    def __str__(self) -> str:
        return str(self.path)

    def __del__(self) -> None:
        with contextlib.suppress(AttributeError):
            os.close(self._descriptor)

    def list_files(self) -> list[str]:
        with self._open(".", os.O_RDONLY) as descriptor:
            return os.listdir(descriptor)

    def read(self, name: str, offset: int, size: int) -> bytes:
        try:
            with self._open(name, os.O_RDONLY) as descriptor:
                # `size` can come from a corrupt header, and pread allocates it before reading.
                size = min(size, os.fstat(descriptor).st_size - offset)
                return os.pread(descriptor, max(size, 0), offset)
        except FileNotFoundError:
            return b""

    def write(self, name: str, offset: int, data: Buffer) -> None:
        view = memoryview(data).cast("B")
        with self._open_for_writing(name) as descriptor:
            while view:
                written = os.pwrite(descriptor, view, offset)
                view, offset = view[written:], offset + written

    def truncate(self, name: str, size: int) -> None:
        with self._open_for_writing(name) as descriptor:
            os.ftruncate(descriptor, size)

    def sync(self, name: str) -> None:
        # Linux drops dirty pages after a failed fsync, so no error here may be retried.
        with self._open(name, os.O_RDONLY) as descriptor:
            os.fdatasync(descriptor)
        if name not in self._durable_names:
            os.fsync(self._descriptor)
            self._durable_names.add(name)

    def rename(self, name: str, new_name: str) -> None:
        self._durable_names -= {name, new_name}
        os.rename(name, new_name, src_dir_fd=self._descriptor, dst_dir_fd=self._descriptor)

    def remove(self, name: str) -> None:
        self._durable_names.discard(name)
        with contextlib.suppress(FileNotFoundError):
            os.unlink(name, dir_fd=self._descriptor)

    @contextlib.contextmanager
    def _open(self, name: str, flags: int) -> Iterator[int]:
        descriptor = os.open(name, flags, 0o644, dir_fd=self._descriptor)
        try:
            yield descriptor
        finally:
            os.close(descriptor)

    @contextlib.contextmanager
    def _open_for_writing(self, name: str) -> Iterator[int]:
        try:
            with self._open(name, os.O_WRONLY | os.O_CREAT) as descriptor:
                yield descriptor
        except OSError as error:
            message = f"cannot write {self.path / name}: {error.strerror}"
            if error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG):
                raise DiskFullError(message) from error
            raise InputError(message) from error


def create_directory(path: Path) -> DiskDirectory:
    """Open `path`, creating it durably if it is missing."""
    try:
        path.mkdir(parents=True, exist_ok=True)
        parent_descriptor = os.open(path.parent, os.O_RDONLY)
        os.fsync(parent_descriptor)
        os.close(parent_descriptor)
        return DiskDirectory(path)
    except OSError as error:
        raise InputError(f"cannot create directory {path}: {error.strerror}") from error


def list_numbered_files(directory: Directory, prefix: str) -> list[int]:
    """Return the sorted numbers of the files named `prefix` followed by a number."""
    names = [name for name in directory.list_files() if name.startswith(prefix)]
    return sorted(int(suffix) for name in names if (suffix := name[len(prefix) :]).isdecimal())
