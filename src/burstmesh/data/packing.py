"""The assignment of whole conversations to sequences. It is part of a run's numerics."""

from bisect import bisect_left, insort

import numpy as np
from numpy.typing import NDArray

# Neighbors are packed together, so that one read gives a sequence: journal/chat-corpora.md.
_WINDOW_SEQUENCES = 64


class Packing:
    """Best-fit decreasing, within windows of the token stream.

    A conversation of over `context_length + 1` tokens is divided into pieces that overlap by one
    token, so each of its targets still occurs once.
    """

    def __init__(self, ends: NDArray[np.int64], context_length: int) -> None:
        """`ends` has the token index that follows each conversation."""
        capacity, lengths = context_length + 1, np.diff(ends, prepend=0)
        piece_counts = np.maximum(-(-(lengths - 1) // context_length), 1)
        self.conversation_count = len(ends)
        self.divided_count = int(np.count_nonzero(piece_counts > 1))
        first_pieces = np.repeat(np.cumsum(piece_counts) - piece_counts, piece_counts)
        starts = np.repeat(ends - lengths, piece_counts)
        starts += (np.arange(len(starts)) - first_pieces) * context_length
        lengths = np.minimum(np.repeat(ends, piece_counts) - starts, capacity)

        windows = starts // (_WINDOW_SEQUENCES * capacity)
        order = np.lexsort((-lengths, windows))
        sequence_indices = np.empty(len(order), np.int64)
        self.sequence_count = 0
        for pieces in np.split(order, np.flatnonzero(np.diff(windows)) + 1):
            bin_indices = _assign_bins(lengths[pieces].tolist(), capacity)
            sequence_indices[pieces] = np.add(bin_indices, self.sequence_count)
            self.sequence_count += max(bin_indices) + 1
        order = np.argsort(sequence_indices, kind="stable")
        self._pieces = np.stack([starts, starts + lengths], axis=1)[order]
        self._first_pieces = np.insert(np.cumsum(np.bincount(sequence_indices)), 0, 0)

    def get_pieces(self, index: int) -> NDArray[np.int64]:
        """Return the start and the stop of each piece of sequence `index`, in increasing order."""
        return self._pieces[self._first_pieces[index] : self._first_pieces[index + 1]]


def _assign_bins(lengths: list[int], capacity: int) -> list[int]:
    """Put each item into the fullest bin that has room for it, and return the bins' indices."""
    bins: list[tuple[int, int]] = []
    bin_indices = []
    for length in lengths:
        position = bisect_left(bins, (length, 0))
        free_count, index = bins.pop(position) if position < len(bins) else (capacity, len(bins))
        insort(bins, (free_count - length, index))
        bin_indices.append(index)
    return bin_indices
