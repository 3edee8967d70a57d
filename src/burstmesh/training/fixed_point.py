"""Conversion of gradients and losses to integers, whose sums do not depend on their order."""

from __future__ import annotations  # Nested functions would evaluate theirs for each chunk.

import math
from collections.abc import Sequence

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from burstmesh.config.run import EvaluationConfig, RunConfig
from burstmesh.data.shard_rows import ShardRow
from burstmesh.kernels.selected import kernels
from burstmesh.model.layout import BLOCK_SIZE, GradientChunk
from burstmesh.runtime import Buffer
from burstmesh.training.codec import (
    add_packed,
    pack,
    reduce_terms,
    unpack,
    unpack_floats,
    write_packed,
)
from burstmesh.training.wide_sums import WideSum, get_even_bits, is_wide, split_digits

SUM_LIMIT = 2.0**60
"""The bound on a sum over all shards. Eight uses of a tied tensor then fit in 64 bits."""

LOSS_QUANTUM = 2.0**-24

_OUT_OF_RANGE = -2


class GradientRangeError(Exception):
    """A shard's gradient or loss is not finite, or its loss is too large for fixed point."""

    def __init__(self, shard: int) -> None:
        super().__init__(shard)
        self.shard = shard

    def __str__(self) -> str:
        return f"the gradient or loss of shard {self.shard} is not finite or is too large"


def quantize_gradient(
    run: RunConfig,
    step: int,
    shard: int,
    gradient_chunk: GradientChunk,
    gradient: NDArray[np.float32],
    exponents: NDArray[np.int8],
    addend: Buffer = b"",
) -> Buffer:
    """Return `addend` plus `gradient` rounded stochastically to units of 2^`exponents`.

    The result is a wide sum if `gradient` needs more than one digit, or if `addend` is one.
    """
    key = derive_key(run, step, shard, gradient_chunk)
    even_bits = get_even_bits(run.get_settings(step).batch.sequences)
    limit = float(1 << even_bits - 1)
    has_wide_addend = is_wide(addend)
    try:
        packed = _round_values(gradient, exponents, key, limit, b"" if has_wide_addend else addend)
        if not has_wide_addend:
            return packed
    except OverflowError:
        if not np.isfinite(gradient).all():
            raise GradientRangeError(shard) from None
        packed = _round_wide(gradient, exponents, key, even_bits).to_bytes()
    return add_packed([packed, addend], gradient.size) if addend else packed


def _round_values(
    values: NDArray[np.float32], exponents: NDArray[np.int8], key: int, limit: float, addend: Buffer
) -> Buffer:
    """Raise OverflowError unless every magnitude is below `limit` quanta."""

    def write_sum(output: NDArray[np.uint8]) -> float:
        result = kernels.quantize_gradient(output, values, exponents, key, limit, addend)
        if result == _OUT_OF_RANGE:
            raise OverflowError
        return result

    return write_packed(values.size, write_sum)


def _round_wide(
    gradient: NDArray[np.float32], exponents: NDArray[np.int8], key: int, even_bits: int
) -> WideSum:
    levels, *digits = split_digits(gradient, exponents, even_bits)
    even, odd = (_round_values(d, np.zeros_like(exponents), key, SUM_LIMIT, b"") for d in digits)
    return WideSum(even_bits, levels, (even, odd))


def get_finish_shift(settings: RunConfig) -> int:
    """Return the number of low bits that `finish_chunk` rounds off: log2(sqrt(shard count))."""
    return (settings.batch.sequences.bit_length() - 1) // 2


def get_gradient_shift(run: RunConfig, step: int) -> int:
    """Return how much higher the exponents of a finished gradient are than the state's."""
    return get_finish_shift(run.get_settings(step)) - run.get_quantum_shift(step)


