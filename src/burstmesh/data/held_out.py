"""The division of a part's tokens into training and held-out ones.

A passage's hash decides its split, so equal passages never occur in both, whichever input, job or
command they are in. A small corpus would then get a random share, or none. So the first batches
hold out their tails, and the corpus records the passages for which that contradicts the hash.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from burstmesh.data.chat_files import find_conversation_ends
from burstmesh.data.prepare_batches import (
    KEY_LIMIT,
    Batch,
    EncodedText,
    Tokens,
    compute_batch_keys,
)

TAIL_BATCH_COUNT = 16
_TAIL_MARGIN = 4
"""A tail's share of its batch's bytes, relative to the held-out fraction, is taken to be less."""


class HeldOutSplit:
    def __init__(self, fraction: float, separator_id: int | None) -> None:
        """Chats have no separator, and are never divided."""
        self._fraction, self._separator_id = fraction, separator_id
        self.conflicting_keys = set[int]()
        """Of earlier releases' passages, which may be in another split than their hash selects."""

    def record_conflicts(self, batches: Iterable[Batch]) -> Iterator[Batch]:
        """Pass on `batches`, whose tails an earlier release has held out."""
        for batch in batches:
            keys = compute_batch_keys(batch)
            stops = np.cumsum([len(passage.text.encode()) for passage in batch])
            is_near_end = stops > stops[-1] * (1 - _TAIL_MARGIN * self._fraction)
            is_selected = self._select_by_hash(keys) > 0
            self.conflicting_keys.update(keys[is_near_end | is_selected].tolist())
            yield batch

    def find_tail(self, tokens: Tokens) -> int:
        """Return the index at which the held-out tail of `tokens` starts.

        That is a document's start if one is near, and always the start of a conversation.
        """
        held_out_count = round(len(tokens) * self._fraction)
        target = len(tokens) - held_out_count
        if self._separator_id is None:
            distances = find_conversation_ends(tokens) - target
        else:
            distances = np.flatnonzero(tokens == self._separator_id) + 1 - target
            distances = distances[np.abs(distances) <= held_out_count // 2]
        return target + int(min(distances, key=abs, default=0))

    def compute_overrides(self, batches: Sequence[EncodedText]) -> dict[int, float]:
        """Return `Part.held_out_overrides`, for the batches of a corpus's first part."""
        overrides: dict[int, float] = {}
        batch_keys = [batch.compute_keys() for batch in batches[:TAIL_BATCH_COUNT]]
        is_first = np.zeros(sum(map(len, batch_keys)), bool)
        is_first[np.unique(np.concatenate(batch_keys), return_index=True)[1]] = True
        for batch, keys in zip(batches, batch_keys, strict=False):
            is_new, is_first = np.split(is_first, [len(keys)])
            counts = batch.passages["token_count"].astype(np.int64)
            tail_start = self.find_tail(batch.tokens[np.repeat(is_new, counts)])
            keys, counts = keys[is_new], counts[is_new]
            shares = np.clip((np.cumsum(counts) - tail_start) / np.maximum(counts, 1), 0, 1)
            differs = shares != self._select_by_hash(keys)
            overrides.update(zip(keys[differs].tolist(), shares[differs].tolist(), strict=True))
        return overrides

    def list_pieces(
        self, batch: EncodedText, overrides: Mapping[int, float]
    ) -> list[tuple[Tokens, Tokens]]:
        """Return the tokens of `batch` as pairs of a training piece and a held-out one."""
        keys, counts = batch.compute_keys(), batch.passages["token_count"].astype(np.int64)
        items = zip(keys.tolist(), self._select_by_hash(keys).tolist(), strict=True)
        tail_counts = np.rint(counts * [overrides.get(*item) for item in items]).astype(np.int64)
        stops = np.cumsum(counts)[tail_counts > 0]
        starts = stops - tail_counts[tail_counts > 0]
        bounds = np.setxor1d(starts, stops, assume_unique=True)  # Adjacent tails form one piece.
        pieces = np.split(batch.tokens, [*bounds, len(batch.tokens)])
        return list(zip(pieces[::2], pieces[1::2], strict=True))

    def add_separators(
        self, pieces: Iterable[tuple[Tokens, Tokens]], has_open_document: bool
    ) -> list[tuple[Tokens, Tokens]]:
        """End the pieces of a divided document, where another one may follow them in their file.

        `has_open_document` is whether the earlier training tokens end within a document.
        """
        separator, ended_pieces = self._separator_id, []
        for head, tail in pieces:
            has_open_document = head[-1] != separator if len(head) else has_open_document
            if has_open_document and separator in tail:
                head, has_open_document = np.append(head, np.array(separator, head.dtype)), False
            if len(tail) and tail[-1] != separator:
                tail = np.append(tail, np.array(separator, tail.dtype))
            ended_pieces.append((head, tail))
        return ended_pieces

    def _select_by_hash(self, keys: NDArray[np.int64]) -> NDArray[np.float64]:
        return (keys < self._fraction * KEY_LIMIT).astype(float)
