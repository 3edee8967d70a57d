"""Signed projections of a packed sum, which compare results whose bits depend on the CPU type.

The distance between two sums' projections estimates the distance between the sums. So unlike a
norm, they also reveal a wrong sign, a permutation or another shard's gradient. Values count in
quanta, which follow Adam's second moment, so each block counts as much as it does in the update.
"""

import numpy as np

from burstmesh.runtime import Buffer
from burstmesh.training.codec import unpack, unpack_floats
from burstmesh.training.wide_sums import is_wide

_PROJECTION_COUNT = 16
PROJECTION_BYTES = 2 * _PROJECTION_COUNT
"""Each is a bfloat16: the rounded upper half of a float32."""

_MAX_QUANTA = 2.0**110
"""Keeps the projections of a wide sum finite in bfloat16."""
_RELATIVE_TOLERANCE = 0.25
"""Of the longer vector. journal/gradient-projections.md has the distances between CPU types."""
_ABSOLUTE_TOLERANCE = 4.0
"""In quanta. Stochastic rounding can turn any difference between two values into one quantum."""


def project_packed(packed: Buffer, size: int) -> bytes:
    """Return PROJECTION_BYTES: sums of disjoint sets of the values, with fixed random signs."""
    signs = np.random.PCG64(0).random_raw(size // 8).view(np.int8) >> 7 | 1
    values = (
        unpack_floats(packed, size).clip(-_MAX_QUANTA, _MAX_QUANTA)
        if is_wide(packed)
        else unpack(packed, size)
    )
    operands = (array.reshape(-1, _PROJECTION_COUNT) for array in (values, signs))
    bits = np.einsum("ij,ij->j", *operands, dtype=np.float64).astype(np.float32).view(np.uint32)
    return bytes(((bits + 0x8000) >> 16).astype("<u2").tobytes())


def are_projections_close(first: bytes, second: bytes) -> bool:
    """Return whether rounding can explain the difference between two results of `project_packed`.

    Each argument can also be the concatenated results for several chunks.
    """
    bits = np.array([np.frombuffer(item, "<u2") for item in (first, second)], np.uint32) << 16
    vectors = bits.view(np.float32).astype(np.float64)
    tolerance = _RELATIVE_TOLERANCE * np.linalg.norm(vectors, axis=1).max() + _ABSOLUTE_TOLERANCE
    return bool(np.linalg.norm(vectors[0] - vectors[1]) <= tolerance)
