"""Listing and ranged reads of local files and fsspec URLs."""

import glob
import io
import os
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, TypeAlias
from urllib.parse import quote

from blake3 import blake3

from burstmesh.config.corpus_root import MESH_ROOT
from burstmesh.config.locations import check_url, is_url
from burstmesh.data.local_glob import expand_pattern
from burstmesh.data.parallel import ResultT, map_in_threads
from burstmesh.data.remote import REQUEST_CONCURRENCY as REQUEST_CONCURRENCY
from burstmesh.data.remote import (
    clear_redirects,
    describe_error,
    fetch_entry,
    fetch_range,
    fetch_sibling_entry,
    guard_listing_cache,
    open_filesystem,
)
from burstmesh.data.remote_glob import Entry, fetch_legacy_matches, fetch_matches
from burstmesh.errors import InputError, UnavailableError

FILE_LIST_SUFFIX = ".filelist"
_REMOTE_BUFFER_BYTES = 2**22
_VERSION_SAMPLE_BYTES = 2**13
_REVISION_KEYS = ("ETag", "etag", "blob_id", "Last-Modified", "LastModified", "mtime")
_OBJECT_STORE_PREFIXES = ("hf://", "s3://", "gs://", "gcs://", "az://", "abfs://")
"""Their revisions change with the content. Other servers derive them from a time."""

RangeHash: TypeAlias = tuple[int, int, bytes]
"""An offset, a length, and the hash of those bytes."""


@dataclass(frozen=True, slots=True)
class File:
    location: str
    """A local path or a URL."""
    size: int
    filesystem: Any = None
    """The fsspec file system, or None for a local path."""
    revision: str = ""
    """A modification time or an entity tag, if the file system reports one."""
    accepts_any_version: bool = False
    """Whether `open` may yield another version than the listed one, if it yields only that one.

    False if several readers divide the file.
    """
    defer_verification: Callable[[list[RangeHash]], None] | None = None
    """It receives the ranges that `open` would read again, to verify them after all readers."""

    @property
    def name(self) -> str:
        return os.path.basename(self.location)

    @contextmanager
    def open(self) -> Iterator[io.BufferedReader]:
        """Yield the content. On exit, raise UnavailableError if the file changed after its listing.

        The caller must not commit to what it has read before then.
        """
        reader = _RangeReader(self)
        if not self.filesystem:
            stream = open(self.location, "rb")  # noqa: SIM115
        elif self.size > _REMOTE_BUFFER_BYTES:
            stream = io.BufferedReader(reader, _REMOTE_BUFFER_BYTES)
        else:
            stream = io.BufferedReader(io.BytesIO(reader.read(self.size)))
            if self.location.startswith("hf://"):
                # One response is of one version, and the Hub limits the rate of metadata requests.
                yield stream
                return
        with stream:
            try:
                yield stream
            except UnavailableError:
                raise
            except Exception:
                self._check_current_version(reader)  # A change explains a malformed record.
                raise
        self._check_current_version(reader)
        if self.filesystem and not self.location.startswith(_OBJECT_STORE_PREFIXES):
            if self.defer_verification:
                self.defer_verification(reader.range_hashes)
            elif len(reader.range_hashes) > 1 and not reader.verify_ranges():
                raise UnavailableError(
                    f"{self.location} has changed while it was read: a second read gave other "
                    "bytes; run the command again"
                )

    def fetch_version_key(self) -> str:
        """Return `revision`, extended so that a later process can tell a replacement by it.

        A server can derive its revision from a modification time that a copy has preserved, so
        the key includes a hash of the first bytes. A local ctime and the Hub's blob id need none.
        """
        if not (self.revision and self.filesystem) or self.location.startswith("hf://"):
            return self.revision
        sample = self.read_range(0, min(self.size, _VERSION_SAMPLE_BYTES))
        return f"{self.revision} {blake3(sample).hexdigest(16)}"

    def check_version(self, current: "File", verify_content: Callable[[], bool]) -> None:
        """Raise UnavailableError if `current`, which was listed later, is another version.

        Mirrors behind one URL can state different revisions for equal bytes. So for a remote file,
        `verify_content` then reads again, and returns whether the content is equal.
        """
        if current.size != self.size:
            difference = f"its size was {self.size} and is {current.size}"
        elif self.revision and current.revision and current.revision != self.revision:
            if self.filesystem and verify_content():
                return
            difference = f"its entity tag or time was {self.revision} and is {current.revision}"
        else:
            return
        raise UnavailableError(
            f"{self.location} has changed while it was read: {difference}; run the command again"
        )

    def _check_current_version(self, reader: "_RangeReader") -> None:
        with report_errors(self.location, "stat"):
            current = _stat_file(self.location, self.filesystem, is_refresh=True)
            self.check_version(current, lambda: self.accepts_any_version and reader.verify_ranges())

    def read_range(self, offset: int, length: int, is_urgent: bool = False) -> bytes:
        """Return exactly `length` bytes from `offset`, or raise UnavailableError.

        A local file can be absent or short for a moment too, while it is remounted or copied.
        With `is_urgent`, as for a step, a long rate limit counts as an outage.
        """
        if self.filesystem:
            arguments = (self.filesystem, self.location, offset, length)
            return fetch_range(*arguments, is_urgent=is_urgent) if length else b""
        try:
            with open(self.location, "rb", buffering=0) as stream:
                content = os.pread(stream.fileno(), length, offset)
        except OSError as error:
            raise UnavailableError(f"{self.location}: {describe_error(error)} (in read)") from None
        if len(content) != length:
            raise UnavailableError(
                f"{self.location} is truncated: got {len(content)} of {length} bytes at offset "
                f"{offset}"
            )
        return content

    def find_sibling(self, suffix: str, replaced_suffix: str = "") -> "File | None":
        """Return the file whose location has `suffix` instead of `replaced_suffix`, if any."""
        location = self.location.removesuffix(replaced_suffix) + suffix
        with report_errors(location, "stat"):
            try:
                if not self.filesystem:
                    return _stat_file(location, None)
                entry = fetch_sibling_entry(self.filesystem, location, self.location)
                return _create_remote_file(location, self.filesystem, entry)
            except FileNotFoundError:
                return None


