"""The lossless packed form of an array of 64-bit integers.

A packed buffer holds one width byte for each block of BLOCK_SIZE values, then each block's bit
planes: `width` words of 8 bytes, least significant plane first, in two's complement. An array of
zeros packs to no bytes at all. docs/internals/numerics.md gives the bit order of a plane.
The functions that take a sum also accept a wide one (wide_sums.py), which the kernels reject.
"""

import mmap
import threading
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from burstmesh.errors import ProtocolError
from burstmesh.kernels import _scalar
from burstmesh.kernels.selected import kernels
from burstmesh.memory import retain_buffer
from burstmesh.model.layout import BLOCK_SIZE
from burstmesh.runtime import Buffer
from burstmesh.training.wide_sums import HEADER_BYTES, WideSum, get_digit_indices, is_wide

MAX_TERMS = 8
"""The number of packed buffers that a kernel reads in one pass."""

CHECKSUM_MODULUS = 1 << 64

_CHECKSUM_WEIGHTS = 1, 3
"""Of a wide sum's even and odd digits."""
_MALFORMED = -1
_thread_state = threading.local()


def get_max_ordinary_bytes(size: int) -> int:
    """Return the size of the largest sum that is not wide."""
    return 8 * size + size // BLOCK_SIZE


def get_max_packed_bytes(size: int, shard_count: int = 1 << 20) -> int:
    """Return the size of the widest sum. The carries of its second digit grow with the shards."""
    return HEADER_BYTES + size // BLOCK_SIZE * (3 + 8 * (63 + shard_count.bit_length()))


