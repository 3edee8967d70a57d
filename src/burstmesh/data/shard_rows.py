"""A shard's row: the int32 array that carries its tokens and masks from the corpus to an engine.

A plain row has context_length + 1 token ids. In a masked row each id may also have flag bits, and
one more word follows: the float32 loss weight.
"""

from collections.abc import Sequence
from functools import cached_property
from itertools import pairwise
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

Tokens: TypeAlias = NDArray[np.int32]

NO_TARGET = np.int32(1 << 30)
"""The token is context only: predicting it adds nothing to the loss."""

DOCUMENT_END = np.int32(1 << 29)
"""Attention and positions restart after this token."""

_ID_BITS = DOCUMENT_END - 1


class ShardRow:
    """A decoded row. `ids`, `loss_mask` and `document_ids` have context_length + 1 entries."""

    def __init__(self, words: NDArray[np.int32], loss_weight: float = 1.0) -> None:
        self._words = words
        self.loss_weight = loss_weight
        """The positions of the step, or of the held-out source, divided by its targets."""

    @cached_property
    def ids(self) -> NDArray[np.int32]:
        return self._words & _ID_BITS

    @cached_property
    def loss_mask(self) -> NDArray[np.bool_]:
        """True at each target. The first token of the row or of a document is none."""
        mask = np.zeros(self._words.size, bool)
        mask[1:] = (self._words[1:] & NO_TARGET | self._words[:-1] & DOCUMENT_END) == 0
        return mask

    @property
    def target_count(self) -> int:
        return int(np.count_nonzero(self.loss_mask))

    @cached_property
    def targets(self) -> NDArray[np.int32]:
        """For each input, the id to predict, or -1."""
        return np.where(self.loss_mask[1:], self.ids[1:], np.int32(-1))

    @property
    def document_ids(self) -> NDArray[np.int32]:
        is_end = self._words & DOCUMENT_END != 0
        return np.asarray(np.cumsum(is_end) - is_end, np.int32)

    @cached_property
    def documents(self) -> list[slice]:
        """The inputs of each document."""
        starts = np.flatnonzero(self._words[:-2] & DOCUMENT_END) + 1
        return [slice(*pair) for pair in pairwise([0, *starts.tolist(), self._words.size - 1])]

    @property
    def positions(self) -> NDArray[np.int32]:
        """For each input, its index in its document."""
        return np.concatenate([np.arange(d.stop - d.start, dtype=np.int32) for d in self.documents])


def decode_row(row: NDArray[np.int32], context_length: int) -> ShardRow:
    if row.size == context_length + 1:
        return ShardRow(row)
    return ShardRow(row[:-1], float(row[-1].view(np.float32)))


def has_targets(rows: NDArray[np.int32], context_length: int) -> bool:
    is_masked = rows.shape[1] > context_length + 1
    return not is_masked or any(decode_row(row, context_length).target_count for row in rows)


def encode_masked_row(words: NDArray[np.int32], loss_weight: float) -> NDArray[np.int32]:
    return np.append(words, np.float32(loss_weight).view(np.int32))


def stack_rows(rows: Sequence[Tokens]) -> Tokens:
    """Return one array. Beside a masked row, a plain one gets the loss weight 1."""
    size = max(row.size for row in rows)
    return np.array([r if r.size == size else encode_masked_row(r, 1.0) for r in rows], np.int32)
