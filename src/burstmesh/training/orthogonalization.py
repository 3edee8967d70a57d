"""The Newton-Schulz iteration of Muon, with the same bits on every CPU (journal/muon.md).

For a matrix X with no more rows than columns, an iteration is R = X X^T, Z = a I + b R + c R^2 and
X = Z X. Operands are bf16 and sums float32. Only half of each symmetric product is computed.
"""

import math

import numpy as np
from numpy.typing import NDArray

from burstmesh.config.run import NumericsVersion
from burstmesh.kernels.selected import kernels
from burstmesh.model.native.workspace import Allocator, get_product_bytes, multiply
from burstmesh.training.batches import batch_kernels
from burstmesh.training.codec import get_scratch

Bf16 = NDArray[np.uint16]

_A, _B, _C = 3.4445, -4.7750, 2.0315
_MIN_NORM = 1e-7
_MIN_PAIRED_ASPECT_RATIO = 1.5
"""See `has_paired_iterations`."""
_ROW_PADDING = 32
"""Keeps the values of a column in different cache sets. It changes no bit."""


def has_paired_iterations(shape: tuple[int, ...], numerics_version: NumericsVersion) -> bool:
    """Return whether two iterations share one product with X on each side.

    That can diverge on a matrix of any size whose rank is low, so only stored runs keep it.
    """
    return numerics_version < 6 and max(shape) >= _MIN_PAIRED_ASPECT_RATIO * min(shape)


def orthogonalize(matrix: Bf16, step_count: int, scale: float, is_paired: bool = False) -> None:
    """Replace `matrix` by `scale` times the result of `step_count` iterations."""
    _Workspace(counter := Allocator(), *matrix.shape)
    workspace = _Workspace(Allocator(get_scratch(counter.used_bytes)), *matrix.shape)
    workspace.multiply_lower(matrix, matrix, matrix.shape[0] > matrix.shape[1])
    norm = max(math.sqrt(math.fsum(workspace.sums.diagonal().tolist())), _MIN_NORM)
    with batch_kernels():
        result = _run_iterations(matrix, workspace, step_count, 1 + is_paired, norm, scale)
    if result is not matrix:
        matrix[:] = result


def _run_iterations(
    matrix: Bf16,
    workspace: "_Workspace",
    step_count: int,
    group_size: int,
    norm: float,
    scale: float,
) -> Bf16:
    """`workspace.sums` holds the first R. Return `matrix` or the workspace's copy."""
    gram, factor, second_factor = workspace.squares
    is_tall = matrix.shape[0] > matrix.shape[1]
    source, target = matrix, workspace.copy
    for step in range(0, step_count, group_size):
        if step:
            workspace.multiply_lower(source, source, is_tall)
            norm = 1.0
        workspace.store_sums(gram, 1 / (norm * norm))
        factor_scale = (scale if step + group_size >= step_count else 1) / norm
        if min(group_size, step_count - step) == 1:
            workspace.compute_polynomial(factor, gram, factor_scale)
        else:
            # The next R is Z R Z. Three such iterations in bf16 can diverge.
            workspace.compute_polynomial(factor, gram)
            for _ in range(2):
                workspace.multiply_lower(factor, gram)
                workspace.store_sums(gram)
            workspace.compute_polynomial(second_factor, gram)
            workspace.multiply_lower(second_factor, factor)
            workspace.store_sums(factor, factor_scale)
        left, right = (source, factor) if is_tall else (factor, source)
        multiply(target, left, right, workspace.product_memory)
        source, target = target, source
    return source


def count_orthogonalization_flops(
    shape: tuple[int, int], step_count: int, numerics_version: NumericsVersion
) -> int:
    short, long = sorted(shape)
    pair_count = step_count // 2 if has_paired_iterations(shape, numerics_version) else 0
    return short**2 * (step_count * (3 * long + short) - 3 * pair_count * (long - short))


class _Workspace:
    def __init__(self, allocator: Allocator, row_count: int, column_count: int) -> None:
        size = min(row_count, column_count)
        padded_shape = size, size + _ROW_PADDING
        self.copy = allocator.take(np.uint16, row_count, column_count)
        self.sums = allocator.take(np.float32, *padded_shape)[:, :size]
        self.squares = allocator.take(np.uint16, 3, *padded_shape)[:, :, :size]
        self.product_memory = allocator.take(np.uint8, get_product_bytes(size, row_count))

    def multiply_lower(self, a: Bf16, b: Bf16, transpose_a: bool = False) -> None:
        """Set the lower triangle of `sums` to that of a b^T, or of a^T b."""
        multiply(
            self.sums,
            a,
            b,
            self.product_memory,
            transpose_a=transpose_a,
            transpose_b=not transpose_a,
            is_lower=True,
        )

    def store_sums(self, output: Bf16, scale: float = 1.0) -> None:
        kernels.symmetrize(output, self.sums, scale, None, 0, 0)

    def compute_polynomial(self, output: Bf16, gram: Bf16, scale: float = 1.0) -> None:
        self.multiply_lower(gram, gram)
        kernels.symmetrize(output, self.sums, _C * scale, gram, _B * scale, _A * scale)
