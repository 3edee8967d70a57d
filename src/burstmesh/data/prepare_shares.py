"""The share of the input that one job of `prepare --part I/N` tokenizes.

The token files begin and end at positions that depend on all earlier text. So a job stores its
tokens as chunks, and then an index of them. A job that finds all N indices writes the token files.

A chunk is named by the hash of its text, and an index by the hash of the whole plan. Both are
written atomically, and two jobs that write one name write the same content, so jobs need no lock.
"""

import dataclasses
import os
from collections.abc import Iterator, Sequence
from itertools import islice
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from blake3 import blake3

from burstmesh.data import prepare_batches
from burstmesh.data.files import REQUEST_CONCURRENCY, File, RangeHash, report_errors
from burstmesh.data.parallel import map_in_threads
from burstmesh.data.prepare_batches import (
    Batch,
    EncodedText,
    PassageReader,
    encode_batches,
    group_passages,
    hash_batch,
    hash_to_hex,
    join_texts,
)
from burstmesh.data.prepare_state import PrepareOptions
from burstmesh.data.progress import show_progress
from burstmesh.data.repeated_text import InputSamples
from burstmesh.data.text import is_splittable
from burstmesh.data.tokenizer import PassageEncoder
from burstmesh.durable_files import replace_file, write_atomically
from burstmesh.errors import InputError

_FORMAT_VERSION = 2
_CHUNK_CHARACTERS = 2**24


class Share(NamedTuple):
    number: int
    """From 1 to `total`."""
    total: int


class PendingShares(NamedTuple):
    numbers: list[int]
    foreign_count: int
    """The number of finished shares of other inputs, other options or another total."""


class _FileSection(NamedTuple):
    """What one job reads of a file: a range of bytes, or every `stripe_count`th chunk."""

    file_index: int
    byte_range: range | None = None
    stripe_index: int = 0
    stripe_count: int = 1


class _TokenChunk(msgspec.Struct, order=True, array_like=True):
    position: tuple[int, int, int]
    """The file index and offset at which its sections begin, and its index among their chunks."""
    name: str


class _ShareIndex(msgspec.Struct):
    chunks: list[_TokenChunk]
    skipped_record_count: int
    range_hashes: dict[int, list[RangeHash]] = {}
    """By the index of each input whose revision does not show a replacement."""
    sampled_keys: dict[int, list[int]] = {}


