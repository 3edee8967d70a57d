"""The codec, fixed point and AdamW in NumPy. The C kernels must give exactly these bits."""

import numpy as np
from numpy.typing import NDArray

BLOCK_SIZE = 64
MAX_WIDTH = 64
FRACTION_BITS = 16

_TRANSPOSE_STAGES = [(1, 0x5555555555555555), (2, 0x3333333333333333), (4, 0x0F0F0F0F0F0F0F0F)]
_POWERS_OF_TWO = np.uint64(1) << np.arange(MAX_WIDTH, dtype=np.uint64)


def pack(values: NDArray[np.int64]) -> bytes:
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


def unpack(packed: bytes, size: int) -> NDArray[np.int64]:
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


def _transpose_bits(words: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """Exchange, in place, axis 1 (of length 8) with the index of a bit within its byte."""
    for distance, mask in _TRANSPOSE_STAGES:
        pairs = words.reshape(-1, 2, distance * words.shape[2])
        difference = ((pairs[:, 0] >> distance) ^ pairs[:, 1]) & mask
        pairs[:, 1] ^= difference
        pairs[:, 0] ^= difference << distance
    return words


def generate_dither(key: int, size: int) -> NDArray[np.int32]:
    """Return `size` uniform integers of FRACTION_BITS bits."""
    mixed = np.arange(size, dtype=np.uint32) * np.uint32(0x9E3779B1) + np.uint32(key)
    for multiplier in (0x85EBCA6B, 0xC2B2AE35):
        mixed = (mixed ^ mixed >> 15) * np.uint32(multiplier)
    return (mixed >> (32 - FRACTION_BITS)).view(np.int32)


def quantize_values(gradient, exponents, key):
    scaled = gradient * np.ldexp(1.0, -exponents.astype(np.int32)).repeat(BLOCK_SIZE)
    values = scaled.astype(np.int64)
    fractions = ((scaled - values) * 2.0**FRACTION_BITS).astype(np.int32)
    return values + ((fractions + generate_dither(key, values.size)) >> FRACTION_BITS)


def round_values(values, shift, key):
    return (values + (generate_dither(key, values.size) >> (FRACTION_BITS - shift))) >> shift


def decode_gradient(values, exponents, shift):
    quanta = np.ldexp(np.float32(1), exponents.astype(np.int32) + shift).repeat(BLOCK_SIZE)
    return values.astype(np.float64).astype(np.float32) * quanta


def sum_squares(gradient):
    squares = np.square(gradient).reshape(-1, 4, 16)
    lanes = (squares[:, 0] + squares[:, 1]) + (squares[:, 2] + squares[:, 3])
    return np.add.accumulate(np.add.accumulate(lanes, dtype=np.float64)[-1])[-1]


def compute_denominators(second_moment, rule):
    return np.sqrt(second_moment) * rule[0] + rule[1]


def derive_exponents(second_moment, rule):
    bits = compute_denominators(second_moment, rule).view(np.int32)
    mean_bits = (bits // BLOCK_SIZE).reshape(-1, BLOCK_SIZE).sum(axis=1)
    exponents = ((mean_bits + int(rule[2].view(np.int32)) + (1 << 22)) >> 23) - 2 * 127
    return exponents.clip(rule[3], rule[4]).astype(np.int8)


def update_adamw(weights, first, second, gradient, coefficients, rule, matrix_size):
    """Return the new weights, first moment, second moment and exponents."""
    scale, beta1, first_rate, beta2, second_rate, decay, step_size, threshold = coefficients

    def flush_tiny(values):
        return np.where(np.abs(values) < threshold, np.float32(0), values)

    gradient = gradient * scale
    first = flush_tiny(first * beta1 + gradient * first_rate)
    second = flush_tiny(second * beta2 + gradient * gradient * second_rate)
    weights = np.concatenate([weights[:matrix_size] * decay, weights[matrix_size:]])
    weights = flush_tiny(weights - first / compute_denominators(second, rule) * step_size)
    return weights, first, second, derive_exponents(second, rule)
