"""The division of a caller's memory into arrays, and the matrix product that works in it."""

from dataclasses import dataclass
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import DTypeLike, NDArray

from burstmesh.kernels.selected import kernels
from burstmesh.model.stage import Floats, Memory

Matrix: TypeAlias = NDArray[Any]
"""Float32 values, or bf16 values held as uint16."""

_ALIGNMENT = 64
_DEPTH_BLOCK, _PASS_DEPTH = 512, 1024
"""A pass of kernels/c/multiply.h has one or two chains of DEPTH_BLOCK terms."""
_SHARED_BYTES = 2 << 20
_TRANSPOSE_A, _TRANSPOSE_B, _GELU_BACKWARD, _QUANTIZE = 1, 2, 4, 8
_SHARE_B, _IS_CACHED, _IS_LOWER, _HAS_7_BITS = 16, 32, 64, 128
_NO_CACHE = bytearray()


class Allocator:
    """Takes consecutive arrays from `memory`. Without memory, it only counts their bytes."""

    def __init__(self, memory: Memory | None = None) -> None:
        self._memory = memory
        self.used_bytes = 0

    def take(self, dtype: DTypeLike, *shape: int) -> Matrix:
        if self._memory is None:
            array = np.broadcast_to(np.empty((), dtype), shape)
        else:
            array = np.ndarray(shape, dtype, self._memory, self.used_bytes)
        self.used_bytes += _round_up(array.nbytes, _ALIGNMENT)
        return array


@dataclass
class OperandCache:
    """Keeps the packed form of an operand that consecutive products have in common."""

    memory: Memory
    key: object = None


class ReusedOperand:
    """An operand of products that differ only in the other one. It must not change meanwhile."""

    def __init__(self, matrix: Matrix, cache: OperandCache) -> None:
        self.matrix = matrix
        self.cache = cache
        self.key = object()


def get_cache_bytes(lane_count: int, depth: int) -> int:
    """Return the size of a packed operand with two bytes for each value.

    Instruction sets that need four bytes are slower, so that packing again costs them little.
    """
    chain_depth = min(_round_up(depth, 64), _DEPTH_BLOCK)
    return _round_up(lane_count, 32) * -(-depth // chain_depth) * (2 * chain_depth + 8)


def get_thread_product_bytes(depth: int) -> int:
    """Return each thread's part of `get_product_bytes`: a block, and the staging of int8."""
    # The most that int8 needs: 96 lanes of 2 bytes or BLOCK_BYTES, and 96 + 16 lanes of float32.
    return (210 + (96 + 16) * 4) * _round_up(max(depth, _PASS_DEPTH), 64)


def get_product_bytes(depth: int, lane_count: int = 32) -> int:
    """Return the workspace that a product over `depth` terms needs on any instruction set.

    It also suffices for a plain float32 product of any depth, which is computed in blocks. It is
    fast for up to `lane_count` rows.
    """
    shared_bytes = min(_SHARED_BYTES, get_cache_bytes(lane_count, _PASS_DEPTH))
    smallest_shared_bytes = 32 * 4 * _round_up(max(depth, _PASS_DEPTH), 64)
    return get_thread_product_bytes(depth) + max(shared_bytes, smallest_shared_bytes)


def get_attention_bytes(length: int, head_size: int) -> int:
    """Return the workspace that attention needs, forward or backward, on any instruction set."""
    return 4 * (_round_up(length, 32) + 32) * (7 * _round_up(head_size, 32) + 129)


def multiply(
    output: Matrix,
    a: Matrix | ReusedOperand,
    b: Matrix | list[Matrix] | ReusedOperand,
    workspace: Memory,
    *,
    transpose_a: bool = False,
    transpose_b: bool = False,
    bias: Floats | None = None,
    addend: Matrix | None = None,
    gelu: Matrix | None = None,
    gelu_backward: bool = False,
    quantize: bool = False,
    has_7_bits: bool = False,
    is_lower: bool = False,
) -> None:
    """Set `output` to `a @ b + bias + addend`, where `addend` may be `output` itself.

    A list stands for its concatenated rows. If `b` is bf16, `a` is rounded to bf16. With `gelu`,
    the sum is stored there, and its GELU in `output`. With `gelu_backward` too, `output` is the sum
    times GELU's derivative at `gelu`, and `gelu` is replaced by its GELU. With `quantize`, `b` must
    be bf16, and both operands are rotated and rounded to int8, or with `has_7_bits` to at most 63:
    see kernels/c/quantize.h. With `is_lower`, the values above the diagonal of `output` are
    undefined.
    """
    flags = transpose_a * _TRANSPOSE_A | transpose_b * _TRANSPOSE_B | gelu_backward * _GELU_BACKWARD
    flags |= is_lower * _IS_LOWER | has_7_bits * _HAS_7_BITS
    reused = None
    if isinstance(a, ReusedOperand):
        reused, a = a, a.matrix
    if isinstance(b, ReusedOperand):
        reused, b, flags = b, b.matrix, flags | _SHARE_B
    flags |= quantize * _QUANTIZE | bool(reused and reused.cache.key is reused.key) * _IS_CACHED
    cache = reused.cache.memory if reused else _NO_CACHE
    kernels.multiply(output, a, b, workspace, flags, bias, addend, gelu, cache)
    if reused:
        reused.cache.key = reused.key


def _round_up(value: int, step: int) -> int:
    return -(-value // step) * step
