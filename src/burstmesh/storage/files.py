"""The flat directory interface that all storage code uses, and its implementation on a disk.

After a failed write-back, Linux reports the error once and marks the pages clean. They stay
readable, and the next fsync succeeds without writing them. So after a WriteError, and after a
restart, a file's unsynced bytes become durable only by being written again.
"""

import contextlib
import errno
import os
import stat
from collections.abc import Iterator
from pathlib import Path
from typing import Protocol

from burstmesh.durable_files import create_directories, sync_path
from burstmesh.errors import InputError
from burstmesh.runtime import Buffer

BLOCK_BYTES = 1 << 20
DIRECTORY_MODE = 0o700
FILE_MODE = 0o640
"""The group can read files only where the owner has opened the directory to it."""


class WriteError(Exception):
    """A write or sync failed. Writing all of the file's unsynced bytes again may succeed."""


class DiskFullError(WriteError):
    """A write or sync found no space."""


class ReadError(InputError):
    """The disk cannot read a block. That includes one whose write-back has failed."""


class Directory(Protocol):
    """Nothing written is durable before `sync`. Different files may be used concurrently."""

    def list_files(self) -> list[str]: ...

    def get_size(self, name: str) -> int:
        """Return 0 for a missing file."""

    def read(self, name: str, offset: int, size: int) -> bytes:
        """Return up to `size` bytes. A missing file reads as empty."""

    def write(self, name: str, offset: int, data: Buffer) -> None:
        """Create the file if necessary. After WriteError, part of `data` may be written."""

    def truncate(self, name: str, size: int) -> None:
        """Create the file if necessary, and set its size."""

    def sync(self, name: str) -> None:
        """Make the file's name durable, and the bytes written since its last WriteError."""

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
        self._unsynced_descriptors: dict[str, int] = {}
        """Open from a file's first write to its sync, or the kernel may forget a write error."""
        self._descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        self._durable_names: set[str] = set()

    def __str__(self) -> str:
        return str(self.path)

    def __del__(self) -> None:
        with contextlib.suppress(AttributeError, OSError):
            for descriptor in (self._descriptor, *self._unsynced_descriptors.values()):
                os.close(descriptor)

    def reopen(self) -> None:
        """Use the directory that `path` names now."""
        previous, self._descriptor = self._descriptor, os.open(self.path, os.O_DIRECTORY)
        os.close(previous)

    def list_files(self) -> list[str]:
        with self._open(".", os.O_RDONLY) as descriptor:
            return os.listdir(descriptor)

    def get_size(self, name: str) -> int:
        try:
            return os.stat(name, dir_fd=self._descriptor).st_size
        except FileNotFoundError:
            return 0

    def read(self, name: str, offset: int, size: int) -> bytes:
        try:
            with self._open(name, os.O_RDONLY) as descriptor:
                # `size` can come from a corrupt header, and pread allocates it before reading.
                size = min(size, os.fstat(descriptor).st_size - offset)
                return os.pread(descriptor, max(size, 0), offset)
        except FileNotFoundError:
            return b""
        except OSError as error:
            error_type = ReadError if error.errno == errno.EIO else InputError
            raise error_type(f"cannot read {self.path / name}: {error.strerror}") from error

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
        with self._open(name, os.O_RDONLY) as descriptor, self._convert_write_errors(name):
            writing_descriptor = self._unsynced_descriptors.pop(name, None)
            try:
                os.fdatasync(writing_descriptor or descriptor)
            finally:
                _close_descriptor(writing_descriptor)
            if name not in self._durable_names:
                os.fsync(self._descriptor)
                self._durable_names.add(name)

    def rename(self, name: str, new_name: str) -> None:
        self._durable_names -= {name, new_name}
        _close_descriptor(self._unsynced_descriptors.pop(new_name, None))
        with self._convert_write_errors(new_name):
            os.rename(name, new_name, src_dir_fd=self._descriptor, dst_dir_fd=self._descriptor)

    def remove(self, name: str) -> None:
        self._durable_names.discard(name)
        _close_descriptor(self._unsynced_descriptors.pop(name, None))
        with contextlib.suppress(FileNotFoundError):
            os.unlink(name, dir_fd=self._descriptor)

    @contextlib.contextmanager
    def _open(self, name: str, flags: int) -> Iterator[int]:
        descriptor = os.open(name, flags, FILE_MODE, dir_fd=self._descriptor)
        try:
            yield descriptor
        finally:
            os.close(descriptor)

    @contextlib.contextmanager
    def _open_for_writing(self, name: str) -> Iterator[int]:
        flags = os.O_WRONLY | os.O_CREAT
        with self._convert_write_errors(name), self._open(name, flags) as descriptor:
            if name not in self._unsynced_descriptors:
                self._unsynced_descriptors[name] = os.dup(descriptor)
            yield descriptor

    @contextlib.contextmanager
    def _convert_write_errors(self, name: str) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            message = f"cannot write {self.path / name}: {error.strerror}"
            if error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG):
                raise DiskFullError(message) from error
            raise (WriteError if error.errno == errno.EIO else InputError)(message) from error


def _close_descriptor(descriptor: int | None) -> None:
    if descriptor is not None:
        with contextlib.suppress(OSError):  # NFS repeats a write error here.
            os.close(descriptor)


def create_directory(path: Path) -> DiskDirectory:
    """Open `path`, creating it durably if it is missing, with no access for other users."""
    try:
        create_directories(path, DIRECTORY_MODE)
        status = path.stat()
        if status.st_mode & stat.S_IRWXO and status.st_uid == os.getuid():
            path.chmod(DIRECTORY_MODE)
        sync_path(path.parent)  # A process that died may have created `path` without a sync.
        return DiskDirectory(path)
    except OSError as error:
        raise InputError(f"cannot create directory {path}: {error.strerror}") from error


def rewrite_file(directory: Directory, name: str, offset: int = 0) -> None:
    """Write the file again from `offset` on, so that what it reads as afterwards is durable."""
    with contextlib.suppress(WriteError, FileNotFoundError):
        directory.sync(name)  # Receives the error of an earlier write-back.
    if (size := directory.get_size(name)) > offset:
        for start in range(offset, size, BLOCK_BYTES):
            directory.write(name, start, directory.read(name, start, BLOCK_BYTES))
        directory.sync(name)


def list_numbered_files(directory: Directory, prefix: str) -> list[int]:
    """Return the sorted numbers of the files named `prefix` followed by a number."""
    names = [name for name in directory.list_files() if name.startswith(prefix)]
    return sorted(int(suffix) for name in names if (suffix := name[len(prefix) :]).isdecimal())
