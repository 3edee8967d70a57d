"""The tokens of one split, verified against the manifest.

The files of a split form one token stream. Sequence i is the `context_length + 1` tokens from
index `i * context_length`, so it may span files, and every token is a target once an epoch.
The sequences of chats instead hold whole conversations, and then padding.
"""

import logging
import os
from bisect import bisect_right
from collections import Counter
from functools import lru_cache, partial
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from burstmesh.config.locations import is_url
from burstmesh.config.run import RunConfig
from burstmesh.data.assumed_files import assume_files
from burstmesh.data.constant_runs import check_constant_runs
from burstmesh.data.files import REQUEST_CONCURRENCY, File, NoMatchError
from burstmesh.data.formats import (
    MASK_SUFFIX,
    TokenArray,
    check_bare_file,
    check_empty_file,
    list_token_files,
)
from burstmesh.data.manifest import (
    BLOCK_TOKENS,
    Manifest,
    Split,
    check_token,
    hash_blocks,
    read_blocks,
    scan_files,
)
from burstmesh.data.packing import Packing
from burstmesh.data.parallel import map_in_threads
from burstmesh.data.prepare_checks import check_prepared_hashes
from burstmesh.data.separators import SEPARATOR_ADVICE
from burstmesh.data.shard_rows import DOCUMENT_END, NO_TARGET
from burstmesh.data.stream_masks import StreamMasks
from burstmesh.errors import InputError, UnavailableError

logger = logging.getLogger(__name__)


