"""Detection of text that the inputs of `prepare` hold more than once."""

import sys
from bisect import insort
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import closing
from functools import partial
from zlib import crc32

import numpy as np
from blake3 import blake3

from burstmesh.data.files import File, map_files
from burstmesh.data.passages import Passage
from burstmesh.data.prepare_batches import EncodedText, PassageReader
from burstmesh.data.prepare_state import Part, PrepareOptions
from burstmesh.errors import InputError, UnavailableError

_PREFIX_LENGTHS = (64, 2**17)
"""In bytes of text without white space. Only files that agree in one are compared in the next."""
_MAX_TOLERATED_BYTES = 2**16
_MAX_TOLERATED_SHARE = 0.01
"""Small copies, such as the license files of source code, only draw a warning."""
_SAMPLE_SIZE = 256
_INPUT_SAMPLE_SIZE = 32
_COMPARED_KEY_COUNT = 12
"""Fewer than a sample has, so that a somewhat larger input has them in its sample too."""


def check_distinct_texts(
    finished_files: Sequence[File],
    new_files: Sequence[File],
    options: PrepareOptions,
    only_warns: bool,
) -> None:
    """Refuse new inputs that begin with the text of another, whatever their formats."""
    reader, files = PassageReader(options, skips_malformed=True), [*finished_files, *new_files]

    def hash_prefix(length: int, file: File) -> bytes | None:
        prefix = bytearray()
        try:
            with closing(reader.read_file(file, None, is_counted=False)) as passages:
                while len(prefix) < length and (passage := next(passages, None)):
                    prefix += passage.text.encode().translate(None, b" \t\r\n")
        except UnavailableError:
            raise
        except InputError:  # The job that tokenizes the file reports it.
            return None
        return blake3(prefix[:length]).digest(16) if prefix else None

    groups = [list(range(len(files)))] if len(files) > 1 else []
    for length in _PREFIX_LENGTHS:
        indices = sorted(index for group in groups for index in group)
        keys = map_files(partial(hash_prefix, length), [files[index] for index in indices])
        indices_by_key: dict[bytes | None, list[int]] = {}
        for index, key in zip(indices, keys, strict=True):
            indices_by_key.setdefault(key, []).append(index)
        groups = [
            group
            for key, group in indices_by_key.items()
            if key and len(group) > 1 and group[-1] >= len(finished_files)
        ]
    pairs = [(files[g[0]], files[i]) for g in groups for i in g[1:] if i >= len(finished_files)]
    if not pairs:
        return
    original, copy = max(pairs, key=lambda pair: pair[1].size)
    others = f", and {len(pairs) - 1:,} more inputs are such copies" if len(pairs) > 1 else ""
    message = f"{copy.location} repeats the text of {original.location}{others}"
    sizes = [max(file.size for file in pair) for pair in pairs]
    if not (only_warns or _are_small_copies(sizes, files)):
        raise InputError(
            f"{message}; move the copies or use patterns that omit them, or set --allow-duplicates "
            "to train on that text repeatedly"
        )
    print(f"warning: {message}", file=sys.stderr)


def _are_small_copies(sizes: Sequence[int], files: Sequence[File]) -> bool:
    is_small = sum(sizes) <= _MAX_TOLERATED_SHARE * sum(file.size for file in files)
    return is_small and max(sizes, default=0) <= _MAX_TOLERATED_BYTES


class InputSamples:
    """The smallest hashes of each input's passages. They show a copy in any order or sharding."""

    def __init__(self, finished_files: Sequence[File], new_files: Sequence[File]) -> None:
        self._files, self._finished_count = [*finished_files, *new_files], len(finished_files)
        self._indices = {file.location: index for index, file in enumerate(self._files)}
        self.keys: dict[int, list[int]] = {}
        """By the index of the input, in ascending order."""

    def sample_passages(self, file: File, passages: Iterable[Passage]) -> Iterator[Passage]:
        keys = self.keys.setdefault(self._indices[file.location], [])
        for passage in passages:
            key = crc32(passage.text.encode()) << 21 | len(passage.text) % 2**21
            if (len(keys) < _INPUT_SAMPLE_SIZE or key < keys[-1]) and key not in keys:
                insort(keys, key)
                del keys[_INPUT_SAMPLE_SIZE:]
            yield passage

    def merge_keys(self, other: Mapping[int, list[int]]) -> None:
        for index, keys in other.items():
            self.keys[index] = sorted({*keys, *self.keys.get(index, ())})[:_INPUT_SAMPLE_SIZE]

    def check_distinct_inputs(self) -> None:
        """Refuse an input whose passages others have too, unless all of them are finished."""
        counts, new_counts, copies = Counter[int](), Counter[int](), list[int]()
        for index, keys in self.keys.items():
            counts.update(keys)
            new_counts.update(keys if index >= self._finished_count else ())
        for index, keys in sorted(self.keys.items(), reverse=True):
            if keys and all(counts[k] > 1 and new_counts[k] for k in keys[:_COMPARED_KEY_COUNT]):
                copies.append(index)
                counts.subtract(keys)
                new_counts.subtract(keys if index >= self._finished_count else ())
        if not _are_small_copies([self._files[index].size for index in copies], self._files):
            copy = max(copies, key=lambda index: self._files[index].size)
            other = min(i for i, k in self.keys.items() if i != copy and self.keys[copy][0] in k)
            raise InputError(
                f"the documents of {self._files[copy].location} are also in other inputs, such as "
                f"{self._files[other].location}; prepare the inputs without the copies into a new "
                "--output, or set --allow-duplicates to train on that text repeatedly"
            )


def sample_keys(batches: Iterable[EncodedText], earlier_parts: Sequence[Part]) -> dict[int, int]:
    """Return `Part.sampled_key_counts`."""
    all_keys = np.concatenate([batch.compute_keys() for batch in batches])
    keys, counts = (
        item[:_SAMPLE_SIZE].tolist() for item in np.unique(all_keys, return_counts=True)
    )
    limit = sorted({*keys, *_merge_samples(earlier_parts)})[:_SAMPLE_SIZE][-1]
    return {key: count for key, count in zip(keys, counts, strict=True) if key <= limit}


def estimate_repeated_share(parts: Sequence[Part]) -> float:
    """Return the share of the passages that equal an earlier one."""
    counts = _merge_samples(parts)
    return 1 - len(counts) / sum(counts.values()) if counts else 0.0


def _merge_samples(parts: Sequence[Part]) -> dict[int, int]:
    counts = Counter[int]()
    for part in parts:
        counts.update(part.sampled_key_counts)
    return dict(sorted(counts.items())[:_SAMPLE_SIZE])
