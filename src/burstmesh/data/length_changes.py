"""The order of a source's tokens after an amendment of `model.context_length`.

The source first finishes its epoch. It supplies each sequence of the new length that has no used
token, in a new order. Then it joins the unused pieces of the other sequences, in that order too.
Ranges count input tokens: the targets of a range are one token later.
"""

import threading
from array import array
from bisect import bisect_right
from collections.abc import Callable, Iterator
from functools import lru_cache
from typing import NamedTuple

from burstmesh.data.sampler import derive_seed, get_sequence_index, get_sequence_rank

_FindUsed = Callable[[range], Iterator[range]]
"""Yields the used parts of a range, in any order. They may overlap."""


class LengthPhase(NamedTuple):
    """Consecutive draws from one source with the same context length."""

    context_length: int
    draw_count: int


class SequenceOrder:
    """One source's sequences of one length. Threads may share it."""

    def __init__(
        self, seed: int, token_count: int, length: int, epoch: int, find_used: _FindUsed | None
    ) -> None:
        """`find_used` gives what earlier phases have used of `epoch`, if anything."""
        self._seed, self._token_count, self._length = seed, token_count, length
        self._sequence_count = (token_count - 1) // length
        self._epoch, self._find_used = epoch, find_used
        self._unused_ranks = array("q")
        """The ranks in `epoch` of the sequences without a used token, as far as scanned."""
        self._piece_offsets = array("q", [0])
        """For each scanned rank, the unused tokens of the partly used sequences before it."""
        self._lock = threading.Lock()

    def locate_draw(self, position: int) -> tuple[range, ...]:
        """Return the pieces of the sequence at `position`, counted from the phase's start."""
        if (plain_position := self._get_plain_position(position)) is not None:
            return (self._get_sequence(*divmod(plain_position, self._sequence_count)),)
        if position < len(self._unused_ranks):
            return (self._get_sequence(self._epoch, self._unused_ranks[position]),)
        offset = (position - len(self._unused_ranks)) * self._length
        stop, pieces = offset + self._length, []
        while offset < stop:
            rank = bisect_right(self._piece_offsets, offset) - 1
            piece_offset = self._piece_offsets[rank]
            for piece in self._list_unused(self._get_sequence(self._epoch, rank)):
                pieces.append(piece[max(0, offset - piece_offset) : max(0, stop - piece_offset)])
                piece_offset += len(piece)
            offset = piece_offset
        return tuple(filter(None, pieces))

    def create_successor(self, draw_count: int, length: int) -> "SequenceOrder":
        """Return the order of the phase that follows `draw_count` draws, which is positive."""
        epoch, last_position = self._epoch, self._get_plain_position(draw_count - 1)
        if last_position is not None:
            epoch = last_position // self._sequence_count
        find_earlier = self._find_used if last_position is None else None
        has_joined = draw_count > len(self._unused_ranks)
        last_stop = self.locate_draw(draw_count - 1)[-1].stop
        last_rank = self._get_rank(epoch, (last_stop - 1) // self._length)

        @lru_cache(maxsize=4096)  # Otherwise each further phase multiplies the calls.
        def get_drawn_part(index: int) -> range:
            sequence = range(index * self._length, (index + 1) * self._length)
            if (rank := self._get_rank(epoch, index)) == last_rank:
                return range(sequence.start, last_stop)
            is_drawn = rank < last_rank
            if find_earlier:
                was_unused = not any(find_earlier(sequence))
                is_drawn = is_drawn or was_unused if has_joined else is_drawn and was_unused
            return sequence if is_drawn else range(0)

        def find_used(tokens: range) -> Iterator[range]:
            if find_earlier:
                yield from find_earlier(tokens)
            stop_index = min(self._sequence_count, (tokens.stop - 1) // self._length + 1)
            for drawn in map(get_drawn_part, range(tokens.start // self._length, stop_index)):
                if part := range(max(drawn.start, tokens.start), min(drawn.stop, tokens.stop)):
                    yield part

        seed = derive_seed(self._seed, str(length))
        return SequenceOrder(seed, self._token_count, length, epoch, find_used)

    def _get_plain_position(self, position: int) -> int | None:
        """Return the position in the order of whole epochs, or None within the unfinished one."""
        if not self._find_used:
            return self._epoch * self._sequence_count + position
        offsets = self._piece_offsets
        with self._lock:
            while len(self._unused_ranks) <= position and len(offsets) <= self._sequence_count:
                rank = len(offsets) - 1
                size = sum(map(len, self._list_unused(self._get_sequence(self._epoch, rank))))
                if size == self._length:
                    self._unused_ranks.append(rank)
                offsets.append(offsets[-1] + size % self._length)
        position -= len(self._unused_ranks) + offsets[-1] // self._length
        return None if position < 0 else (self._epoch + 1) * self._sequence_count + position

    def _list_unused(self, tokens: range) -> list[range]:
        assert self._find_used
        start, pieces = tokens.start, []
        for used in sorted(self._find_used(tokens), key=lambda part: part.start):
            pieces.append(range(start, used.start))
            start = max(start, used.stop)
        return list(filter(None, [*pieces, range(start, tokens.stop)]))

    def _get_sequence(self, epoch: int, rank: int) -> range:
        count = self._sequence_count
        index = get_sequence_index(self._seed, epoch * count + rank, count)
        return range(index * self._length, (index + 1) * self._length)

    def _get_rank(self, epoch: int, index: int) -> int:
        return get_sequence_rank(self._seed, epoch, index, self._sequence_count)


@lru_cache(maxsize=4096)
def get_sequence_order(
    seed: int, token_count: int, earlier_phases: tuple[LengthPhase, ...], length: int
) -> SequenceOrder:
    if not earlier_phases:
        return SequenceOrder(seed, token_count, length, 0, None)
    last = earlier_phases[-1]
    previous = get_sequence_order(seed, token_count, earlier_phases[:-1], last.context_length)
    return previous.create_successor(last.draw_count, length)
