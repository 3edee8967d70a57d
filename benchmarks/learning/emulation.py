"""The product's arithmetic in PyTorch, for batches of matrices. It needs no burstmesh."""

import math
from functools import cache, partial

import torch
from torch import Tensor
from torch.nn import functional

PLAIN_COEFFICIENTS = [(3.4445, -4.7750, 2.0315)] * 5
FIRST, SECOND = (6.8186, -17.4942, 11.7665), (3.9451, -3.3883, 0.7629)
FITTED_COEFFICIENTS = {
    "4": [FIRST, SECOND, (3.2301, -2.5252, 0.5516), (2.1406, -1.4478, 0.3535)],
    "4-wide": [FIRST, SECOND, (3.8379, -3.2583, 0.731), (2.5592, -1.7778, 0.382)],
    "5": [FIRST, SECOND, SECOND, (3.244, -2.542, 0.5556), (2.1473, -1.4534, 0.3539)],
}
"""For singular values from 0.006, 0.003 and 0.0015."""
ROTATION_SIGNS, BLOCK_SIZE, CHAIN_DEPTH = 0x9E3779B97F4A7C15, 64, 512


@cache
def get_rotation(device: torch.device) -> Tensor:
    signs = [
        [(-1) ** ((ROTATION_SIGNS >> row & 1) + (row & column).bit_count()) for column in range(64)]
        for row in range(64)
    ]
    return torch.tensor(signs, device=device) / 8


def rotate_rows(values: Tensor, is_inverse: bool = False) -> Tensor:
    rotation = get_rotation(values.device)
    return (values.reshape(-1, 64) @ (rotation.T if is_inverse else rotation)).view(values.shape)


def quantize_rows(values: Tensor, limit: int, chain_depth: int | None = None) -> Tensor:
    """Return the rotated rows, with each `chain_depth` values rounded to integers up to `limit`."""
    depth = values.shape[-1]
    chain_depth = min(depth, chain_depth or depth)
    rotated = rotate_rows(values.bfloat16().float())
    chains = functional.pad(rotated, (0, -depth % chain_depth)).unflatten(-1, (-1, chain_depth))
    steps = torch.linalg.vector_norm(chains, math.inf, -1, True).clamp_(min=2**-56).div_(limit)
    return chains.div_(steps).round_().mul_(steps).flatten(-2)[..., :depth]


def round_weights(weights: Tensor, limit: int) -> Tensor:
    """Return the weights that an int8 product over their last dimension has."""
    return rotate_rows(quantize_rows(weights, limit), is_inverse=True).bfloat16()


def add_rounding_error(values: Tensor, limit: Tensor | None) -> Tensor:
    """Add errors of the size that `quantize_rows` causes, at a fraction of its cost.

    A rotated row is nearly Gaussian, which gives its maximum. An error is a hash of its value.
    """
    if limit is None:
        return values
    rows = values.detach().float()
    peak_ratio = math.sqrt(2 * math.log(values.shape[-1])) - 0.3
    steps = rows.square().mean(-1, keepdim=True).sqrt() * peak_ratio / limit
    hashes = (rows / steps.clamp(min=1e-30)).view(torch.int32) * 0x61C88647
    return (values.float() + hashes.float() * (steps * 2**-32)).to(values.dtype)


def orthogonalize_bf16(matrices: Tensor) -> Tensor:
    """No matrix may be tall, here and in `orthogonalize_int8`."""
    x = (matrices / matrices.norm(dim=(1, 2), keepdim=True).clamp(min=1e-7)).bfloat16()
    for a, b, c in PLAIN_COEFFICIENTS:
        gram = x @ x.mT
        x = x.baddbmm(gram.baddbmm(gram, gram, beta=b, alpha=c), x, beta=a)
    return x.float()


def orthogonalize_int8(matrices: Tensor, fit: str = "4") -> Tensor:
    def multiply_rows(values: Tensor) -> Tensor:
        quantized = quantize_rows(values, 63, CHAIN_DEPTH)
        return quantized @ quantized.mT

    def compute_trace(squares: Tensor) -> Tensor:
        return squares.diagonal(0, 1, 2).sum(1)[:, None, None].clamp(min=1e-14)

    x, gain = matrices.bfloat16(), 1.0
    for index, (a, b, c) in enumerate(FITTED_COEFFICIENTS[fit]):
        gram = multiply_rows(x)
        if not index:
            scale = compute_trace(gram).rsqrt()
        gram = (gram * scale**2).bfloat16()
        square = multiply_rows(gram)
        gain = 1.0 if index else compute_trace(square) ** -0.25
        factor = square.mul_(c / a * gain**4).add_(gram.float().mul_(b / a * gain**2))
        product = quantize_rows(factor, 63) @ quantize_rows(x.mT, 63).mT
        x, scale = product.add_(x).bfloat16(), scale * gain * a
    return x * scale


def round_direction(values: Tensor) -> Tensor:
    blocks = values.reshape(-1, BLOCK_SIZE)
    bits = (torch.linalg.vector_norm(blocks, math.inf, 1, True) / 3.5).view(torch.int32)
    steps = (bits + (1 << 20) - 1 & -(1 << 20)).view(torch.float32).clamp(min=2**-24)
    dither = torch.rand_like(blocks)
    levels = (blocks / steps).add_(3.5).add_(dither).floor_()
    return levels.sub_(3).sub_(dither).mul_(steps).view(values.shape)


def compute_direction(matrices: Tensor, precision: str, fit: str = "4") -> Tensor:
    orthogonalize = (
        partial(orthogonalize_int8, fit=fit) if precision == "int8" else orthogonalize_bf16
    )
    is_tall = matrices.shape[1] > matrices.shape[2]
    direction = orthogonalize(matrices.mT).mT if is_tall else orthogonalize(matrices)
    direction = direction * (0.2 * math.sqrt(max(matrices.shape[1:])))
    return round_direction(direction) if precision == "int8" else direction
