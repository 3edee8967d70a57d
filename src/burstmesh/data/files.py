"""Listing and ranged reads of local files and fsspec URLs."""

import glob
import os
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from typing import IO, Any

from burstmesh.config.locations import check_url, is_url, remove_url_credentials
from burstmesh.errors import InputError, UnavailableError

REQUEST_CONCURRENCY = 32
_RETRY_DELAYS_S = (0.2, 1.0, 3.0)
_REQUEST_TIMEOUT_S = 10.0
_MIN_REQUEST_BYTES_PER_S = 2**14


@dataclass(frozen=True, slots=True)
class File:
    location: str
    """A local path or a URL."""
    size: int
    filesystem: Any = None
    """The fsspec file system, or None for a local path."""

    @property
    def name(self) -> str:
        return os.path.basename(self.location)

    def open(self) -> IO[bytes]:
        stream: IO[bytes] = (self.filesystem.open if self.filesystem else open)(self.location, "rb")
        return stream

    def read_range(self, offset: int, length: int) -> bytes:
        """Return exactly `length` bytes from `offset`."""
        with report_errors(self.location):
            if self.filesystem is None:
                with open(self.location, "rb", buffering=0) as stream:
                    content = os.pread(stream.fileno(), length, offset)
            else:
                content = self._fetch_range(offset, length) if length else b""
        if len(content) != length:
            cause = "is truncated" if len(content) < length else "is served without range support"
            raise InputError(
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

    def _fetch_range(self, offset: int, length: int) -> bytes:
        from fsspec.asyn import AsyncFileSystem

        # By keyword: the second positional parameter of cat_file in s3fs is version_id.
        options: dict[str, float] = {"start": offset, "end": offset + length}
        if isinstance(self.filesystem, AsyncFileSystem):
            # The timeouts and retries of s3fs and aiohttp take many minutes to report an outage.
            options["timeout"] = _REQUEST_TIMEOUT_S + length / _MIN_REQUEST_BYTES_PER_S
        for delay_s in (0.0, *_RETRY_DELAYS_S):
            time.sleep(delay_s)
            try:
                return bytes(self.filesystem.cat_file(self.location, **options))
            except Exception as error:
                reason = _describe_error(error)
        raise UnavailableError(f"{self.location}: {reason}")


@contextmanager
def report_errors(location: str) -> Iterator[None]:
    """Convert a failed access to InputError. Each fsspec backend has its own exception types."""
    try:
        yield
    except InputError:
        raise
    except Exception as error:
        raise InputError(f"{location}: {_describe_error(error)}") from None


def _describe_error(error: BaseException) -> str:
    if isinstance(error, FileNotFoundError) and error.__cause__:
        error = error.__cause__  # The HTTP backend reports every failure as FileNotFoundError.
    reason = getattr(error, "strerror", None) or f"{type(error).__name__}: {error}"
    return remove_url_credentials(reason.removesuffix(": "))


class NoMatchError(InputError):
    """A pattern matches no file. Callers that know where it was configured add that."""


def list_files(patterns: Iterable[str]) -> list[File]:
    """Return the files that match, in the order of `patterns` and then sorted by location."""
    patterns = list(patterns)
    with ThreadPoolExecutor(REQUEST_CONCURRENCY) as executor:
        matches = list(executor.map(_match_pattern, patterns))
    files: dict[str, File] = {}
    for pattern, matched_files in zip(patterns, matches, strict=True):
        if not matched_files:
            hint = f"; it is a directory, so use {pattern}/*" if os.path.isdir(pattern) else ""
            raise NoMatchError(f"no file matches {pattern}{hint}")
        files |= {file.location: file for file in matched_files}
    return list(files.values())


def _match_pattern(pattern: str) -> list[File]:
    if not is_url(pattern):
        paths = [pattern] if os.path.isfile(pattern) else glob.glob(pattern, recursive=True)
        return [_stat_listed_file(path) for path in sorted(paths) if not os.path.isdir(path)]
    import fsspec

    check_url(pattern)
    with report_errors(pattern):
        filesystem, path = fsspec.url_to_fs(pattern)
        if not glob.has_magic(path):
            if (entry := filesystem.info(path))["type"] == "directory":
                raise NoMatchError(f"{pattern} is a directory, so use {pattern.rstrip('/')}/*")
            listing = {path: entry}
        else:
            listing = filesystem.glob(path, detail=True)

    def describe_entry(path: str) -> File:
        location, size = filesystem.unstrip_protocol(path), listing[path].get("size")
        if size is None:  # An HTTP directory index has no sizes.
            return _stat_listed_file(location, filesystem)
        return File(location, size, filesystem)

    paths = sorted(path for path, entry in listing.items() if entry["type"] != "directory")
    with ThreadPoolExecutor(REQUEST_CONCURRENCY) as executor:
        return list(executor.map(describe_entry, paths))


def _stat_listed_file(location: str, filesystem: Any = None) -> File:
    with report_errors(location):
        return _stat_file(location, filesystem)


def _stat_file(location: str, filesystem: Any) -> File:
    size = os.path.getsize(location) if filesystem is None else filesystem.size(location)
    if size is None:
        raise InputError(f"{location}: the server reports no size")
    return File(location, size, filesystem)
