"""Sums that hold any finite gradient in a bounded size, and still do not depend on their order.

A shard's value in quanta is split into balanced digits. Digit 0 and every second one have
`even_bits` bits, and the others ODD_BITS. Equal digits are added without carries. A block keeps
two digits: the highest that any term has, which is its *level*, and the one below. An ordinary
packed sum is digit 0 of level 1. See journal/bugs/finite-gradient-halts-fine-tuning.md.
"""

import struct
from dataclasses import dataclass
from typing import Self

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from burstmesh.errors import ProtocolError
from burstmesh.model.layout import BLOCK_SIZE
from burstmesh.model.stage import Floats
from burstmesh.runtime import Buffer

ODD_BITS = 12
"""Dropping digits changes a term by about 2^-ODD_BITS of the block's largest term, at most."""

_MARKER = b"\xff"
"""An ordinary packed sum begins with a width of at most 64."""
_HEADER = struct.Struct("<cBQQ")
_HASH_BYTES = 8
HEADER_BYTES = _HEADER.size + _HASH_BYTES

Levels = NDArray[np.int32]


def is_wide(packed: Buffer) -> bool:
    return packed[:1] == _MARKER


def get_even_bits(shard_count: int) -> int:
    """With this width, level 1 holds every value below 2^60 / `shard_count` exactly."""
    return 62 - shard_count.bit_length() - ODD_BITS


def get_digit_indices(levels: Levels, parity: int) -> Levels:
    """Return which digit of `parity` each block keeps."""
    return np.asarray(levels - (levels - parity) % 2, np.int32)


def get_bit_offsets(digit_indices: Levels, even_bits: int) -> Levels:
    return np.asarray((digit_indices + 1) // 2 * even_bits + digit_indices // 2 * ODD_BITS)


@dataclass(frozen=True)
class WideSum:
    even_bits: int
    levels: Levels
    digits: tuple[Buffer, Buffer]
    """The ordinary packed sums of each block's even and odd digit."""
    dropped_checksum: int = 0
    """The linear checksum of the dropped digits, which keeps that of the whole sum linear."""

    @classmethod
    def from_bytes(cls, packed: Buffer, size: int) -> Self:
        """Also accepts an ordinary packed sum. The kernels that read `digits` validate them."""
        block_count, view = size // BLOCK_SIZE, memoryview(packed)
        if not is_wide(packed):
            return cls(0, np.ones(block_count, np.int32), (packed, b""))
        header, body = view[: _HEADER.size + block_count], view[HEADER_BYTES + block_count :]
        if blake3(header).digest(_HASH_BYTES) != view[len(header) :][:_HASH_BYTES]:
            raise ProtocolError(f"the header of a wide sum of {size} values differs from its hash")
        _, even_bits, dropped_checksum, even_bytes = _HEADER.unpack_from(header)
        levels = np.frombuffer(header[_HEADER.size :], np.uint8).astype(np.int32)
        return cls(even_bits, levels, (body[:even_bytes], body[even_bytes:]), dropped_checksum)

    def to_bytes(self) -> bytes:
        """The header has a hash, because no linear checksum can cover the levels."""
        header = _HEADER.pack(_MARKER, self.even_bits, self.dropped_checksum, len(self.digits[0]))
        header += self.levels.astype(np.uint8).tobytes()
        return b"".join([header, blake3(header).digest(_HASH_BYTES), *self.digits])

    def get_offsets(self, parity: int) -> Levels:
        """Return the base-2 logarithm of each block's unit in `digits[parity]`, in quanta."""
        return get_bit_offsets(get_digit_indices(self.levels, parity), self.even_bits)


def split_digits(
    gradient: Floats, exponents: NDArray[np.int8], even_bits: int
) -> tuple[Levels, Floats, Floats]:
    """Return the levels, and the even and odd digits. The lower digit keeps its fraction."""
    blocks = gradient.reshape(-1, BLOCK_SIZE)
    max_quanta = np.ldexp(np.abs(blocks).max(axis=1).astype(np.float64), -exponents)
    offsets = get_bit_offsets(np.arange(16, dtype=np.int32), even_bits)
    levels = 1 + np.searchsorted(np.ldexp(0.5, offsets[2:]), max_quanta, "right").astype(np.int32)
    low = np.ldexp(blocks, -(exponents + offsets[levels - 1])[:, None])
    low_bits = np.diff(offsets)[levels - 1, None]
    high = np.rint(np.ldexp(low, -low_bits))
    low -= np.ldexp(high, low_bits)
    is_even = levels % 2 == 0
    low[is_even], high[is_even] = high[is_even], low[is_even]
    return levels, low.reshape(-1), high.reshape(-1)