def check_packed(packed: Buffer, size: int) -> None:
    """Raise ProtocolError unless `packed` holds exactly `size` values."""
    for digits in WideSum.from_bytes(packed, size).digits if is_wide(packed) else (packed,):
        widths = memoryview(digits)[: size // BLOCK_SIZE]
        check_result(kernels.check_packed(widths, len(digits), size), size)


def summarize_packed(
    packed: Buffer, size: int, exponents: NDArray[np.int8] | bytes = b""
) -> tuple[int, float]:
    """Return the linear checksum of `packed`, and a value proportional to its squared norm.

    The checksum of a sum is the sum of its terms' checksums modulo CHECKSUM_MODULUS. The norm is
    estimated from the blocks' widths, in units of 2^`exponents`.
    """
    if is_wide(packed):
        return _summarize_wide(WideSum.from_bytes(packed, size), size, exponents)
    checksum = np.zeros(1, np.int64)
    square_sum = check_result(kernels.summarize_packed(checksum, packed, size, exponents), size)
    return int(checksum[0]) % CHECKSUM_MODULUS, square_sum


def pack(values: NDArray[np.int64]) -> Buffer:
    """Return the canonical packed form of `values`, whose size is a multiple of BLOCK_SIZE."""
    return write_packed(values.size, lambda output: kernels.pack_values(output, values))


def unpack(packed: Buffer, size: int) -> NDArray[np.int64]:
    """Return the values modulo 2^64."""
    if is_wide(packed):
        return _unpack_wide(packed, size, np.left_shift)
    values = np.zeros(size, np.int64)
    check_result(kernels.unpack_values(values, packed), size)
    return values


def unpack_floats(packed: Buffer, size: int) -> NDArray[np.float64]:
    """Return the values of the wide sum `packed`."""
    return _unpack_wide(packed, size, np.ldexp)


def add_packed(
    packed_list: Sequence[Buffer], size: int, shift: int = 0, key: int = 0, is_scalar: bool = False
) -> Buffer:
    """Return the canonical packed sum modulo 2^64 of the arrays in `packed_list`.

    The sum is divided by 2^`shift`, and rounded stochastically with the generator key `key`.
    With a wide term, `shift` must be 0. `is_scalar` selects the portable kernel.
    """
    if any(map(is_wide, packed_list)):
        return _add_wide([WideSum.from_bytes(packed, size) for packed in packed_list], size)
    terms, add_terms = (
        reduce_terms(packed_list, size),
        (_scalar if is_scalar else kernels).add_packed,
    )
    return write_packed(size, lambda output: add_terms(output, size, shift, key, *terms))


def reduce_terms(packed_list: Sequence[Buffer], size: int) -> list[Buffer]:
    """Return exactly MAX_TERMS buffers with the same sum as `packed_list`."""
    terms = list(packed_list)
    while len(terms) > MAX_TERMS:
        terms = [*terms[MAX_TERMS:], add_packed(terms[:MAX_TERMS], size)]
    return terms + [b""] * (MAX_TERMS - len(terms))


def write_packed(size: int, write: Callable[[NDArray[np.uint8]], float]) -> Buffer:
    """Call `write` with a buffer for `size` packed values, and return the bytes that it reports."""
    output = get_scratch(get_max_ordinary_bytes(size))
    return retain_buffer(kernels.copy_to_bytes(output[: int(check_result(write(output), size))]))


def check_result(result: float, size: int) -> float:
    """Return `result` of a kernel that has read packed buffers of `size` values."""
    if result == _MALFORMED:
        raise ProtocolError(f"a packed buffer does not hold exactly {size} values")
    return result


def get_scratch(byte_count: int) -> NDArray[np.uint8]:
    """Return the calling thread's workspace. Reusing it avoids a page fault for each 4 KiB."""
    scratch: NDArray[np.uint8] | None = getattr(_thread_state, "scratch", None)
    if scratch is None or scratch.size < byte_count:
        scratch = _thread_state.scratch = np.frombuffer(
            mmap.mmap(-1, byte_count + 1, mmap.MAP_PRIVATE), np.uint8
        )
    return scratch[:byte_count]


def _unpack_wide(packed: Buffer, size: int, shift_left: np.ufunc) -> NDArray[Any]:
    total = WideSum.from_bytes(packed, size)
    even, odd = (
        shift_left(unpack(digits, size).reshape(-1, BLOCK_SIZE), total.get_offsets(parity)[:, None])
        for parity, digits in enumerate(total.digits)
    )
    return np.ravel(np.add(even, odd, out=even))


def _summarize_wide(
    total: WideSum, size: int, exponents: NDArray[np.int8] | bytes = b""
) -> tuple[int, float]:
    checksum, square_sum = total.dropped_checksum, 0.0
    base = np.frombuffer(exponents, np.int8) if len(exponents) else 0
    for parity, digits in enumerate(total.digits):
        # The upper bound keeps the norm finite in float32.
        digit_exponents = np.minimum(total.get_offsets(parity) + base, 64).astype(np.int8)
        digit_checksum, digit_square_sum = summarize_packed(digits, size, digit_exponents)
        checksum += digit_checksum * _CHECKSUM_WEIGHTS[parity]
        square_sum += digit_square_sum
    return checksum % CHECKSUM_MODULUS, square_sum


def _add_wide(terms: list[WideSum], size: int) -> Buffer:
    """The dropped checksum must not derive from the result, or it would hide a wrong addition."""
    even_bits = max(term.even_bits for term in terms)
    levels = np.max([term.levels for term in terms], axis=0)
    checksum = sum(term.dropped_checksum for term in terms)
    digits: list[Buffer] = [b"", b""]
    for parity in range(2):
        for term in terms:
            if packed := term.digits[parity]:
                check_packed(packed, size)
                indices = get_digit_indices(term.levels, parity)
                is_kept = indices == get_digit_indices(levels, parity)
                dropped_checksum, _ = summarize_packed(_select_blocks(packed, ~is_kept), size)
                checksum += dropped_checksum * _CHECKSUM_WEIGHTS[parity]
                digits[parity] = add_packed([digits[parity], _select_blocks(packed, is_kept)], size)
    total = WideSum(even_bits, levels, (digits[0], digits[1]), checksum % CHECKSUM_MODULUS)
    return total.to_bytes()


def _select_blocks(packed: Buffer, is_kept: NDArray[np.bool_]) -> Buffer:
    """Return `packed` with zeros in the other blocks."""
    if is_kept.all():
        return packed
    if not is_kept.any():
        return b""
    widths = np.frombuffer(packed, np.uint8, is_kept.size)
    planes = np.frombuffer(packed, np.uint64, offset=is_kept.size)
    return b"".join([(widths * is_kept).data, planes[is_kept.repeat(widths)].data])