def finish_chunk(
    run: RunConfig,
    step: int,
    gradient_chunk: GradientChunk,
    packed: Buffer,
    is_scalar: bool = False,
) -> Buffer:
    """Return the form of the complete sum `packed` that peers exchange, store and apply.

    The low bits of a complete sum hold only the shards' rounding noise, so they are rounded off
    stochastically. The loss stays exact, and so does a wide sum that exceeds SUM_LIMIT.
    `is_scalar` gives the same result with other instructions.
    """
    if gradient_chunk.chunk is None:
        return packed
    if is_wide(packed):
        if np.abs(unpack_floats(packed, gradient_chunk.size)).max() > SUM_LIMIT:
            return packed
        packed = pack(unpack(packed, gradient_chunk.size))
    key = derive_key(run, step, -1, gradient_chunk)
    shift = get_finish_shift(run.get_settings(step))
    return add_packed([packed], gradient_chunk.size, shift, key, is_scalar)


def combine_uses(
    settings: RunConfig, packed: Sequence[Buffer], exponents: NDArray[np.int8]
) -> tuple[NDArray[np.int8], list[Buffer]]:
    """Return the exponents and the terms with which a kernel reads the finished uses of a chunk.

    Wide sums become one ordinary term, with 24 bits for the largest value of each block. Their
    values saturate near 2^96, far above the 2^64 at which a float32 norm becomes infinite.
    """
    size = exponents.size * BLOCK_SIZE
    if not any(map(is_wide, packed)):
        return exponents, reduce_terms(packed, size)
    values, divisor = np.zeros(size), 1 << get_finish_shift(settings)
    for use in packed:
        values += unpack_floats(use, size) / divisor if is_wide(use) else unpack(use, size)
    blocks = values.reshape(-1, BLOCK_SIZE)
    shifts = np.maximum(np.frexp(np.abs(blocks).max(axis=1))[1] - 24, 0)
    term = pack(np.rint(np.ldexp(blocks, -shifts[:, None])).astype(np.int64).reshape(-1))
    return np.minimum(exponents + shifts, 72).astype(np.int8), reduce_terms([term], size)


def quantize_loss(
    run: RunConfig,
    step: int,
    shard: int,
    summed_token_loss: float,
    addend: Buffer = b"",
    row: ShardRow | None = None,
) -> Buffer:
    """Return the packed loss chunk `addend` plus the training or held-out loss of `shard`.

    The loss is multiplied by the loss weight of the shard's `row`.
    """
    scaled = float(summed_token_loss) / LOSS_QUANTUM
    settings = run.get_settings(step)
    sequence_count, evaluation = settings.batch.sequences, settings.evaluation
    # The limits of 2^20 held-out shards add up to less than 2^63, so their count is not needed.
    limit = SUM_LIMIT / (2 * max(sequence_count, shard + 1))
    if row and row.loss_weight != 1:
        # One shard can hold all targets, so its limit is proportional to its share of them.
        scaled *= row.loss_weight
        row_count = (
            evaluation.sequences if evaluation and shard >= sequence_count else sequence_count
        )
        share = row.loss_weight * row.target_count / (row_count * settings.model.context_length)
        limit = SUM_LIMIT / 2 * share + 1
    if not math.fabs(scaled) < limit:
        raise GradientRangeError(shard)
    values = np.zeros(BLOCK_SIZE, np.int64)
    index = int(shard >= sequence_count)
    if index and evaluation:
        index += (shard - sequence_count) // evaluation.sequences
    values[index] = round(scaled)
    return add_packed([pack(values), addend], BLOCK_SIZE)


def get_losses(settings: RunConfig, packed: Buffer) -> tuple[float, float | dict[str, float]]:
    """Return the mean training and held-out token losses. Without held-out shards that is 0.

    With `evaluation.sources`, the held-out losses are given by source name.
    """
    training, *held_out = map(int, unpack(packed, BLOCK_SIZE))
    scale = LOSS_QUANTUM / settings.model.context_length
    evaluation = settings.evaluation or EvaluationConfig()
    losses = [total * scale / evaluation.sequences for total in held_out]
    by_name = {source.name: losses[index] for index, source in enumerate(evaluation.sources or ())}
    return training * scale / settings.batch.sequences, by_name or losses[0]


def derive_key(run: RunConfig, step: int, shard: int, gradient_chunk: GradientChunk) -> int:
    """Return the 32-bit key of the rounding generator."""
    label = b"%d %d %d %d" % (run.seed, step, shard, gradient_chunk.record_index)
    return int.from_bytes(blake3(label).digest(4), "little")
