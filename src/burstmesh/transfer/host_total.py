"""A host's running totals, in a segment that outlives every process that adds to them.

The segment has one table for each total, with a 64-bit entry for each gradient chunk. An entry
names the extent that holds the chunk's sum, shards and terms. A writer merges that with its own
sum, writes the result to a free extent, and replaces the entry with one compare-and-swap. So a kill
leaves the old sum or the new one, and no process ever waits for a paused one.

An extent is free if no entry names it and no process has locked it. A writer keeps its lock until
its entries are published, and the kernel releases it at its death. An extent is reused as soon as
its entry changes, so a reader checks the entry again after its copy. Each compare-and-swap is a
full memory barrier, and orders the copies on any architecture.

A table belongs to the greatest claim number that any process has brought to it. Each change of the
claim increments the table's tag, and an entry with another tag counts as empty. Each aggregator
process increments the segment's epoch, with which its peer's claim numbers begin. So nothing that
a worker of an earlier session writes is read by a later one.

Sums are copied with system calls, and only the tables are mapped. The aggregator has allocated all
pages, so they count against its memory cap and no worker's.
"""

import struct
import zlib
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from burstmesh.errors import InputError
from burstmesh.model.layout import GradientChunk
from burstmesh.runtime import Buffer
from burstmesh.training.partial import Partial, StepId
from burstmesh.training.shards import ShardSet, iterate_bits
from burstmesh.transfer.budget import TOTAL_TABLE_COUNT
from burstmesh.transfer.messages import TotalSegmentSpec, TotalSpec
from burstmesh.transfer.shared_memory import SharedFile
from burstmesh.transfer.sums import SummarizedPartial, merge_unchecked

EPOCH_SHIFT = 36
"""A claim number is an epoch, followed by this many bits of the total's id."""
_MAX_EPOCH = (1 << 20) - 1
_EPOCH_WORD, _FIRST_CLAIM_WORD = 0, 1
_FIRST_ENTRY_WORD = _FIRST_CLAIM_WORD + TOTAL_TABLE_COUNT
_TAG_BITS, _LENGTH_SHIFT, _START_SHIFT = 8, 24, 44
"""From its lowest bit on, an entry has the tag, a version, and its extent's length and start."""
_TAG_MASK, _MAX_VERSION, _MAX_UNITS = (1 << _TAG_BITS) - 1, (1 << 16) - 1, (1 << 19) - 1
_HEADER = struct.Struct("<IQIIII?")
"""The CRC of the other fields and of the shards and terms that follow; the claim number; the
gradient index; the sizes of the shards, the terms and the values; `is_unverified`."""
_ALIGNMENT = 8
_FIRST_HEADER_BYTES, _TYPICAL_HEADER_BYTES, _MAX_HEADER_BYTES = 128, 768, 16 << 10
"""With 1 term, with 20, and with 500. `TotalSegmentSpec` omits the headers and the tables."""
_RUN_SUMS = 16
"""A writer locks room for this many sums at once, since a search costs a third of an addition."""
FIRST_SUM_SHARE = 0.8
"""The first sums of chunks may fill this part of the segment. The rest lets the others grow."""


class CorruptTotalError(Exception):
    """A sum in the segment, or one that was to be added, contradicts its checksum."""


class LostClaimError(Exception):
    """Another total has taken the table, or has published a sum in it."""


class _Geometry(NamedTuple):
    """Extents are counted in units from `data_offset` on. The reserves follow `shared_units`."""

    word_count: int
    unit_bytes: int
    first_sum_units: int
    shared_units: int
    slot_units: int

    @property
    def data_offset(self) -> int:
        return 8 * self.word_count

    @property
    def byte_count(self) -> int:
        unit_count = self.shared_units + 2 * TOTAL_TABLE_COUNT * self.slot_units
        return self.data_offset + unit_count * self.unit_bytes


