"""The corpus manifest: file order, token counts and a hash of every block of tokens.

The file holds a magic string with the version, the block hashes of all files in order, the file
list as JSON, the length of that list, and a checksum. Only the file list is kept in memory,
with a hash of each page of the block hashes. Loss masks and conversation indices follow the token
files, and are hashed like them.
"""

import os
import re
import struct
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import accumulate
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from burstmesh.config.run import RunConfig
from burstmesh.data.files import REQUEST_CONCURRENCY, File, report_errors
from burstmesh.data.formats import (
    CHAT_FORMAT,
    TokenArray,
    describe_companions,
    describe_tokens,
    list_token_files,
)
from burstmesh.data.parallel import map_in_threads
from burstmesh.data.progress import show_progress
from burstmesh.data.scan_cache import ScanCache, open_scan_cache
from burstmesh.data.separators import needs_prepared_separators, read_separator_ids
from burstmesh.durable_files import write_atomically
from burstmesh.errors import InputError, UnavailableError

# The block size trades the manifest's size against read amplification: journal/corpus-manifest.md.
BLOCK_TOKENS = 32768
_HASH_BYTES = 8
_SEGMENT_TOKENS = 128 * BLOCK_TOKENS
_MIN_PARALLEL_BYTES = 2**31
_LOCAL_SCAN_THREADS = 4
_REMOTE_READ_ATTEMPTS = 3
"""One corrupt response does not show that the server's file differs."""
_ZERO_PROBE_STRIDE = 64
"""A sector of 512 bytes has two probed tokens, also of 32 bits."""
_PAGE_BYTES = 2**15
_QUERY_PARAMETER = re.compile(r"\?.|&[\w-]+=")
_MAGIC = b"burstmesh manifest 1\n"
_TRAILER = struct.Struct("<Q32s")
_CACHED_HEADER = struct.Struct("<4Q")
_MAX_CACHED_BYTES = _CACHED_HEADER.size + _SEGMENT_TOKENS // BLOCK_TOKENS * _HASH_BYTES


