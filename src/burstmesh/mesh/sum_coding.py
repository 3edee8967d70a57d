"""The entropy coding of a packed sum between two peers. It changes no value.

A block's width fits its largest value, so the two planes below its sign mostly repeat the sign.
kernels/c/sum_coding.h has the format, and journal/sum-coding.md the reasons.
"""

from collections.abc import Callable

import numpy as np

from burstmesh.kernels.selected import kernels
from burstmesh.memory import allocate_buffer
from burstmesh.model.layout import BLOCK_SIZE
from burstmesh.runtime import Buffer
from burstmesh.training.codec import get_scratch
from burstmesh.transfer.weight_coding import get_max_coded_bytes

_SIZE_BYTES = 4
_MALFORMED_SUM = bytes([65])
"""No block has that width."""


def request_coded_sum(packed: Buffer, size: int) -> Callable[[], Buffer | None]:
    """A `KernelJob`. Its result is None if `packed` is malformed, or would not shrink."""
    coded, coded_size = allocate_buffer(get_max_coded_bytes(len(packed))), np.zeros(1, np.int64)
    kernels.encode_sum(coded_size, coded, get_scratch(len(packed)), packed, size)
    return lambda: coded[: coded_size[0]].data if 0 < coded_size[0] < len(packed) else None


def encode_sum(packed: Buffer, size: int) -> Buffer | None:
    return request_coded_sum(packed, size)()


def decode_sum(coded: Buffer, size: int) -> Buffer:
    """It may be in a batch of kernels. A malformed coding gives a malformed sum."""
    byte_count, block_count = int.from_bytes(coded[:_SIZE_BYTES], "little"), size // BLOCK_SIZE
    # Only the widths and the two coded planes of each block can exceed their coded size.
    max_bytes = len(coded) + block_count * (1 + 2 * BLOCK_SIZE // 8)
    if len(coded) < _SIZE_BYTES or not block_count <= byte_count <= max_bytes:
        return _MALFORMED_SUM
    packed = allocate_buffer(byte_count)
    kernels.decode_sum(packed, get_scratch(byte_count), coded, size)
    return packed.data