def _get_geometry(segment: TotalSegmentSpec, chunk_count: int) -> _Geometry:
    shared_bytes = segment.shared_bytes + chunk_count * _TYPICAL_HEADER_BYTES
    slot_bytes = segment.slot_bytes + _MAX_HEADER_BYTES
    data_bytes = shared_bytes + 2 * TOTAL_TABLE_COUNT * slot_bytes
    unit_bytes = _ALIGNMENT * (1 + data_bytes // _MAX_UNITS // _ALIGNMENT)
    word_count = _FIRST_ENTRY_WORD + TOTAL_TABLE_COUNT * chunk_count
    first_bytes = int(FIRST_SUM_SHARE * segment.shared_bytes) + chunk_count * _FIRST_HEADER_BYTES
    sizes = (first_bytes, shared_bytes, slot_bytes)
    return _Geometry(word_count, unit_bytes, *(size // unit_bytes for size in sizes))


def allocate_segment(file: SharedFile, segment: TotalSegmentSpec, chunk_count: int) -> int:
    """Allocate what this aggregator's predecessors have not, and return a new epoch, or else 0.

    Raise InputError if they had another plan. The pilot then creates another segment.
    """
    geometry = _get_geometry(segment, chunk_count)
    if file.get_size() not in (0, geometry.byte_count):
        raise InputError(
            f"the host's segment of totals has {file.get_size()} bytes, "
            f"but the present memory plan needs {geometry.byte_count}"
        )
    if not file.allocate_pages(geometry.byte_count):
        return 0
    file.map_words(geometry.word_count)
    epoch = 0
    while (found := file.compare_exchange(_EPOCH_WORD, epoch, epoch + 1)) != epoch:
        epoch = found
    if epoch >= _MAX_EPOCH:
        raise InputError(f"the host's segment of totals has had {epoch} aggregators")
    return epoch + 1


class HostTotal:
    """One process's access to one total. Any method may raise the two errors of this module.

    Only one thread of a process may call `add_sums`, since locks don't exclude other threads.
    """

    def __init__(
        self, file: SharedFile, spec: TotalSpec, step_id: StepId, chunks: Sequence[GradientChunk]
    ) -> None:
        self._file, self._step_id, self._chunks = file, step_id, chunks
        self._geometry = _get_geometry(spec.segment, len(chunks))
        file.map_words(self._geometry.word_count)
        self._table_index = spec.table_index
        self._claim_number = spec.claim_numbers[spec.table_index]
        self._first_index = spec.table_index * len(chunks)
        self._locked = self._unused = range(0)
        """The units that `add_sums` has locked, and those that it has not published."""
        self.claim_tables(spec.claim_numbers)
        self._claim_word = self._load_word(_FIRST_CLAIM_WORD + spec.table_index)

    def claim_tables(self, claim_numbers: Sequence[int]) -> None:
        """Raise each table's claim number to the given one, and free its earlier entries."""
        for table_index, claim_number in enumerate(claim_numbers):
            word_index = _FIRST_CLAIM_WORD + table_index
            while (word := self._load_word(word_index)) >> _TAG_BITS < claim_number:
                claimed = claim_number << _TAG_BITS | (word + 1) & _TAG_MASK
                self._file.compare_exchange(word_index, word, claimed)
            start = table_index * len(self._chunks)
            entries = self._copy_entries()[start : start + len(self._chunks)].tolist()
            # The tag is read last, so an entry with another one is of an earlier claim.
            if self._file.compare_exchange(word_index, word, word) == word:
                for index, entry in enumerate(entries, _FIRST_ENTRY_WORD + start):
                    if entry and (entry ^ word) & _TAG_MASK:
                        self._file.compare_exchange(index, entry, 0)

    def has_other_total(self) -> bool:
        """Return whether another table holds any sum."""
        starts, stops = _split_entries(self._copy_entries())
        is_held = (stops > starts).reshape(TOTAL_TABLE_COUNT, -1).any(axis=1)
        return bool(np.delete(is_held, self._table_index).any())

    def add_sums(self, addends: Sequence[SummarizedPartial]) -> int:
        """Add each unless the total has one of its shards. Return how many fit in the segment.

        The checksum is linear, so `read_sum` checks all additions at once.
        """
        try:
            for count, addend in enumerate(addends):
                if not self._add_sum(addend, min(_RUN_SUMS, len(addends) - count)):
                    return count
            return len(addends)
        finally:
            self._unlock_units()

    def read_shards(self, gradient_index: int) -> ShardSet:
        _, held = self._read_chunk(gradient_index, has_values=False)
        return held.partial.shards if held else ShardSet()

    def get_stored_size(self, gradient_index: int) -> int:
        """Return the size of the copy that `read_sum` would make now."""
        return _get_length(self._load_entry(gradient_index)) * self._geometry.unit_bytes

    def read_sum(self, gradient_index: int) -> SummarizedPartial | None:
        """Return a copy that has its checksum, or None if the chunk has been released."""
        _, held = self._read_chunk(gradient_index, has_values=True)
        if held and not held.is_intact(self._chunks[gradient_index].size):
            raise CorruptTotalError(gradient_index)
        return held

    def release_chunks(self, mask: int) -> None:
        """Free the chunks in `mask` for good. Later additions to them have no effect."""
        for gradient_index in iterate_bits(mask):
            while not self._is_released(entry := self._load_entry(gradient_index)):
                self._replace_entry(gradient_index, entry, 0, 0)

    def _copy_entries(self) -> NDArray[np.int64]:
        return np.frombuffer(self._file.copy_words(), np.int64, offset=8 * _FIRST_ENTRY_WORD)

    def _load_word(self, word_index: int) -> int:
        return self._file.compare_exchange(word_index, 0, 0)

    def _load_entry(self, gradient_index: int) -> int:
        """The claim is read last, so the entry is never one of a later total."""
        entry = self._load_word(_FIRST_ENTRY_WORD + self._first_index + gradient_index)
        claim_word = self._load_word(_FIRST_CLAIM_WORD + self._table_index)
        if claim_word >> _TAG_BITS != self._claim_number:
            raise LostClaimError
        return entry

    def _is_own(self, entry: int) -> bool:
        return bool(entry) and not (entry ^ self._claim_word) & _TAG_MASK

    def _is_released(self, entry: int) -> bool:
        return self._is_own(entry) and not _get_length(entry)

    def _replace_entry(self, gradient_index: int, entry: int, start: int, length: int) -> bool:
        version = (entry >> _TAG_BITS & _MAX_VERSION) % _MAX_VERSION + 1
        fields = start << _START_SHIFT | length << _LENGTH_SHIFT | version << _TAG_BITS
        word_index = _FIRST_ENTRY_WORD + self._first_index + gradient_index
        replacement = fields | self._claim_word & _TAG_MASK
        return self._file.compare_exchange(word_index, entry, replacement) == entry

    def _read_chunk(
        self, gradient_index: int, has_values: bool
    ) -> tuple[int, SummarizedPartial | None]:
        word_index = _FIRST_ENTRY_WORD + self._first_index + gradient_index
        while self._is_own(entry := self._load_entry(gradient_index)) and _get_length(entry):
            offset = self._get_offset(entry >> _START_SHIFT)
            byte_count = _get_length(entry) * self._geometry.unit_bytes
            if not has_values:
                prefix = self._file.read_bytes(offset, _HEADER.size)
                byte_count = min(byte_count, _count_header_bytes(prefix))
            data = self._file.read_bytes(offset, byte_count)
            if self._file.compare_exchange(word_index, entry, entry) == entry:
                return entry, self._decode_sum(gradient_index, memoryview(data))
        return entry, None

    def _decode_sum(self, gradient_index: int, data: memoryview) -> SummarizedPartial:
        header_bytes = _count_header_bytes(data)
        crc, claim_number, index, shard_bytes, term_bytes, value_bytes, is_unverified = (
            _HEADER.unpack_from(data) if header_bytes <= len(data) else (0,) * 7
        )
        if (crc, index) != (zlib.crc32(data[4:header_bytes]), gradient_index):
            raise CorruptTotalError(gradient_index)
        if claim_number != self._claim_number:  # Its writer was paused until the tag repeated.
            raise LostClaimError
        shards = ShardSet.from_bytes(bytes(data[_HEADER.size :][:shard_bytes]))
        terms = bytes(data[_HEADER.size + shard_bytes :][:term_bytes])
        partial = Partial(self._step_id, gradient_index, shards, data[header_bytes:][:value_bytes])
        return SummarizedPartial(partial, terms, bool(is_unverified))

    def _encode_header(self, total: SummarizedPartial) -> bytes:
        partial, shards = total.partial, total.partial.shards.to_bytes()
        sizes = (len(shards), len(total.terms), len(partial.packed))
        fields = (self._claim_number, partial.gradient_index, *sizes, total.is_unverified)
        header = _HEADER.pack(0, *fields) + shards + total.terms
        body = header[4:] + bytes(-len(header) % _ALIGNMENT)
        return zlib.crc32(body).to_bytes(4, "little") + body

    def _add_sum(self, addend: SummarizedPartial, sum_count: int) -> bool:
        gradient_index, unit_bytes = addend.partial.gradient_index, self._geometry.unit_bytes
        while True:
            entry, held = self._read_chunk(gradient_index, has_values=True)
            if self._is_released(entry) or (held and held.partial.shards & addend.partial.shards):
                return True
            size = self._chunks[gradient_index].size
            if not (total := merge_unchecked([held, addend], size) if held else addend):
                raise CorruptTotalError(gradient_index)
            parts: list[Buffer] = [self._encode_header(total), total.partial.packed]
            length = -(-sum(map(len, parts)) // unit_bytes)
            if len(self._unused) < length:
                self._unlock_units()
                candidates = self._iterate_free_units(gradient_index, length, sum_count, not held)
                if not any(map(self._try_lock_units, candidates)):
                    return False
            self._file.write_parts(self._get_offset(self._unused.start), parts)
            if self._replace_entry(gradient_index, entry, self._unused.start, length):
                self._unused = self._unused[length:]
                return True

    def _try_lock_units(self, units: range) -> bool:
        byte_count = len(units) * self._geometry.unit_bytes
        if self._file.try_lock_range(self._get_offset(units.start), byte_count):
            self._locked = self._unused = units
            # Another writer may have published some of them before they were locked.
            starts, stops = _split_entries(self._copy_entries())
            if ((starts < units.stop) & (stops > units.start)).any():
                self._unlock_units()
        return bool(self._locked)

    def _unlock_units(self) -> None:
        units, self._locked, self._unused = self._locked, range(0), range(0)
        if units:
            byte_count = len(units) * self._geometry.unit_bytes
            self._file.unlock_range(self._get_offset(units.start), byte_count)

    def _iterate_free_units(
        self, gradient_index: int, length: int, sum_count: int, is_first: bool
    ) -> Iterator[range]:
        """Yield room for `sum_count` sums of `length` units, or else for fewer, or else a reserve.

        The smallest gap that fits comes first. Only the earliest chunk may use the reserve.
        """
        shared_units, slot_units = self._geometry.shared_units, self._geometry.slot_units
        starts, stops = _split_entries(np.sort(entries := self._copy_entries()))
        gap_starts = np.concatenate(([0], stops))
        gaps = np.minimum(np.concatenate((starts, [shared_units])), shared_units) - gap_starts
        allowed_units = self._geometry.first_sum_units - (stops - starts).sum()
        for run_length in dict.fromkeys([sum_count * length, length]):
            (fitting,) = (gaps >= run_length).nonzero()
            if is_first and run_length > allowed_units:
                continue
            for index in fitting[gaps[fitting].argsort(kind="stable")]:
                gap = range(gap_starts[index], gap_starts[index] + gaps[index])
                for start in gap[: len(gap) - run_length + 1 : run_length]:
                    yield range(start, start + run_length)
        earlier = entries[self._first_index :][:gradient_index].tolist()
        if length <= slot_units and all(map(self._is_released, earlier)):
            for slot_index in (2 * self._table_index, 2 * self._table_index + 1):
                start = shared_units + slot_index * slot_units
                yield range(start, start + length)

    def _get_offset(self, start: int) -> int:
        return self._geometry.data_offset + start * self._geometry.unit_bytes


def _get_length(entry: int) -> int:
    return entry >> _LENGTH_SHIFT & _MAX_UNITS


def _split_entries(entries: NDArray[np.int64]) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return the start and the end of each entry's extent."""
    starts = entries >> _START_SHIFT
    return starts, starts + (entries >> _LENGTH_SHIFT & _MAX_UNITS)


def _count_header_bytes(data: Buffer) -> int:
    """Return the size of the header with which `data` begins, with its shards and terms."""
    sizes = _HEADER.unpack_from(data)[3:5] if len(data) >= _HEADER.size else ()
    byte_count: int = _HEADER.size + sum(sizes)
    return byte_count + -byte_count % _ALIGNMENT