class TokenStream:
    """The concatenation of the files of `split`."""

    def __init__(
        self, run: RunConfig, manifest: Manifest, split: Split, is_added: bool = False
    ) -> None:
        """With `is_added`, the run's first context length may never apply to the stream."""
        self.split, self._key = split, split.key
        self._context_length = run.model.context_length
        self._manifest = manifest
        self._vocab_size = run.model.vocab_size
        indices = [i for i, entry in enumerate(manifest.entries) if split.has_entry(entry)]
        self._entries = [manifest.entries[index] for index in indices]
        self._first_file_index = min(indices, default=0)
        self.files, self._is_legacy_listing = self._list_files()
        self._check_files(run)
        self._starts = [0, *accumulate(entry.array.token_count for entry in self._entries)]
        self.is_remote = any(file.filesystem for file in self.files)
        self.token_count = self._starts[-1]
        self._masks_documents = run.data.document_masking
        self._masks = StreamMasks(manifest, self.files, self._first_file_index)
        self.is_packed = self._masks.has_conversations
        if self.is_packed:
            self._get_packing = lru_cache(4)(partial(Packing, self._masks.read_conversation_ends()))
        needs_separators = self._masks_documents and not self.is_packed
        self._separator_ids = self._list_separator_ids(run) if needs_separators else []
        self.has_flags = self._masks_documents or self._masks.has_masks
        """Whether `read_sequence` can set flag bits."""
        self.sequence_count = self.count_sequences(run.model.context_length)
        if not is_added:
            self._check_size(run.model.context_length)

    def _check_size(self, context_length: int) -> None:
        if self.count_sequences(context_length) < 1:
            raise InputError(
                f"{self._key} ({', '.join(self.split.patterns)}) hold {self.token_count} tokens, "
                f"but a sequence needs model.context_length + 1 = {context_length + 1}"
            )

    def count_sequences(self, context_length: int) -> int:
        if self.is_packed:
            return self._get_packing(context_length).sequence_count
        return (self.token_count - 1) // context_length

    def read_sequence(self, index: int, context_length: int) -> NDArray[np.int32]:
        """Return `context_length + 1` tokens, with the flag bits of data/shard_rows.py."""
        if not self.is_packed:
            return self.read_tokens(index * context_length, context_length + 1, self.has_flags)
        pieces = self._get_packing(context_length).get_pieces(index).tolist()
        first = pieces[0][0]
        tokens = self.read_tokens(first, pieces[-1][1] - first, sets_flags=True)
        words, offset = np.full(context_length + 1, NO_TARGET), 0
        for start, stop in pieces:
            words[offset : offset + stop - start] = tokens[start - first : stop - first]
            words[offset] |= NO_TARGET  # Another conversation precedes it.
            offset += stop - start
            words[offset - 1] |= DOCUMENT_END if self._masks_documents else 0
        return words

    def read_tokens(
        self, start: int, token_count: int, sets_flags: bool = False
    ) -> NDArray[np.int32]:
        pieces = []
        stop = start + token_count
        while start < stop:
            index = bisect_right(self._starts, start) - 1
            file_start, piece_stop = self._starts[index], min(stop, self._starts[index + 1])
            offset = start - file_start
            tokens = self._read_verified(index, offset, piece_stop - file_start).astype(np.int32)
            if sets_flags:
                tokens |= self._read_flags(index, offset, tokens)
            pieces.append(tokens)
            start = piece_stop
        words = np.concatenate(pieces)
        return words if self._masks_documents else words & ~DOCUMENT_END

    def hash_files(self) -> list[bytes | None]:
        """Files that are shorter than a sequence can be equal by chance, so they give None."""
        return [
            self._manifest.hash_file(index)
            if entry.array.token_count > self._context_length
            else None
            for index, entry in enumerate(self._entries, self._first_file_index)
        ]

    def hash_first_blocks(self) -> list[bytes | None]:
        """Return None for a file without a whole block."""
        return [
            self._manifest.read_hashes(index, 1)
            if entry.array.token_count >= BLOCK_TOKENS
            else None
            for index, entry in enumerate(self._entries, self._first_file_index)
        ]

    def list_arrays(self) -> list[TokenArray]:
        return [entry.array for entry in self._entries]

    def check_headers(self, context_length: int) -> None:
        """Refuse files that are unfinished or contradict their format, and a legacy listing.

        It applies to a new run or source only, whose first step has `context_length`.
        """
        self._check_size(context_length)
        if self._is_legacy_listing:
            raise InputError(
                f"{self._manifest.path} omits, adds or reorders files that match {self._key}; "
                "delete it to have it made again"
            )
        token_suffixes = {os.path.splitext(e.name)[1] for e in self._entries if e.size}

        max_token = max(entry.max_token for entry in self._entries)

        def check_file(index: int) -> None:
            if (array := self._entries[index].array).format == "bare":
                check_bare_file(self.files[index], array, self._vocab_size)
            elif array.format == "empty":
                check_empty_file(self.files[index], token_suffixes)
            hashes = self._manifest.read_hashes(self._first_file_index + index)
            check_constant_runs(self.files[index], self._entries[index], hashes, context_length)
            if (
                array.token_count > context_length
                and self._entries[index].max_token <= 1 < max_token
            ):
                raise InputError(
                    f"{self.files[index].location} holds only 0 and 1, so it is a mask and not a "
                    f"token file; move it, or use patterns in {self._key} that omit it"
                )

        list(map_in_threads(check_file, range(len(self.files)), REQUEST_CONCURRENCY))
        self._masks.check_new_stream()
        # The scan cannot tell a short hole from padding, or any hole in a mask from a prompt.
        doubtful_files = [
            f for f, e in zip(self.files, self._entries, strict=True) if e.zero_run[0]
        ]
        masks = [f for _, f in self._masks.list_companions() if f.name.endswith(MASK_SUFFIX)]
        check_prepared_hashes(doubtful_files + masks)
        if self.is_packed and (packing := self._get_packing(context_length)).divided_count:
            logger.warning(
                "%s: %d of %d conversations exceed model.context_length = %d; each is divided, "
                "so its later answers are trained on without its start",
                *(self._key, packing.divided_count, packing.conversation_count),
                context_length,
            )

    def verify_file_ends(self, index: int) -> None:
        """Compare the first and the last block of file `index` with the manifest."""
        start, stop = self._starts[index : index + 2]
        for position in (start, stop - 1) if stop > start else ():
            self.read_tokens(position, 1, self.has_flags)

    def verify_files(self) -> None:
        """Compare every block of every file and mask with the manifest."""
        items = [*enumerate(self.files, self._first_file_index), *self._masks.list_companions()]
        entries = [self._manifest.entries[index] for index, _ in items]
        for segment in scan_files([file for _, file in items], entries, self._vocab_size):
            index, file = items[segment.file_index]
            self._manifest.check_hashes(index, file, segment.first_block, segment.hashes)

    def _list_separator_ids(self, run: RunConfig) -> list[int]:
        if run.data.separator_token_id is not None:
            return [run.data.separator_token_id] * len(self._entries)
        ids = [entry.separator_id for entry in self._entries if entry.separator_id is not None]
        if len(ids) < len(self._entries):
            raise InputError(
                f"data.document_masking: {self._manifest.path} was made without separators; "
                f"delete it to have it made again, or {SEPARATOR_ADVICE}"
            )
        return ids

    def _list_files(self) -> tuple[list[File], bool]:
        """Return the files, and whether the manifest is of the legacy listing of URLs."""
        patterns = self.split.patterns
        if not any(map(is_url, patterns)):
            return list_token_files(patterns), False
        if assumed_files := assume_files(patterns, self._entries):
            return assumed_files, False
        try:
            files = list_token_files(patterns)
        except NoMatchError:
            if legacy_files := self._list_legacy_files():
                return legacy_files, True
            raise
        names = [file.name for file in files]
        # Equal names in different directories do not show their order.
        is_current = names == [e.name for e in self._entries] and len(set(names)) == len(names)
        if is_current or not (legacy_files := self._list_legacy_files()):
            return files, False
        if len(files) == len(legacy_files):
            indices = [i for i, f in enumerate(files) if f.location != legacy_files[i].location]
            if all(self._matches_first_block(index, files[index]) for index in indices):
                return files, False
        elif omitted := {f.location for f in files} - {f.location for f in legacy_files}:
            logger.warning(
                "%s omits %d of the files that match %s, such as %s; they are not read",
                *(self._manifest.path, len(omitted), self._key, min(omitted)),
            )
        return legacy_files, True

    def _list_legacy_files(self) -> list[File]:
        """Return the legacy listing if it has the sizes that the manifest states, or else []."""
        try:
            files = list_token_files(self.split.patterns, is_legacy=True)
        except UnavailableError:
            raise
        except InputError:
            return []
        return files if [f.size for f in files] == [e.size for e in self._entries] else []

    def _matches_first_block(self, index: int, file: File) -> bool:
        if file.size != (entry := self._entries[index]).size:
            return False
        hashes = hash_blocks(read_blocks(file, entry.array, 0, BLOCK_TOKENS), entry.array)
        return self._manifest.contains_hashes(self._first_file_index + index, 0, hashes)

    def _read_flags(self, index: int, start: int, tokens: NDArray[np.int32]) -> NDArray[np.int32]:
        """Return the flag bits of `tokens`, which begin at token `start` of file `index`."""
        flags = np.zeros(len(tokens), np.int32)
        if (mask := self._masks.read_mask(index, start, start + len(tokens))) is not None:
            flags = (mask == 0) * NO_TARGET
        if self._separator_ids:
            flags[tokens == self._separator_ids[index]] |= DOCUMENT_END
        return flags

    def _read_verified(self, index: int, start: int, stop: int) -> NDArray[np.integer]:
        file_index = self._first_file_index + index
        return self._manifest.read_verified(file_index, self.files[index], start, stop)

    def _check_files(self, run: RunConfig) -> None:
        """Make the checks that need no file content."""
        if len(self.files) != len(self._entries):
            found = Counter(file.name for file in self.files)
            expected = Counter(entry.name for entry in self._entries)
            differences = [f"{name} is missing" for name in expected - found]
            differences += [f"{name} is not in the manifest" for name in found - expected]
            raise InputError(
                f"{self._key} match {len(self.files)} files, but {self._manifest.path} lists "
                f"{len(self._entries)}: {', '.join(differences[:5])}"
            )
        for file, entry in zip(self.files, self._entries, strict=True):
            if file.size != entry.size:
                difference = f"it has {file.size} bytes, but {entry.name} had {entry.size}"
                raise self._describe_mismatch(file, difference)
            dtype = np.dtype(entry.array.dtype)
            if entry.array.format == "bare" and run.data.dtype not in (None, dtype.name):
                difference = f"data.dtype is {run.data.dtype!r}, but was {dtype.name!r}"
                raise self._describe_mismatch(file, difference)
            check_token(file, entry, entry.max_token, run.model.vocab_size)

    def _describe_mismatch(self, file: File, difference: str) -> InputError:
        return InputError(f"{file.location} does not match {self._manifest.path}: {difference}")