class _RangeReader(io.RawIOBase):
    """A seekable stream whose reads have the retries and checks of `File.read_range`."""

    def __init__(self, file: File) -> None:
        self._file = file
        self._offset = 0
        self.range_hashes: list[RangeHash] = []
        """Of each range that has been read."""
        self._is_verified = False

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        origins = {os.SEEK_SET: 0, os.SEEK_CUR: self._offset, os.SEEK_END: self._file.size}
        self._offset = origins[whence] + offset
        return self._offset

    def readinto(self, buffer: Any) -> int:
        file, offset = self._file, self._offset
        if length := max(min(len(buffer), file.size - offset), 0):
            buffer[:length] = content = self._fetch_range(offset, length)
            self.range_hashes.append((offset, length, blake3(content).digest()))
        self._offset += length
        return length

    def verify_ranges(self) -> bool:
        """Return whether every range that has been read still has the same content."""
        self._is_verified = self._is_verified or all(
            blake3(self._fetch_range(offset, length)).digest() == expected_hash
            for offset, length, expected_hash in self.range_hashes
        )
        return self._is_verified

    def _fetch_range(self, offset: int, length: int) -> bytes:
        file = self._file
        return fetch_range(file.filesystem, file.location, offset, length, file.size)


@contextmanager
def report_errors(location: str, operation: str = "") -> Iterator[None]:
    """Convert a failed access to InputError. Each fsspec backend has its own exception types."""
    try:
        yield
    except InputError:
        raise
    except Exception as error:
        suffix = f" (in {operation})" if operation and getattr(error, "strerror", None) else ""
        raise InputError(f"{location}: {describe_error(error)}{suffix}") from None


class NoMatchError(InputError):
    """A pattern matches no file. Callers that know where it was configured add that."""


def list_files(patterns: Iterable[str], expands_directories: bool = False) -> list[File]:
    """Return the matches of each pattern in turn, sorted by path. A file may occur twice."""
    return [file for files in list_matches(patterns, expands_directories) for file in files]


def list_matches(
    patterns: Iterable[str], expands_directories: bool = False, is_legacy: bool = False
) -> list[list[File]]:
    """Return the current matches of each pattern.

    A pattern that ends with FILE_LIST_SUFFIX stands for the files that its matches name.
    With `expands_directories`, a matching directory stands for the files beneath it.
    With `is_legacy`, a URL is listed by `fetch_legacy_matches`.
    """
    patterns = list(patterns)
    backends = {pattern: open_backend(pattern) for pattern in patterns if is_url(pattern)}
    # fsspec keeps a backend, and with it every listing, for the life of the process.
    for filesystem in {id(filesystem): filesystem for filesystem, _ in backends.values()}.values():
        with guard_listing_cache(filesystem):
            filesystem.invalidate_cache()
        clear_redirects()

    def match_pattern(pattern: str) -> list[File]:
        if pattern in backends:
            files = _match_url(pattern, *backends[pattern], expands_directories, is_legacy)
        else:
            files = _match_local_pattern(pattern, expands_directories)
        if pattern.endswith(FILE_LIST_SUFFIX):
            return [file for file_list in files for file in _read_file_list(file_list)]
        return files

    matches = list(map_in_threads(match_pattern, patterns, REQUEST_CONCURRENCY))
    for pattern, matched_files in zip(patterns, matches, strict=True):
        if not matched_files:
            hint = f"; it is a directory, so use {pattern}/*" if os.path.isdir(pattern) else ""
            raise NoMatchError(f"no file matches {pattern}{hint}")
    return matches


def map_files(function: Callable[[File], ResultT], files: Sequence[File]) -> Iterator[ResultT]:
    """Overlap the requests for remote files. Short local reads are faster without threads."""
    if any(file.filesystem for file in files):
        return map_in_threads(function, files, REQUEST_CONCURRENCY)
    return map(function, files)


