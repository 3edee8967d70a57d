"""Listing and ranged reads of local files and fsspec URLs."""

import glob
import io
import os
from collections.abc import Hashable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

from burstmesh.config.locations import check_url, is_url
from burstmesh.data.local_glob import expand_pattern
from burstmesh.data.remote import (
    describe_error,
    fetch_listing,
    fetch_metadata,
    fetch_range,
    open_filesystem,
)
from burstmesh.errors import InputError, UnavailableError

REQUEST_CONCURRENCY = 32
_REMOTE_BUFFER_BYTES = 2**22
_REVISION_KEYS = ("ETag", "etag", "blob_id", "Last-Modified", "LastModified", "mtime")


@dataclass(frozen=True, slots=True)
class File:
    location: str
    """A local path or a URL."""
    size: int
    filesystem: Any = None
    """The fsspec file system, or None for a local path."""
    revision: str = ""
    """A modification time or an entity tag, if the file system reports one."""

    @property
    def name(self) -> str:
        return os.path.basename(self.location)

    def open(self) -> io.BufferedReader:
        if self.filesystem:
            return io.BufferedReader(_RangeReader(self), _REMOTE_BUFFER_BYTES)
        return open(self.location, "rb")

    def read_range(self, offset: int, length: int) -> bytes:
        """Return exactly `length` bytes from `offset`, or raise UnavailableError.

        A local file can be absent or short for a moment too, while it is remounted or copied.
        """
        if self.filesystem:
            content = fetch_range(self.filesystem, self.location, offset, length) if length else b""
        else:
            try:
                with open(self.location, "rb", buffering=0) as stream:
                    content = os.pread(stream.fileno(), length, offset)
            except OSError as error:
                raise UnavailableError(f"{self.location}: {describe_error(error)}") from None
        if len(content) != length:
            cause = "is truncated" if len(content) < length else "is served without range support"
            raise UnavailableError(
                f"{self.location} {cause}: got {len(content)} of {length} bytes at offset {offset}"
            )
        return content

    def find_sibling(self, suffix: str, replaced_suffix: str = "") -> "File | None":
        """Return the file whose location has `suffix` instead of `replaced_suffix`, if any."""
        location = self.location.removesuffix(replaced_suffix) + suffix
        with report_errors(location):
            try:
                return _stat_file(location, self.filesystem)
            except FileNotFoundError:
                return None


class _RangeReader(io.RawIOBase):
    """A seekable stream whose reads have the retries and checks of `File.read_range`."""

    def __init__(self, file: File) -> None:
        self._file = file
        self._offset = 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        origins = {os.SEEK_SET: 0, os.SEEK_CUR: self._offset, os.SEEK_END: self._file.size}
        self._offset = origins[whence] + offset
        return self._offset

    def readinto(self, buffer: Any) -> int:
        length = max(min(len(buffer), self._file.size - self._offset), 0)
        buffer[:length] = self._file.read_range(self._offset, length)
        self._offset += length
        return length


@contextmanager
def report_errors(location: str) -> Iterator[None]:
    """Convert a failed access to InputError. Each fsspec backend has its own exception types."""
    try:
        yield
    except InputError:
        raise
    except Exception as error:
        raise InputError(f"{location}: {describe_error(error)}") from None


class NoMatchError(InputError):
    """A pattern matches no file. Callers that know where it was configured add that."""


def list_files(patterns: Iterable[str]) -> list[File]:
    """Return the matches of each pattern in turn, sorted by location. A file may occur twice."""
    patterns = list(patterns)
    with ThreadPoolExecutor(REQUEST_CONCURRENCY) as executor:
        matches = list(executor.map(_match_pattern, patterns))
    for pattern, matched_files in zip(patterns, matches, strict=True):
        if not matched_files:
            hint = f"; it is a directory, so use {pattern}/*" if os.path.isdir(pattern) else ""
            raise NoMatchError(f"no file matches {pattern}{hint}")
    return [file for matched_files in matches for file in matched_files]


def get_file_identity(file: File) -> Hashable:
    """Return a key that is equal for all paths and links to one file."""
    if file.filesystem:
        return file.location
    with report_errors(file.location):
        status = os.stat(file.location)
    return status.st_dev, status.st_ino


def find_duplicate(keys: Iterable[Hashable | None]) -> tuple[int, int] | None:
    """Return the indices of the first two equal keys that are not None."""
    first_indices: dict[Hashable, int] = {}
    for index, key in enumerate(keys):
        if key is not None and first_indices.setdefault(key, index) != index:
            return first_indices[key], index
    return None


def _match_pattern(pattern: str) -> list[File]:
    if not is_url(pattern):
        try:
            paths = {pattern} if os.path.isfile(pattern) else set(expand_pattern(pattern)) - {""}
        except OSError as error:
            raise InputError(f"{pattern}: cannot list {error.filename}: {error.strerror}") from None
        return [_stat_listed_file(path) for path in sorted(paths) if not os.path.isdir(path)]
    check_url(pattern)
    with report_errors(pattern):
        filesystem, path = open_filesystem(pattern)
        if not glob.has_magic(path):
            entry = fetch_metadata(pattern, lambda: filesystem.info(path))
            if entry["type"] == "directory":
                raise NoMatchError(f"{pattern} is a directory, so use {pattern.rstrip('/')}/*")
            listing = {path: entry}
        else:
            try:
                listing = fetch_listing(filesystem, pattern, path)
            except FileNotFoundError as error:
                raise NoMatchError(f"cannot list {pattern}: {describe_error(error)}") from None

    def describe_entry(path: str) -> File:
        location = filesystem.unstrip_protocol(path)
        if listing[path].get("size") is None:  # An HTTP directory index has no sizes.
            return _stat_listed_file(location, filesystem)
        return _create_remote_file(location, filesystem, listing[path])

    file_paths = sorted(path for path, entry in listing.items() if entry["type"] != "directory")
    with ThreadPoolExecutor(REQUEST_CONCURRENCY) as executor:
        return list(executor.map(describe_entry, file_paths))


def _stat_listed_file(location: str, filesystem: Any = None) -> File:
    with report_errors(location):
        return _stat_file(location, filesystem)


def _stat_file(location: str, filesystem: Any) -> File:
    if filesystem is None:
        status = os.stat(location)
        return File(location, status.st_size, revision=f"{status.st_mtime_ns} {status.st_ctime_ns}")
    entry = fetch_metadata(location, lambda: filesystem.info(location))
    return _create_remote_file(location, filesystem, entry)


def _create_remote_file(location: str, filesystem: Any, entry: dict[str, Any]) -> File:
    if entry.get("size") is None:
        raise InputError(f"{location}: the server reports no size")
    revision = " ".join(str(entry[key]) for key in _REVISION_KEYS if key in entry)
    return File(location, entry["size"], filesystem, revision)
