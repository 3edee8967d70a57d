"""The Newton-Schulz iteration of Muon, with the same bits on every CPU (journal/muon.md).

For a matrix X with no more rows than columns, an iteration is R = X X^T, Z = a I + b R + c R^2 and
X = Z X. Operands are bf16 or integers, and sums float32. Only half of each symmetric product is
computed.
"""

import math
from functools import partial

import numpy as np
from numpy.typing import NDArray

from burstmesh.config.run import NumericsVersion, RunConfig
from burstmesh.kernels.selected import kernels
from burstmesh.model.native.workspace import Allocator, get_product_bytes, multiply
from burstmesh.training.batches import batch_kernels
from burstmesh.training.codec import get_scratch

Bf16 = NDArray[np.uint16]

_A, _B, _C = 3.4445, -4.7750, 2.0315
FITTED_COEFFICIENTS = (
    (6.8186, -17.4942, 11.7665),
    (3.9451, -3.3883, 0.7629),
    (3.2301, -2.5252, 0.5516),
    (2.1406, -1.4478, 0.3535),
)
"""Greedy minimax fits for singular values from 0.006 to 1, each with a margin of 4% above its
range for the rounding errors (journal/int8-muon.md)."""
_MIN_NORM = 1e-7
_MAX_NORM_EXPONENT = 50
"""A larger matrix is scaled down, so that the float32 sums are finite and their inverses normal."""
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
    workspace = _create_workspace(matrix, is_quantized=False)
    workspace.multiply_lower(matrix, matrix, matrix.shape[0] > matrix.shape[1])
    norm = max(math.sqrt(workspace.compute_trace()), _MIN_NORM)
    with batch_kernels():
        result = _run_iterations(matrix, workspace, step_count, 1 + is_paired, norm, scale)
    if result is not matrix:
        matrix[:] = result


def orthogonalize_int8(matrix: Bf16) -> float:
    """Run the fitted iterations in place, and return the factor that `matrix` still lacks.

    Each computes X + (b R + c R^2) X / a, so the large diagonal of Z is never quantized. The factor
    is NaN if a value of `matrix` is not finite.
    """
    workspace = _create_workspace(matrix, is_quantized=True)
    (gram, factor, _), is_tall = workspace.squares, matrix.shape[0] > matrix.shape[1]
    workspace.multiply_lower(matrix, matrix, is_tall)
    if not (norm := math.sqrt(workspace.compute_trace())) < 2**_MAX_NORM_EXPONENT:
        if (exponents := matrix >> 7 & 255).max() == 255:
            return math.nan
        matrix[:] = (matrix - (_MAX_NORM_EXPONENT << 7)) * (exponents > _MAX_NORM_EXPONENT)
        return orthogonalize_int8(matrix)
    norm = max(norm, _MIN_NORM)
    with batch_kernels():
        workspace.store_sums(gram, 1 / (norm * norm))
        workspace.multiply_lower(gram, gram)
    # The trace of R^2 bounds the largest singular value more tightly than that of R.
    gain = norm / max(norm * math.sqrt(math.sqrt(workspace.compute_trace())), _MIN_NORM)
    source, target, scale, gram_scale = matrix, workspace.copy, gain / norm, gain * gain
    with batch_kernels():
        for index, (a, b, c) in enumerate(FITTED_COEFFICIENTS):
            if index:
                workspace.multiply_lower(source, source, is_tall)
                workspace.store_sums(gram, scale * scale)
                workspace.multiply_lower(gram, gram)
            square_scale = c / a * gram_scale * gram_scale
            kernels.symmetrize(factor, workspace.sums, square_scale, gram, b / a * gram_scale, 0)
            left, right = (source, factor) if is_tall else (factor, source)
            workspace.multiply(target, left, right, addend=source)
            source, target, scale, gram_scale = target, source, scale * a, 1.0
    return scale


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
        workspace.multiply(target, left, right)
        source, target = target, source
    return source


def count_orthogonalization_flops(shape: tuple[int, int], settings: RunConfig) -> int:
    """Two operations on integers count as one, since they take half the time."""
    (short, long), step_count = sorted(shape), settings.optimizer.ns_steps
    if settings.optimizer.muon_precision == "int8":
        return short**2 * len(FITTED_COEFFICIENTS) * (3 * long + short) // 2
    pair_count = step_count // 2 if has_paired_iterations(shape, settings.numerics_version) else 0
    return short**2 * (step_count * (3 * long + short) - 3 * pair_count * (long - short))


def _create_workspace(matrix: Bf16, is_quantized: bool) -> "_Workspace":
    _Workspace(counter := Allocator(), matrix.shape, is_quantized)
    return _Workspace(Allocator(get_scratch(counter.used_bytes)), matrix.shape, is_quantized)


class _Workspace:
    def __init__(self, allocator: Allocator, shape: tuple[int, ...], is_quantized: bool) -> None:
        size = min(shape)
        padded_shape = size, size + _ROW_PADDING
        self.copy = allocator.take(np.uint16, *shape)
        self.sums = allocator.take(np.float32, *padded_shape)[:, :size]
        self.squares = allocator.take(np.uint16, 3, *padded_shape)[:, :, :size]
        memory = allocator.take(np.uint8, get_product_bytes(size, shape[0]))
        self.multiply = partial(multiply, workspace=memory, quantize=is_quantized, has_7_bits=True)

    def multiply_lower(self, a: Bf16, b: Bf16, transpose_a: bool = False) -> None:
        """Set the lower triangle of `sums` to that of a b^T, or of a^T b."""
        self.multiply(
            self.sums, a, b, transpose_a=transpose_a, transpose_b=not transpose_a, is_lower=True
        )

    def compute_trace(self) -> float:
        return math.fsum(self.sums.diagonal().tolist())

    def store_sums(self, output: Bf16, scale: float = 1.0) -> None:
        kernels.symmetrize(output, self.sums, scale, None, 0, 0)

    def compute_polynomial(self, output: Bf16, gram: Bf16, scale: float = 1.0) -> None:
        self.multiply_lower(gram, gram)
        kernels.symmetrize(output, self.sums, _C * scale, gram, _B * scale, _A * scale)
