"""The flat directory interface that all storage code uses, and its implementation on a disk.

After a failed write-back, Linux reports the error once and marks the pages clean. They stay
readable, and the next fsync succeeds without writing them. So after a WriteError, and after a
restart, a file's unsynced bytes become durable only by being written again.
"""

import contextlib
import errno
import os
import stat
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Protocol

from burstmesh.durable_files import create_directories, sync_path
from burstmesh.errors import InputError
from burstmesh.runtime import Buffer
from burstmesh.storage.reads import DAMAGE_ERRNOS, ReadError, RetryingReader

BLOCK_BYTES = 1 << 20
PAGE_BYTES = 4096
DIRECTORY_MODE = 0o700
FILE_MODE = 0o640
"""The group can read files only where the owner has opened the directory to it."""


class WriteError(Exception):
    """A write or sync failed. Writing all of the file's unsynced bytes again may succeed."""


class DiskFullError(WriteError):
    """A write or sync found no space."""


def is_retryable_error(error: Exception) -> bool:
    """Return whether a peer waits for its disk and repeats the operation that raised `error`."""
    error_number = getattr(error.__cause__, "errno", None)
    retryable_numbers = (*DAMAGE_ERRNOS, errno.ENOSPC, errno.EDQUOT, errno.ESTALE, errno.EROFS)
    return isinstance(error, WriteError | ReadError) or error_number in retryable_numbers


class Directory(Protocol):
    """Nothing written is durable before `sync`. Different files may be used concurrently."""

    def list_files(self) -> list[str]: ...

    def get_size(self, name: str) -> int:
        """Return 0 for a missing file."""

    def read(self, name: str, offset: int, size: int) -> bytes:
        """Return fewer than `size` bytes only at the file's end. A missing file reads as empty."""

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
        self.check_access: Callable[[bool], None] = lambda is_write: None
        """Raises InputError if this process may no longer change the directory.

        For a write, unlike a removal or a mere sync, an OSError counts as that write's failure.
        """
        self._unsynced_descriptors: dict[str, int] = {}
        """Open from a file's first write to its sync, or the kernel may forget a write error."""
        self._descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        self._durable_names: set[str] = set()
        self._reader = RetryingReader(str(path))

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
        """Omit subdirectories, such as the lost+found of a mount point."""

        def list_names() -> list[str]:
            with self._open(".", os.O_RDONLY) as descriptor, os.scandir(descriptor) as entries:
                return [entry.name for entry in entries if not entry.is_dir()]

        return self._reader.retry_call(".", list_names)

    def get_size(self, name: str) -> int:
        try:
            get_status = partial(os.stat, name, dir_fd=self._descriptor)
            return self._reader.retry_call(name, get_status).st_size
        except FileNotFoundError:
            return 0

    def read(self, name: str, offset: int, size: int) -> bytes:
        try:
            descriptor, file_size = self.open_for_reading(name)
        except FileNotFoundError:
            return b""
        try:
            # `size` can come from a corrupt header, and pread allocates it before reading.
            return self.read_descriptor(name, descriptor, offset, min(size, file_size - offset))
        finally:
            os.close(descriptor)

    def open_for_reading(self, name: str) -> tuple[int, int]:
        """Return a descriptor, which the caller closes, and the file's size."""

        def open_file() -> tuple[int, int]:
            with contextlib.ExitStack() as on_error:
                descriptor = os.open(name, os.O_RDONLY, dir_fd=self._descriptor)
                on_error.callback(os.close, descriptor)
                size = os.fstat(descriptor).st_size
                on_error.pop_all()
                return descriptor, size

        return self._reader.retry_call(name, open_file)

    def read_descriptor(self, name: str, descriptor: int, offset: int, size: int) -> bytes:
        return self._reader.read_range(name, partial(os.pread, descriptor), offset, size)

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
        with (
            self._convert_write_errors(name, is_write=False),
            self._open(name, os.O_RDONLY) as descriptor,
        ):
            writing_descriptor = self._unsynced_descriptors.pop(name, None)
            try:
                os.fdatasync(writing_descriptor or descriptor)
            finally:
                _close_descriptor(writing_descriptor)
            if name not in self._durable_names:
                os.fsync(self._descriptor)
                self._durable_names.add(name)
            # The process may have been paused since the last check.
            self.check_access(writing_descriptor is not None)

    def rename(self, name: str, new_name: str) -> None:
        self._durable_names -= {name, new_name}
        _close_descriptor(self._unsynced_descriptors.pop(new_name, None))
        with self._convert_write_errors(new_name):
            os.rename(name, new_name, src_dir_fd=self._descriptor, dst_dir_fd=self._descriptor)

    def remove(self, name: str) -> None:
        self._durable_names.discard(name)
        _close_descriptor(self._unsynced_descriptors.pop(name, None))
        with (
            self._convert_write_errors(name, is_write=False),
            contextlib.suppress(FileNotFoundError),
        ):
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
    def _convert_write_errors(self, name: str, is_write: bool = True) -> Iterator[None]:
        try:
            self.check_access(is_write)
            yield
        except OSError as error:
            message = f"cannot write {self.path / name}: {error.strerror}"
            if error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG):
                raise DiskFullError(message) from error
            # A deleted file or directory does not come back, and a permission needs its owner.
            is_final = isinstance(error, FileNotFoundError | PermissionError)
            raise (InputError if is_final else WriteError)(message) from error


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


def read_intact_ranges(
    directory: Directory, name: str, offset: int, size: int
) -> list[tuple[int, bytes | None]]:
    """Return consecutive ranges as their offsets and bytes, with None for an unreadable page."""
    with contextlib.suppress(ReadError):
        return [(offset, directory.read(name, offset, size))]
    ranges: list[tuple[int, bytes | None]] = []
    end = min(offset + size, directory.get_size(name))
    while offset < end:
        page_end = min(end, offset - offset % PAGE_BYTES + PAGE_BYTES)
        try:
            ranges.append((offset, directory.read(name, offset, page_end - offset)))
        except ReadError:
            ranges.append((offset, None))
        offset = page_end
    return ranges


def rewrite_file(directory: Directory, name: str, offset: int = 0) -> None:
    """Write the file again from `offset` on, so that what it reads as afterwards is durable.

    An unreadable page is left as it is. It is not in the cache, so it can only read as stored.
    """
    if (size := directory.get_size(name)) > offset:
        with contextlib.suppress(WriteError):
            directory.sync(name)  # Receives the error of an earlier write-back.
        for block_offset in range(offset, size, BLOCK_BYTES):
            for start, data in read_intact_ranges(directory, name, block_offset, BLOCK_BYTES):
                if data:
                    directory.write(name, start, data)
        directory.sync(name)


def list_numbered_files(directory: Directory, prefix: str) -> list[int]:
    """Return the sorted numbers of the files named `prefix` followed by a number."""
    names = [name for name in directory.list_files() if name.startswith(prefix)]
    return sorted(int(suffix) for name in names if (suffix := name[len(prefix) :]).isdecimal())