class FileEntry(msgspec.Struct, array_like=True):
    name: str
    """Not part of the digest: files are matched by their order."""
    is_held_out: bool
    size: int
    array: TokenArray
    max_token: int = 0
    source_index: int = 0
    owner_index: int | None = None
    """For a loss mask or an index, the entry of its token file."""
    separator_id: int | None = None
    """That of `prepare`, if the run for which the manifest was made needs it."""
    zero_run: tuple[int, int] = (0, 0)
    """`_find_zero_run` of the file. It is not part of the digest, and older manifests lack it."""

    @property
    def block_count(self) -> int:
        return -(-self.array.token_count // BLOCK_TOKENS)


class Split(NamedTuple):
    """The files of one source, or the held-out files."""

    name: str
    key: str
    """Names the split in messages."""
    patterns: tuple[str, ...]
    is_held_out: bool = False
    source_index: int = 0

    def has_entry(self, entry: FileEntry) -> bool:
        """Return whether `entry` is a token file of this split."""
        key = (entry.is_held_out, entry.source_index, entry.owner_index)
        return key == (self.is_held_out, self.source_index, None)


def list_splits(run: RunConfig) -> list[Split]:
    """Return the splits that `run` has before any amendment, in the order of its manifest."""
    splits = []
    for index, source in enumerate(run.data.list_sources()):
        key = f"the files of source {source.name!r}" if run.data.sources else "data.files"
        splits.append(Split(source.name, key, source.files or (), source_index=index))
    if (evaluation := run.evaluation) and evaluation.files:
        splits.append(Split("", "evaluation.files", evaluation.files, is_held_out=True))
    for index, held_out in enumerate((evaluation and evaluation.sources) or ()):
        key = f"the files of held-out source {held_out.name!r}"
        splits.append(Split(held_out.get_stream_name(), key, held_out.files, True, index))
    return splits


class ScanResult(NamedTuple):
    """The result of scanning consecutive blocks of one file."""

    file_index: int
    first_block: int
    hashes: bytes
    max_token: int
    byte_count: int
    zero_run: tuple[int, int] = (0, 0)


class _ScanTask(NamedTuple):
    file_index: int
    file: File
    entry: FileEntry
    start: int
    vocab_size: int
    version_key: str
    cached_value: bytes | None = None

    @property
    def cache_key(self) -> bytes:
        file = self.file
        version = (os.fsencode(file.location), file.size, self.version_key)
        return msgspec.msgpack.encode((_CACHED_HEADER.size, version, self.entry.array, self.start))


class Manifest:
    """A manifest file whose checksum has been verified. A later change of it is detected."""

    def __init__(self, path: Path) -> None:
        self.path = path
        with report_errors(str(path)):
            self._file = File(str(path), path.stat().st_size)
        trailer_offset = self._file.size - _TRAILER.size
        if trailer_offset < len(_MAGIC) or self._file.read_range(0, len(_MAGIC)) != _MAGIC:
            raise InputError(f"{path} is not a version 1 corpus manifest")
        list_length, checksum = _TRAILER.unpack(
            self._file.read_range(trailer_offset, _TRAILER.size)
        )
        list_offset = max(trailer_offset - list_length, 0)
        self._table_bytes, self._page_hashes = list_offset, list[bytes]()
        hasher = blake3()
        for piece in self._read_pieces(0, list_offset):
            hasher.update(piece)
            self._page_hashes += _hash_pages(piece)
        table_hash = hasher.digest()
        file_list = b""
        # A corrupt `list_length` must not load the whole file into memory.
        if list_length and self._file.read_range(list_offset, 2) in (b"[[", b"[]"):
            file_list = self._file.read_range(list_offset, trailer_offset - list_offset)
        hasher.update(file_list + list_length.to_bytes(8, "little"))
        if hasher.digest() != checksum:
            raise InputError(f"{path} is corrupt or truncated; copy it again from another member")
        self.entries = msgspec.json.decode(file_list, type=list[FileEntry])
        self._first_blocks = [0, *accumulate(entry.block_count for entry in self.entries)]
        contents = [(e.is_held_out, e.array.dtype, e.array.token_count) for e in self.entries]
        source_indices = [entry.source_index for entry in self.entries]
        description: object = [contents, source_indices] if any(source_indices) else contents
        if owners := [entry.owner_index for entry in self.entries if entry.owner_index is not None]:
            description = [contents, source_indices, owners]
        if any(entry.separator_id is not None for entry in self.entries):
            description = {"files": description, "ids": [e.separator_id for e in self.entries]}
        self.digest = blake3(table_hash + msgspec.json.encode(description)).digest()
        """Identifies the tokens, masks and separators, whatever the files' names and locations."""

    def contains_hashes(self, file_index: int, first_block: int, hashes: bytes) -> bool:
        offset = len(_MAGIC) + (self._first_blocks[file_index] + first_block) * _HASH_BYTES
        return self._read_table(offset, offset + len(hashes)) == hashes

    def check_hashes(self, file_index: int, file: File, first_block: int, hashes: bytes) -> None:
        if not self.contains_hashes(file_index, first_block, hashes):
            raise InputError(
                f"{file.location} does not match {self.path}: its content differs after token "
                f"{first_block * BLOCK_TOKENS}"
            )

    def read_verified(
        self, file_index: int, file: File, start: int, stop: int
    ) -> NDArray[np.integer]:
        """Return a range of the tokens of `file`, which is this lab's copy of that entry."""
        array = self.entries[file_index].array
        first_block, first_offset = divmod(start, BLOCK_TOKENS)
        block_count = (stop - 1) // BLOCK_TOKENS + 1 - first_block
        for _ in range(_REMOTE_READ_ATTEMPTS if file.filesystem else 1):
            content = read_blocks(
                file, array, start - first_offset, block_count * BLOCK_TOKENS, is_urgent=True
            )
            if self.contains_hashes(file_index, first_block, hashes := hash_blocks(content, array)):
                break
        else:
            self.check_hashes(file_index, file, first_block, hashes)
        return np.frombuffer(content, array.dtype, stop - start, first_offset * array.token_bytes)

    def hash_file(self, file_index: int) -> bytes:
        """Return a digest of the tokens of one file."""
        return blake3(self.read_hashes(file_index)).digest()

    def read_hashes(self, file_index: int, block_count: int | None = None) -> bytes:
        """Return the hashes of the first `block_count` blocks of one file, by default of all."""
        start, stop = (
            len(_MAGIC) + block * _HASH_BYTES
            for block in self._first_blocks[file_index : file_index + 2]
        )
        return self._read_table(start, start + block_count * _HASH_BYTES if block_count else stop)

    def remove_query_strings(self) -> None:
        """Version 0.1.0 stored the query string of a URL, with its credentials, in the file's name.

        Names are not part of the digest. A manifest that cannot be written stays as it is.
        """
        entries = [entry for entry in self.entries if _QUERY_PARAMETER.search(entry.name)]
        for entry in entries:
            # If the query has a slash, the name is the part of the query that follows it.
            entry.name = entry.name.partition("?")[0] if "?" in entry.name else "(unnamed)"
        if entries:
            offsets = range(len(_MAGIC), self._table_bytes, 2**20)
            table = (self._read_table(o, min(o + 2**20, self._table_bytes)) for o in offsets)
            with suppress(InputError):
                path = self.path.resolve()
                _write_manifest(path, table, self.entries, path.stat().st_mode & 0o777)

    def _read_table(self, start: int, stop: int) -> bytes:
        """Return bytes of the hash table, if they are those that `digest` covers."""
        first_page, stop_page = start // _PAGE_BYTES, -(-stop // _PAGE_BYTES)
        offset = first_page * _PAGE_BYTES
        length = min(stop_page * _PAGE_BYTES, self._table_bytes) - offset
        content = self._file.read_range(offset, length)
        if _hash_pages(content) != self._page_hashes[first_page:stop_page]:
            raise UnavailableError(
                f"{self.path} has been replaced or damaged since it was opened; restore the "
                f"manifest with digest {self.digest.hex()}"
            )
        return content[start - offset : stop - offset]

    def _read_pieces(self, start: int, stop: int) -> Iterator[bytes]:
        for offset in range(start, stop, 2**20):
            yield self._file.read_range(offset, min(2**20, stop - offset))


def _hash_pages(content: bytes) -> list[bytes]:
    view, offsets = memoryview(content), range(0, len(content), _PAGE_BYTES)
    return [blake3(view[offset : offset + _PAGE_BYTES]).digest(16) for offset in offsets]


def read_blocks(
    file: File, array: TokenArray, start: int, token_count: int, is_urgent: bool = False
) -> bytes:
    """Return up to `token_count` tokens from token index `start`, as they are stored."""
    length = min(token_count, array.token_count - start) * array.token_bytes
    return file.read_range(array.offset + start * array.token_bytes, length, is_urgent)


def hash_blocks(content: bytes, array: TokenArray) -> bytes:
    view, block_bytes = memoryview(content), BLOCK_TOKENS * array.token_bytes
    return b"".join(
        blake3(view[offset : offset + block_bytes]).digest(_HASH_BYTES)
        for offset in range(0, len(view), block_bytes)
    )


def check_token(file: File, entry: FileEntry, token: int, vocab_size: int) -> None:
    if entry.owner_index is None and not 0 <= token < vocab_size:
        dtype_name = np.dtype(entry.array.dtype).name
        hint = f" and data.dtype = {dtype_name!r}" if entry.array.format == "bare" else ""
        raise InputError(
            f"{file.location} contains token id {token}, outside model.vocab_size = {vocab_size}; "
            f"check the tokenizer{hint}"
        )


def scan_files(
    files: Sequence[File],
    entries: Sequence[FileEntry],
    vocab_size: int,
    cache: ScanCache | None = None,
) -> Iterator[ScanResult]:
    """Read, check and hash all tokens in order, except those in `cache`, with a progress bar."""
    version_keys = [""] * len(files)
    if cache:
        version_keys = list(map_in_threads(File.fetch_version_key, files, REQUEST_CONCURRENCY))

    def list_tasks() -> Iterator[_ScanTask]:
        for file_index, (file, entry) in enumerate(zip(files, entries, strict=True)):
            for start in range(0, entry.array.token_count, _SEGMENT_TOKENS):
                yield _ScanTask(
                    file_index, file, entry, start, vocab_size, version_keys[file_index]
                )

    tasks = (
        task._replace(cached_value=cache.read_value(index, task.cache_key))
        if cache and task.file.revision  # Without a revision, a replaced file has the same key.
        else task
        for index, task in enumerate(list_tasks())
    )
    total_bytes = sum(file.size for file in files)
    if any(file.filesystem for file in files):
        segments = map_in_threads(_scan_segment, tasks, REQUEST_CONCURRENCY)
    elif total_bytes >= _MIN_PARALLEL_BYTES:
        # More threads are slower: they contend for the GIL after every block. Spawned processes
        # would import the main module of the calling program.
        segments = map_in_threads(_scan_segment, tasks, _LOCAL_SCAN_THREADS)
    else:
        segments = map(_scan_segment, tasks)
    with show_progress("Hashing the corpus", total_bytes) as add_progress:
        for index, (task, segment) in enumerate(zip(list_tasks(), segments, strict=True)):
            if cache:
                header = _CACHED_HEADER.pack(
                    segment.max_token, segment.byte_count, *segment.zero_run
                )
                cache.write_value(index, task.cache_key, header + segment.hashes)
            yield segment
            add_progress(segment.byte_count)


def _scan_segment(task: _ScanTask) -> ScanResult:
    file_index, file, entry, start, vocab_size, _, cached_value = task
    if cached_value:
        max_token, byte_count, length, run_start = _CACHED_HEADER.unpack_from(cached_value)
        check_token(file, entry, max_token, vocab_size)
        hashes = cached_value[_CACHED_HEADER.size :]
        return ScanResult(
            file_index, start // BLOCK_TOKENS, hashes, max_token, byte_count, (length, run_start)
        )
    content = read_blocks(file, entry.array, start, _SEGMENT_TOKENS)
    tokens = np.frombuffer(content, entry.array.dtype)
    max_token = int(tokens.max())
    check_token(file, entry, max_token, vocab_size)
    if tokens.dtype.kind == "i":
        check_token(file, entry, int(tokens.min()), vocab_size)
    hashes = hash_blocks(content, entry.array)
    zero_run = _find_zero_run(tokens, start) if entry.owner_index is None else (0, 0)
    return ScanResult(file_index, start // BLOCK_TOKENS, hashes, max_token, len(content), zero_run)


def _find_zero_run(tokens: NDArray[np.integer], offset: int) -> tuple[int, int]:
    """Return the length and the start of the longest run of zeros, if one may fill a sector."""
    is_zero = tokens[::_ZERO_PROBE_STRIDE] == 0
    if not (is_zero[:-1] & is_zero[1:]).any():
        return 0, 0
    starts, stops = (
        np.flatnonzero(np.diff(tokens == 0, prepend=False, append=False)).reshape(-1, 2).T
    )
    length, start = int((stops - starts).max()), int(starts[(stops - starts).argmax()])
    return (length, offset + start) if length > _ZERO_PROBE_STRIDE else (0, 0)


def describe_files(run: RunConfig, splits: Sequence[Split]) -> tuple[list[File], list[FileEntry]]:
    """Return all that the manifest of `splits` depends on, apart from the content of its files."""
    matches = [(f, s) for s in splits for f in list_token_files(s.patterns)]
    files = [file for file, _ in matches]

    def describe_file(index: int) -> FileEntry:
        file, split = matches[index]
        array = describe_tokens(file, run.data.dtype)
        return FileEntry(file.name, split.is_held_out, file.size, array, 0, split.source_index)

    entries = list(map_in_threads(describe_file, range(len(files)), REQUEST_CONCURRENCY))
    if needs_prepared_separators(run):
        indices = [i for i, entry in enumerate(entries) if entry.array.format != CHAT_FORMAT]
        separator_ids = read_separator_ids([files[index] for index in indices])
        for index, separator_id in zip(indices, separator_ids, strict=True):
            entries[index].separator_id = separator_id

    def find_companions(index: int) -> list[tuple[File, TokenArray]]:
        # An earlier run ignores datatrove's masks, and its manifest must keep its digest.
        return describe_companions(files[index], entries[index].array, run.numerics_version >= 5)

    companions = list(map_in_threads(find_companions, range(len(files)), REQUEST_CONCURRENCY))
    for index, items in enumerate(companions):
        for file, array in items:
            files.append(file)
            fields = {"name": file.name, "size": file.size, "array": array, "owner_index": index}
            entries.append(msgspec.structs.replace(entries[index], **fields))
    return files, entries


def build_manifest(run: RunConfig, path: Path, splits: Sequence[Split] = ()) -> None:
    """Read and check `splits`, by default the run's, and write their manifest to `path` atomically.

    After a failure, the next call reads only the remainder and the files that have changed.
    """
    splits = splits or list_splits(run)
    files, entries = describe_files(run, splits)
    file_hashes = [b""] * len(files)

    def verify_content(index: int) -> bool:
        file, entry, file_hash = files[index], entries[index], b""
        for start in range(0, entry.array.token_count, _SEGMENT_TOKENS):
            content = read_blocks(file, entry.array, start, _SEGMENT_TOKENS)
            file_hash = blake3(file_hash + hash_blocks(content, entry.array)).digest()
        is_companion = entry.owner_index is not None
        has_equal_header = is_companion or describe_tokens(file, run.data.dtype) == entry.array
        return file_hash == file_hashes[index] and has_equal_header

    def scan_hashes(cache: ScanCache) -> Iterator[bytes]:
        for segment in scan_files(files, entries, run.model.vocab_size, cache):
            entry = entries[index := segment.file_index]
            file_hashes[index] = blake3(file_hashes[index] + segment.hashes).digest()
            entry.max_token = max(entry.max_token, segment.max_token)
            entry.zero_run = max(entry.zero_run, segment.zero_run)
            yield segment.hashes
        # The hashes of a file that changed during the scan may match neither of its versions.
        current_files = {f.location: f for s in splits for f in list_token_files(s.patterns)}

        def check_file(index: int) -> None:
            current = current_files.get(files[index].location, files[index])
            if entries[index].owner_index is not None:
                current = current.find_sibling("") or current
            files[index].check_version(current, partial(verify_content, index))

        list(map_in_threads(check_file, range(len(files)), REQUEST_CONCURRENCY))

    with open_scan_cache(path, _MAX_CACHED_BYTES) as cache:
        _write_manifest(path, scan_hashes(cache), entries)


def _write_manifest(
    path: Path, table: Iterable[bytes], entries: Sequence[FileEntry], mode: int = 0o666
) -> None:
    """`entries` are encoded after the pieces of the hash table have been consumed."""
    with write_atomically(path, mode) as stream:
        hasher = blake3(_MAGIC)
        stream.write(_MAGIC)
        for hashes in table:
            hasher.update(hashes)
            stream.write(hashes)
        file_list = msgspec.json.encode(entries)
        trailer = file_list + len(file_list).to_bytes(8, "little")
        hasher.update(trailer)
        stream.write(trailer + hasher.digest())