def get_file_identity(file: File) -> Hashable:
    """Return a key that is equal for all paths and links to one file."""
    if file.filesystem:
        return file.location
    with report_errors(file.location, "stat"):
        status = os.stat(file.location)
    return status.st_dev, status.st_ino


def find_duplicate(keys: Iterable[Hashable | None]) -> tuple[int, int] | None:
    """Return the indices of the first two equal keys that are not None."""
    first_indices: dict[Hashable, int] = {}
    for index, key in enumerate(keys):
        if key is not None and first_indices.setdefault(key, index) != index:
            return first_indices[key], index
    return None


def list_file_list_locations(file_list: File) -> Iterator[str]:
    """Each line is a literal path, relative to the directory of `file_list`."""
    is_http = file_list.location.startswith(("http://", "https://"))
    with report_errors(file_list.location):
        lines = file_list.read_range(0, file_list.size).decode("utf-8-sig").splitlines()
    directory = file_list.location.removesuffix(file_list.name)
    return (directory + (quote(name) if is_http else name) for name in filter(str.strip, lines))


def _read_file_list(file_list: File) -> list[File]:
    def find_file(location: str) -> File:
        if file := file_list.find_sibling(location, file_list.location):
            return file
        name = location.removeprefix(file_list.location.removesuffix(file_list.name))
        raise NoMatchError(f"{file_list.location} names {name[:200]!r}, which its directory lacks")

    return list(map_in_threads(find_file, list_file_list_locations(file_list), REQUEST_CONCURRENCY))


def open_backend(url: str) -> tuple[Any, str]:
    if url.startswith(MESH_ROOT):
        name = url.removeprefix(MESH_ROOT)
        raise NoMatchError(f'this lab has no copy of {name}: its peer.toml has corpus = "mesh"')
    check_url(url)
    with report_errors(url):
        return open_filesystem(url)


def _match_local_pattern(pattern: str, expands_directories: bool) -> list[File]:
    try:
        paths = {pattern} if os.path.isfile(pattern) else set(expand_pattern(pattern)) - {""}
        if expands_directories and os.path.basename(pattern) != "**":
            for directory in list(filter(os.path.isdir, paths)):
                paths.update(expand_pattern(os.path.join(glob.escape(directory), "**")))
    except OSError as error:
        raise InputError(f"{pattern}: cannot list {error.filename}: {error.strerror}") from None
    return [stat_listed_file(path) for path in sorted(paths) if not os.path.isdir(path)]


def _match_url(
    pattern: str, filesystem: Any, path: str, expands_directories: bool, is_legacy: bool
) -> list[File]:
    with report_errors(pattern):
        is_directory = expands_directories and pattern.endswith("/")
        if not (is_directory or glob.has_magic(path)):
            entry = fetch_entry(filesystem, location := filesystem.unstrip_protocol(path))
            # An HTTP server redirects the name of a directory to its index.
            is_index = expands_directories and str(entry.get("url")).endswith("/")
            if not (is_directory := is_index or entry["type"] == "directory"):
                return [_create_remote_file(location, filesystem, entry)]
            if not expands_directories:
                raise NoMatchError(f"{pattern} is a directory, so use {pattern.rstrip('/')}/*")
        if is_directory:
            path = f"{path.rstrip('/')}/**"
        try:
            if is_legacy:
                entries = fetch_legacy_matches(filesystem, pattern, path)
            else:
                entries = fetch_matches(filesystem, pattern, path, expands_directories)
        except FileNotFoundError as error:
            raise NoMatchError(f"cannot list {pattern}: {describe_error(error)}") from None

    def describe_entry(entry: Entry) -> File:
        location = filesystem.unstrip_protocol(entry["name"])
        if entry.get("size") is None:  # An HTTP directory index has no sizes.
            return stat_listed_file(location, filesystem)
        return _create_remote_file(location, filesystem, entry)

    return list(map_in_threads(describe_entry, entries, REQUEST_CONCURRENCY))


def stat_listed_file(location: str, filesystem: Any = None) -> File:
    with report_errors(location, "stat"):
        return _stat_file(location, filesystem)


def _stat_file(location: str, filesystem: Any, is_refresh: bool = False) -> File:
    if filesystem is None:
        status = os.stat(location)
        return File(location, status.st_size, revision=f"{status.st_mtime_ns} {status.st_ctime_ns}")
    return _create_remote_file(location, filesystem, fetch_entry(filesystem, location, is_refresh))


def _create_remote_file(location: str, filesystem: Any, entry: dict[str, Any]) -> File:
    if entry.get("size") is None:
        raise InputError(f"{location}: the server reports no size")
    # Only the first: a listing and a HEAD request may state one time with different precision.
    revision = next((str(entry[key]) for key in _REVISION_KEYS if entry.get(key)), "")
    return File(location, entry["size"], filesystem, revision)
