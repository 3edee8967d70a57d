"""Products whose rotated operands have the largest integer everywhere, so no sum may saturate."""

from functools import reduce

import numpy as np
import pytest

from burstmesh.model.native.workspace import get_product_bytes, multiply
from tests.support.kernels import (
    compute_on_every_isa,
    create_poisoned,
    create_workspace,
    encode_values,
)

HADAMARD = reduce(np.kron, [np.array([[1, 1], [1, -1]])] * 6)
ROTATION_SIGNS = np.array([1 - 2 * (0x9E3779B97F4A7C15 >> bit & 1) for bit in range(64)])
"""Those of kernels/c/quantize.h."""


def create_extreme_operand(row_count, depth, seed):
    """After the rotation, rows are in turn all positive, all negative, and of random signs."""
    signs = np.random.default_rng(seed).choice([-1.0, 1.0], (row_count, depth // 64, 64))
    signs[0::3], signs[1::3] = 1, -1
    return (signs @ HADAMARD * ROTATION_SIGNS).reshape(row_count, depth)


@pytest.mark.parametrize("has_7_bits", [False, True])
@pytest.mark.parametrize("depth", [64, 4096])
def test_largest_integers_give_the_exact_product(depth, has_7_bits):
    a, b = create_extreme_operand(24, depth, 0), create_extreme_operand(33, depth, 1)

    def compute_product():
        output = create_poisoned((len(a), len(b)), np.float32)
        operands = encode_values(a, True), encode_values(b, True)
        workspace = create_workspace(get_product_bytes(depth))
        multiply(
            output, *operands, workspace, transpose_b=True, quantize=True, has_7_bits=has_7_bits
        )
        return [output]

    np.testing.assert_allclose(compute_on_every_isa(compute_product)[0], a @ b.T, 1e-6, 0.1)
