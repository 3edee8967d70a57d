"""The division of a caller's memory into arrays, and the matrix product that works in it."""

from typing import Any, TypeAlias

import numpy as np
from numpy.typing import DTypeLike, NDArray

from burstmesh.kernels.selected import kernels
from burstmesh.model.stage import Floats, Memory

Matrix: TypeAlias = NDArray[Any]
"""Float32 values, or bf16 values held as uint16."""

_ALIGNMENT = 64
_DEPTH_BLOCK = 512
_TRANSPOSE_A, _TRANSPOSE_B, _GELU_BACKWARD, _QUANTIZE = 1, 2, 4, 8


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


def get_product_bytes(depth: int) -> int:
    """Return the workspace that a product over `depth` terms needs on any instruction set.

    It also suffices for a plain float32 product of any depth, which is computed in blocks.
    """
    # BLOCK_BYTES, and GROUP_ROWS + STRIP_COLUMNS float32 rows: see kernels/c/multiply.h.
    return (512 << 10) + (32 + 96) * 4 * _round_up(max(depth, _DEPTH_BLOCK), 32)


def get_attention_bytes(length: int, head_size: int) -> int:
    """Return the workspace that attention needs, forward or backward, on any instruction set."""
    return 4 * (_round_up(length, 32) + 32) * (7 * _round_up(head_size, 32) + 129)


def multiply(
    output: Matrix,
    a: Matrix,
    b: Matrix | list[Matrix],
    workspace: Memory,
    *,
    transpose_a: bool = False,
    transpose_b: bool = False,
    bias: Floats | None = None,
    addend: Matrix | None = None,
    gelu: Matrix | None = None,
    gelu_backward: bool = False,
    quantize: bool = False,
) -> None:
    """Set `output` to `a @ b + bias + addend`, where `addend` may be `output` itself.

    A list stands for its concatenated rows. If `b` is bf16, `a` is rounded to bf16. With `gelu`,
    the sum is stored there, and its GELU in `output`. With `gelu_backward` too, `output` is the sum
    times GELU's derivative at `gelu`, and `gelu` is replaced by its GELU. With `quantize`, `b` must
    be bf16, and both operands are rotated and rounded to int8: see kernels/c/quantize.h.
    """
    flags = transpose_a * _TRANSPOSE_A | transpose_b * _TRANSPOSE_B | gelu_backward * _GELU_BACKWARD
    kernels.multiply(output, a, b, workspace, flags | quantize * _QUANTIZE, bias, addend, gelu)


def _round_up(value: int, step: int) -> int:
    return -(-value // step) * step
