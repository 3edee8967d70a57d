"""The lossless packed form of an array of 64-bit integers.

A packed buffer holds one width byte for each block of BLOCK_SIZE values, then each block's bit
planes: `width` words of 8 bytes, least significant plane first, in two's complement. An array of
zeros packs to no bytes at all. docs/numerics.md gives the order of the bits in a plane.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from burstmesh.errors import ProtocolError
from burstmesh.model.layout import BLOCK_SIZE
from burstmesh.runtime import Buffer

MAX_WIDTH = 64
PLANE_BYTES = BLOCK_SIZE // 8

_TRANSPOSE_STAGES = [(1, 0x5555555555555555), (2, 0x3333333333333333), (4, 0x0F0F0F0F0F0F0F0F)]
_POWERS_OF_TWO = np.uint64(1) << np.arange(MAX_WIDTH, dtype=np.uint64)


def get_max_packed_bytes(size: int) -> int:
    return size // BLOCK_SIZE * (1 + MAX_WIDTH * PLANE_BYTES)


def check_packed(packed: Buffer, size: int) -> None:
    """Raise ProtocolError unless `packed` holds exactly `size` values."""
    widths = np.frombuffer(packed, np.uint8)[: size // BLOCK_SIZE]
    if widths.size and (
        widths.max() > MAX_WIDTH
        or len(packed) != size // BLOCK_SIZE + PLANE_BYTES * int(widths.sum())
    ):
        raise ProtocolError(f"a packed buffer of {len(packed)} bytes does not hold {size} values")


def pack(values: NDArray[np.int64]) -> Buffer:
    """Return the canonical packed form of `values`, whose size is a multiple of BLOCK_SIZE."""
    blocks = values.reshape(-1, BLOCK_SIZE)
    sign_changes = np.bitwise_or.reduce(blocks ^ (blocks << 1), axis=1).view(np.uint64)
    widths = np.searchsorted(_POWERS_OF_TWO, sign_changes, side="right")
    byte_count = (int(widths.max()) + 7) // 8
    if byte_count == 0:
        return b""
    # Axes: block, quarter, lane, byte -> byte, block, lane, quarter.
    value_bytes = blocks.view(np.uint8).reshape(-1, 4, 16, 8)[..., :byte_count]
    words = value_bytes.transpose(3, 0, 2, 1).copy().reshape(byte_count, -1, 64).view(np.uint64)
    planes = _transpose_bits(words.transpose(0, 2, 1).copy()).reshape(8 * byte_count, -1).T
    is_stored = np.arange(8 * byte_count) < widths[:, None]
    return b"".join([widths.astype(np.uint8).data, planes[is_stored].data])


def unpack(packed: Buffer, size: int) -> NDArray[np.int64]:
    check_packed(packed, size)
    blocks = np.zeros((size // BLOCK_SIZE, BLOCK_SIZE), np.int64)
    if not packed:
        return blocks.reshape(-1)
    widths = np.frombuffer(packed, np.uint8, len(blocks))
    byte_count = int(widths.max()) // 8 + 1 if widths.max() < MAX_WIDTH else 8
    planes = np.zeros((8 * byte_count, len(blocks)), np.uint64)
    is_stored = np.arange(8 * byte_count) < widths[:, None]
    planes.T[is_stored] = np.frombuffer(packed, np.uint64, offset=len(blocks))
    words = _transpose_bits(planes.reshape(byte_count, 8, -1)).transpose(0, 2, 1).copy()
    value_bytes = words.view(np.uint8).reshape(byte_count, -1, 16, 4)
    for byte in range(byte_count):
        blocks.view(np.uint8).reshape(-1, 4, 16, 8)[..., byte] = value_bytes[byte].swapaxes(1, 2)
    unused_bits = (MAX_WIDTH - widths.astype(np.int64))[:, None] % MAX_WIDTH
    blocks <<= unused_bits
    blocks >>= unused_bits
    return blocks.reshape(-1)


def unpack_sum(packed_list: Sequence[Buffer], size: int) -> NDArray[np.int64]:
    """Return the sum modulo 2^64 of the arrays in `packed_list`."""
    total = np.zeros(size, np.int64)
    for packed in packed_list:
        if packed:
            total += unpack(packed, size)
    return total


def add_packed(packed_list: Sequence[Buffer], size: int) -> Buffer:
    """Return the canonical packed sum modulo 2^64 of the arrays in `packed_list`."""
    return pack(unpack_sum(packed_list, size))


def _transpose_bits(words: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """Exchange, in place, axis 1 (of length 8) with the index of a bit within its byte."""
    for distance, mask in _TRANSPOSE_STAGES:
        pairs = words.reshape(-1, 2, distance * words.shape[2])
        difference = ((pairs[:, 0] >> distance) ^ pairs[:, 1]) & mask
        pairs[:, 1] ^= difference
        pairs[:, 0] ^= difference << distance
    return words