class ShareStore:
    """The chunks and indices of the shares of `files`, in a directory that all jobs can write."""

    def __init__(
        self,
        directory: Path,
        files: Sequence[File],
        options: PrepareOptions,
        tokenizer_hash: str,
        eos_token: str,
        total: int,
        version: int,
        samples: InputSamples,
    ) -> None:
        self._samples = samples
        self._directory, self._files, self._options = directory, files, options
        encoding = (_FORMAT_VERSION, tokenizer_hash, eos_token, options.keep_special_tokens)
        self._encoding_key = msgspec.msgpack.encode(encoding)
        inputs = [(os.fsencode(file.name), file.size, file.revision) for file in files]
        settings = options.get_settings()
        del settings["chat_template"]  # `tokenizer_hash` covers it.
        plan_hash = hash_to_hex(msgspec.msgpack.encode((encoding, settings, inputs, total)))
        # An array has no state until its last job, so the names show which release began it.
        self._prefix = f"v{version}-" if version > 3 else ""
        self._range_hashes: dict[int, list[RangeHash]] = {}
        self._index_names = [f"{self._prefix}{plan_hash}-{n}.json" for n in range(1, total + 1)]

    def write_share(self, share: Share, encoder: PassageEncoder, skips_malformed: bool) -> None:
        """Read the whole share, and tokenize the chunks that no earlier attempt has stored."""
        sections = _list_sections(self._files, self._options, share)
        chunks = []
        with show_progress("Tokenizing", sum(map(self._get_size, sections))) as add_progress:
            reader = PassageReader(
                self._options, skips_malformed, add_progress, self._samples.sample_passages
            )
            for position, passages in self._read_chunks(reader, sections):
                name = f"{self._prefix}{hash_to_hex(self._encoding_key + hash_batch(passages))}.npz"
                chunks.append(_TokenChunk(position, name))
                if not (path := self._directory / name).exists():
                    batches = group_passages(passages, prepare_batches.BATCH_CHARACTERS)
                    text = join_texts(encode_batches(encoder, batches))
                    with write_atomically(path) as stream:
                        np.savez(stream, tokens=text.tokens, passages=text.passages)
        index = msgspec.json.encode(
            _ShareIndex(chunks, reader.skipped_record_count, self._range_hashes, self._samples.keys)
        )
        replace_file(self._directory / self._index_names[share.number - 1], index)

    def find_pending_shares(self) -> PendingShares:
        # An NFS client caches that a name is absent, but lists a directory again after writing it.
        with report_errors(str(self._directory), "listdir"):
            names = {name for name in os.listdir(self._directory) if name.endswith(".json")}
        numbers = [number for number, name in enumerate(self._index_names, 1) if name not in names]
        return PendingShares(numbers, len(names.difference(self._index_names)))

    def read_shares(self) -> tuple[Iterator[EncodedText], int]:
        """Return the chunks of all shares in order, and the number of skipped records."""
        indices = []
        for path in map(self._directory.joinpath, self._index_names):
            with report_errors(str(path), "read"):
                indices.append(msgspec.json.decode(path.read_bytes(), type=_ShareIndex))
        self._verify_ranges(indices)
        for index in indices:
            self._samples.merge_keys(index.sampled_keys)
        chunks = sorted((chunk, n) for n, index in enumerate(indices, 1) for chunk in index.chunks)
        return self._load_chunks(chunks), sum(index.skipped_record_count for index in indices)

    def _verify_ranges(self, indices: Sequence[_ShareIndex]) -> None:
        """Refuse shares that were read from different versions of an input."""
        share_numbers = {
            (file_index, range_hash): number
            for number, index in enumerate(indices, 1)
            for file_index, range_hashes in index.range_hashes.items()
            for range_hash in range_hashes
        }

        def verify_range(key: tuple[int, RangeHash]) -> None:
            file, (offset, length, expected_hash) = self._files[key[0]], key[1]
            if blake3(file.read_range(offset, length)).digest() != expected_hash:
                raise InputError(
                    f"{file.location} has changed since part {share_numbers[key]} read it; run "
                    "that part again"
                )

        list(map_in_threads(verify_range, share_numbers, REQUEST_CONCURRENCY))

    def _record_ranges(self, file_index: int) -> File:
        """Return that input, whose ranges then enter this share's index."""
        record = self._range_hashes.setdefault(file_index, []).extend
        return dataclasses.replace(self._files[file_index], defer_verification=record)

    def _load_chunks(self, chunks: Sequence[tuple[_TokenChunk, int]]) -> Iterator[EncodedText]:
        byte_count = sum(file.size for file in self._files)
        with show_progress("Joining the parts", byte_count) as add_progress:
            for chunk, share_number in chunks:
                yield self._load_chunk(chunk, share_number)
                add_progress(byte_count // len(chunks))

    def _load_chunk(self, chunk: _TokenChunk, share_number: int) -> EncodedText:
        path = self._directory / chunk.name
        try:
            # The archive has a checksum for each array.
            with (
                report_errors(str(path), "read"),
                path.open("rb") as stream,
                np.load(stream) as arrays,
            ):
                return EncodedText(arrays["tokens"], arrays["passages"])
        except InputError as error:
            raise InputError(f"{error}; delete it, and run part {share_number} again") from None

    def _get_size(self, section: _FileSection) -> int:
        return len(section.byte_range or range(self._files[section.file_index].size))

    def _read_chunks(
        self, reader: PassageReader, sections: Sequence[_FileSection]
    ) -> Iterator[tuple[tuple[int, int, int], Batch]]:
        for group in self._group_sections(sections):
            file_index, byte_range, stripe_index, stripe_count = group[0]
            passages = (
                passage
                for item in group
                for passage in reader.read_file(
                    self._record_ranges(item.file_index),
                    item.byte_range,
                    is_counted=not stripe_index,
                )
            )
            chunks = enumerate(group_passages(passages, _CHUNK_CHARACTERS))
            for index, chunk in islice(chunks, stripe_index, None, stripe_count):
                yield (file_index, byte_range.start if byte_range else 0, index), chunk

    def _group_sections(self, sections: Sequence[_FileSection]) -> list[list[_FileSection]]:
        """Small files share chunks. A large one has its own, which an edit of another one keeps."""
        groups: list[list[_FileSection]] = []
        was_small = False
        for section in sections:
            is_small = section.stripe_count == 1 and 4 * self._get_size(section) < _CHUNK_CHARACTERS
            if not (is_small and was_small):
                groups.append([])
            groups[-1].append(section)
            was_small = is_small
        return groups


def _list_sections(
    files: Sequence[File], options: PrepareOptions, share: Share
) -> list[_FileSection]:
    """Return the sections in the `share.number`th of equal ranges of all stored bytes."""
    # Every file is in some share, even an empty one, so that it is checked as by a single job.
    sizes = [max(file.size, 1) for file in files]
    share_bytes, index = -(-sum(sizes) // share.total), share.number - 1
    sections, offset = [], 0
    for file_index, (file, size) in enumerate(zip(files, sizes, strict=True)):
        indices = range(offset // share_bytes, (offset + size - 1) // share_bytes + 1)
        if index in indices and len(indices) > 1 and is_splittable(file, options.format):
            start = index * share_bytes - offset
            sections.append(
                _FileSection(file_index, range(max(start, 0), min(start + share_bytes, size)))
            )
        elif index in indices:
            sections.append(_FileSection(file_index, None, indices.index(index), len(indices)))
        offset += size
    return sections
