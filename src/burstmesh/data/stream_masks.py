"""The loss masks and conversation indices of a stream's files, verified against the manifest."""

import logging
import os
from collections.abc import Sequence
from contextlib import suppress

import numpy as np
from numpy.typing import NDArray

from burstmesh.data.assumed_files import has_sampled_sizes
from burstmesh.data.files import REQUEST_CONCURRENCY, File
from burstmesh.data.formats import CHAT_FORMAT, INDEX_SUFFIX, MASK_SUFFIX, find_companion
from burstmesh.data.manifest import Manifest
from burstmesh.data.parallel import map_in_threads
from burstmesh.data.remote import is_access_denied
from burstmesh.errors import InputError

_PIECE_BYTES = 2**22

logger = logging.getLogger(__name__)


class StreamMasks:
    def __init__(self, manifest: Manifest, files: Sequence[File], first_file_index: int) -> None:
        """`files` are those of the manifest's entries from `first_file_index` on."""
        self._manifest, self._files = manifest, files
        self._arrays = [e.array for e in manifest.entries[first_file_index:][: len(files)]]
        entry_indices = {
            (entry.owner_index - first_file_index, entry.array.format): index
            for index, entry in enumerate(manifest.entries)
            if entry.owner_index is not None
            and 0 <= entry.owner_index - first_file_index < len(files)
        }

        def open_companion(key: tuple[int, str]) -> tuple[int, File]:
            file, size = files[key[0]], manifest.entries[entry_indices[key]].size
            if not (companion := find_companion(file, key[1])) or companion.size != size:
                raise InputError(
                    f"{file.location}{key[1]} {'has another size' if companion else 'is missing'}, "
                    f"but {manifest.path} lists it with {size} bytes, for the loss mask"
                )
            return entry_indices[key], companion

        companions = [
            (i, File(files[k].location + suffix, manifest.entries[i].size, files[k].filesystem))
            for (k, suffix), i in entry_indices.items()
        ]
        remote_files = [file for _, file in companions if file.filesystem]
        if len(remote_files) < len(companions) or not has_sampled_sizes(remote_files):
            companions = list(map_in_threads(open_companion, entry_indices, REQUEST_CONCURRENCY))
        self._companions = dict(zip(entry_indices, companions, strict=True))
        self.has_masks = bool(self._companions)
        is_chat = [array.format == CHAT_FORMAT for array in self._arrays]
        self.has_conversations = any(is_chat)
        if self.has_conversations and not all(is_chat):
            raise InputError(
                f"{files[is_chat.index(True)].location} holds chats, but "
                f"{files[is_chat.index(False)].location} does not; put them in separate sources"
            )
        with suppress(InputError):
            if files and (mask := self._find_unlisted_mask(0)):
                logger.warning(
                    "%s is not in %s, so it is not applied", mask.location, manifest.path
                )

    def read_mask(self, index: int, start: int, stop: int) -> NDArray[np.integer] | None:
        """Return 1 for each target among those tokens of file `index`, or None without a mask."""
        companion = self._companions.get((index, MASK_SUFFIX))
        return self._manifest.read_verified(*companion, start, stop) if companion else None

    def read_conversation_ends(self) -> NDArray[np.int64]:
        """Return the index in the stream that follows each conversation."""
        offsets = np.cumsum([0, *(array.token_count for array in self._arrays)])

        def read_ends(index: int) -> NDArray[np.int64]:
            return np.add(self._read_file_ends(index), int(offsets[index]))

        indices = range(len(self._files))
        return np.concatenate(list(map_in_threads(read_ends, indices, REQUEST_CONCURRENCY)))

    def list_companions(self) -> list[tuple[int, File]]:
        """Return each mask and index, after the index of its entry in the manifest."""
        return list(self._companions.values())

    def check_new_stream(self) -> None:
        """Refuse a mask that the manifest lacks, and masks that omit a conversation or all."""
        list(
            map_in_threads(self._check_unlisted_mask, range(len(self._files)), REQUEST_CONCURRENCY)
        )
        masks = [value for key, value in self._companions.items() if key[1] == MASK_SUFFIX]
        self._check_forbidden_masks({os.path.dirname(mask.location) for _, mask in masks})
        has_targets = any(self._manifest.entries[index].max_token for index, _ in masks)
        if len(masks) == len(self._files) and not has_targets:
            raise InputError(f"the loss mask {masks[0][1].location} excludes every token")
        if self.has_conversations:
            indices = range(len(self._files))
            list(map_in_threads(self._check_conversation_targets, indices, REQUEST_CONCURRENCY))

    def _check_forbidden_masks(self, mask_directories: set[str]) -> None:
        """Beside readable masks, a forbidden one does not count as absent."""
        files = {
            os.path.dirname(file.location): file
            for index, file in enumerate(self._files)
            if file.filesystem
            and file.size
            and file.name.endswith(".ds")
            and (index, MASK_SUFFIX) not in self._companions
        }
        for directory in sorted(mask_directories & files.keys()):
            file = files[directory]
            if is_access_denied(file.filesystem, url := file.location + MASK_SUFFIX):
                raise InputError(
                    f"the server denies access to {url}, but has masks of other files in that "
                    "directory; make it readable and delete the manifest, or list the files that "
                    "have no mask in a separate source"
                )

    def _read_file_ends(self, index: int) -> NDArray[np.int64]:
        entry_index, file = self._companions[index, INDEX_SUFFIX]
        count = self._manifest.entries[entry_index].array.token_count
        ends = self._manifest.read_verified(entry_index, file, 0, count).astype(np.int64)
        if ends[-1] != self._arrays[index].token_count or np.diff(ends, prepend=0).min() < 1:
            raise InputError(f"{file.location} is truncated, or belongs to another token file")
        return ends

    def _check_conversation_targets(self, index: int) -> None:
        """An unwritten part of a mask reads as zeros."""
        entry_index, file = self._companions[index, MASK_SUFFIX]
        ends = self._read_file_ends(index)
        has_target = np.zeros(len(ends), np.bool_)
        for start in range(0, file.size, _PIECE_BYTES):
            stop = min(start + _PIECE_BYTES, file.size)
            mask = self._manifest.read_verified(entry_index, file, start, stop) != 0
            first, last = np.searchsorted(ends, [start, stop - 1], side="right")
            offsets = np.concatenate(([0], ends[first:last] - start))
            has_target[first : last + 1] |= np.logical_or.reduceat(mask, offsets)
        if not has_target.all():
            raise InputError(
                f"the loss mask {file.location} has no target in conversation "
                f"{has_target.argmin() + 1} of {len(ends)}, so a part of it is unwritten; "
                "copy it again, or run prepare again"
            )

    def _find_unlisted_mask(self, index: int) -> File | None:
        if (index, MASK_SUFFIX) in self._companions or not self._files[index].name.endswith(".ds"):
            return None
        return find_companion(self._files[index], MASK_SUFFIX)

    def _check_unlisted_mask(self, index: int) -> None:
        if not (mask := self._find_unlisted_mask(index)):
            return
        offsets = range(0, mask.size, _PIECE_BYTES)
        pieces = (mask.read_range(o, min(_PIECE_BYTES, mask.size - o)) for o in offsets)
        if mask.size != self._arrays[index].token_count or any(0 in piece for piece in pieces):
            raise InputError(
                f"the loss mask {mask.location} would be ignored: that needs a run with "
                "numerics_version 5 or later, and a data.manifest that was made with the mask"
            )
