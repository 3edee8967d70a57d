"""The known-answer test: a digest of the kernels' results on fixed inputs.

It takes a few milliseconds. A CPU, emulator or compiler whose arithmetic differs in any bit gives
another digest, and its instruction set is not used.
"""

import itertools
import math
from collections.abc import Iterator
from types import ModuleType
from typing import Any

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

EXPECTED_DIGEST = "7ae52256f6e8f727465952470cff834f"

_LENGTH, _WIDTH, _HEAD_SIZE = 37, 68, 34
_PRODUCT_SHAPES = (32, 112, 576), (37, 70, 601)
"""Rows, columns and depth. Both have two chains. Whole tiles accumulate in the output, and partial
ones in a buffer."""
_TRANSPOSE_A, _TRANSPOSE_B, _QUANTIZE, _SHARE_B, _IS_LOWER, _HAS_7_BITS = 1, 2, 8, 16, 64, 128


def compute_digest(kernels: ModuleType) -> str:
    hasher = blake3()
    for is_bf16 in (True, False):
        for result in _run_layers(kernels, is_bf16):
            hasher.update(result.tobytes())
    for result in itertools.chain(_run_products(kernels), _run_numerics(kernels)):
        hasher.update(result.tobytes())
    return hasher.hexdigest(16)


def _create_values(seed: str, is_bf16: bool, *shape: int) -> NDArray[Any]:
    """Return values of random sign and mantissa, with magnitudes from 2^-7 to 2."""
    bits = np.frombuffer(blake3(seed.encode()).digest(4 * math.prod(shape)), "<u4").reshape(shape)
    bits = bits & 0x83FFFFFF | 0x3C000000
    return np.asarray((bits >> 16).astype(np.uint16) if is_bf16 else bits.view(np.float32))


def _run_layers(kernels: ModuleType, is_bf16: bool) -> Iterator[NDArray[Any]]:
    workspace, cache = np.empty(1 << 18, np.uint8), bytearray()
    inputs = _create_values("inputs", False, _LENGTH, _WIDTH)
    weight = _create_values("weight", is_bf16, 2 * _WIDTH, _WIDTH)
    vectors = _create_values("vectors", False, 2, _WIDTH)
    normalized, attended = np.zeros((2, _LENGTH, _WIDTH), weight.dtype)
    qkv, gradient = np.zeros((2, _LENGTH, 2 * _WIDTH), weight.dtype)
    logits, normalizers = np.zeros_like(inputs), np.zeros((2, _LENGTH), np.float32)
    summaries, targets = np.zeros((_LENGTH, 3), np.float32), np.arange(_LENGTH, dtype=np.int32)
    rotations = _create_values("rotations", False, 2, _LENGTH, _HEAD_SIZE // 2)

    kernels.normalize(normalized, inputs, *vectors, 1e-5)
    kernels.multiply(gradient, normalized, weight, workspace, 2, None, None, qkv, cache)
    kernels.multiply(gradient, normalized, weight, workspace, 6, None, None, qkv, cache)
    kernels.rotate(qkv, *rotations, 1)
    kernels.attend(qkv, attended, normalizers, _HEAD_SIZE, workspace)
    kernels.apply_swiglu(normalized, gradient)
    kernels.attend_backward(qkv, attended, normalizers, _HEAD_SIZE, workspace, normalized, gradient)
    kernels.apply_swiglu_backward(attended, gradient)
    kernels.multiply(logits, gradient, weight, workspace, 0, vectors[0], inputs, None, cache)
    yield from (qkv, gradient, logits)
    kernels.exponentiate_logits(attended, logits, summaries, targets)
    has_target = np.ones(_LENGTH, bool)
    yield np.array(kernels.sum_token_losses(normalizers[0], summaries, has_target))
    kernels.differentiate_logits(attended, summaries, targets, normalizers[0], 0.3, has_target, 0)
    kernels.normalize_backward(
        logits, inputs, attended, None, rotations.ravel()[:_WIDTH], *vectors, 1e-5
    )
    yield from (logits, vectors)


def _run_products(kernels: ModuleType) -> Iterator[NDArray[Any]]:
    """Cover each transposition and output mode: all pairs in int8, and each once otherwise."""
    workspace = np.empty(1 << 19, np.uint8)
    values = _create_values("a", False, 1 << 15), _create_values("b", True, 1 << 17)

    def read_matrix(is_bf16: bool, offset: int, shape: tuple[int, ...]) -> NDArray[Any]:
        return values[is_bf16][offset : offset + math.prod(shape)].reshape(shape)

    for (rows, columns, depth), transposes, (index, mode) in itertools.product(
        _PRODUCT_SHAPES, range(4), enumerate(["overwrite", "bf16", "lower", "accumulate"])
    ):
        a_shape = (depth, rows) if transposes & _TRANSPOSE_A else (rows, depth)
        b_shape = (columns, depth) if transposes & _TRANSPOSE_B else (depth, columns)
        a, b = read_matrix(index < 2, 0, a_shape), read_matrix(True, 1 << 15, b_shape)
        flags = transposes | {"lower": _IS_LOWER, "accumulate": _SHARE_B}.get(mode, 0)
        other_formats = (0, _QUANTIZE | _HAS_7_BITS) if transposes == index else ()
        for format_flag in (_QUANTIZE, *other_formats):
            output = read_matrix(mode == "bf16", 1, (rows, columns)).copy()
            addend = output if mode == "accumulate" else None
            kernels.multiply(
                output, a, b, workspace, flags | format_flag, None, addend, None, bytearray()
            )
            yield np.tril(output) if mode == "lower" else output


def _run_numerics(kernels: ModuleType) -> Iterator[NDArray[Any]]:
    exponents = np.array([-4, -12, -25, -46], np.int8)  # From narrow to wide blocks.
    size = 64 * exponents.size
    gradient, weights, first_moment, second_moment = _create_values("numerics", False, 4, size)
    state = (weights, first_moment, np.abs(second_moment, out=second_moment), exponents)
    quantized, finished = np.zeros((2, 9 * size), np.uint8)
    byte_count = kernels.quantize_gradient(quantized, gradient, exponents, 1, 2.0**50, b"")
    byte_count = kernels.add_packed(finished, size, 2, 1, *[quantized[: int(byte_count)]] * 8)
    packed = finished[: int(byte_count)]
    terms = [packed, *[b""] * 7]
    yield from (packed, np.array(kernels.sum_packed_squares(exponents, 2, *terms)))
    coefficients = np.array([77, 231, 25, 243, 13, 253, 3, 1], np.float32) / 256
    rule = np.array([7, 2.0**-20, 2.0**-10, -46, -4], np.float32)
    kernels.update_adamw(*state, *state, coefficients, rule, 128, 2, *terms)
    yield from state
    direction = np.zeros(size, np.uint16)
    kernels.blend_momentum(direction, first_moment, exponents, coefficients, 0, 2, *terms)
    sums = weights.reshape(16, 16)
    kernels.symmetrize(direction.reshape(16, 16), sums, 0.3, direction.reshape(16, 16), 0.7, 1.1)
    records = np.zeros(25 * exponents.size, np.uint8)
    kernels.round_direction(records, direction[3:], 0.7, 5)
    yield from (direction, records)
    kernels.read_direction(direction[:-9], records, 2, 5)
    kernels.update_muon(*state[:3], *state, coefficients, direction, 2, *terms)
    yield from state
    digest = np.zeros(32, np.uint8)
    kernels.hash_parts(digest, packed, _create_values("hashed", False, 9000), weights)
    yield digest
