"""AdamW with global-norm clipping, from correctly rounded operations in a fixed order.

A step is `measure_chunk` for every chunk, `plan_update`, `apply_chunk` for every chunk, and
`finish_update`. `packed` is always the results of `finish_chunk` for the uses of one chunk. Calls
for different chunks may run concurrently.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from burstmesh.model.layout import BLOCK_SIZE, Chunk
from burstmesh.model.stage import Floats
from burstmesh.runtime import Buffer
from burstmesh.training.codec import unpack_sum
from burstmesh.training.fixed_point import get_finish_shift
from burstmesh.training.schedule import get_bias_correction, get_learning_rate
from burstmesh.training.state import (
    FLUSH_THRESHOLD,
    QuantumRule,
    TrainingState,
    create_quantum_rule,
    encode_weights,
    hash_arrays,
)


@dataclass(frozen=True)
class Update:
    """The scalars of one step."""

    step: int
    learning_rate: float
    gradient_norm: float
    gradient_scale: float
    """The factor by which clipping multiplies the gradient."""
    clip_factor: float
    """The next state's `clip_factor`, which divides the quantum: `gradient_scale`, but at least
    half the previous value, so that one loss spike cannot make the next quantum coarse."""
    step_size: float
    quantum_rule: QuantumRule


def measure_chunk(state: TrainingState, chunk: Chunk, packed: Sequence[Buffer]) -> float:
    """Return the sum of the squares of the gradient of `chunk`."""
    squares = np.square(_decode_gradient(state, chunk, packed)).reshape(-1, 4, 16)
    lanes = (squares[:, 0] + squares[:, 1]) + (squares[:, 2] + squares[:, 3])
    return float(np.add.accumulate(np.add.accumulate(lanes, dtype=np.float64)[-1])[-1])


def plan_update(state: TrainingState, square_sums: Sequence[float]) -> Update:
    run, step = state.run, state.step + 1
    gradient_norm = math.sqrt(math.fsum(square_sums))
    gradient_scale = min(1.0, run.optimizer.clip_norm / (gradient_norm + 1e-6))
    clip_factor = max(gradient_scale, state.clip_factor / 2)
    learning_rate = get_learning_rate(run, step)
    return Update(
        step=step,
        learning_rate=learning_rate,
        gradient_norm=gradient_norm,
        gradient_scale=gradient_scale,
        clip_factor=clip_factor,
        step_size=learning_rate / get_bias_correction(run.optimizer.betas[0], step),
        quantum_rule=create_quantum_rule(run, step, clip_factor),
    )


def preview_chunk(
    state: TrainingState, update: Update, chunk: Chunk, packed: Sequence[Buffer]
) -> tuple[bytes, Buffer]:
    """Return the hash and weight buffer that `chunk` will have, without changing `state`."""
    arrays, exponents = _compute_chunk(state, update, chunk, packed)
    return hash_arrays(arrays), encode_weights(chunk, state.run.precision, arrays[0], exponents)


def apply_chunk(
    state: TrainingState, update: Update, chunk: Chunk, packed: Sequence[Buffer]
) -> None:
    arrays, state.get_exponents(chunk)[:] = _compute_chunk(state, update, chunk, packed)
    for destination, array in zip(state.get_arrays(chunk), arrays, strict=True):
        destination[:] = array


def finish_update(state: TrainingState, update: Update) -> None:
    state.step = update.step
    state.clip_factor = update.clip_factor


def _decode_gradient(state: TrainingState, chunk: Chunk, packed: Sequence[Buffer]) -> Floats:
    values = unpack_sum(packed, chunk.size).astype(np.float64).astype(np.float32)
    exponents = state.get_exponents(chunk).astype(np.int32) + get_finish_shift(state.run)
    quanta = np.ldexp(np.float32(1), exponents)
    return np.asarray(values.reshape(-1, BLOCK_SIZE) * quanta[:, None]).reshape(-1)


def _compute_chunk(
    state: TrainingState, update: Update, chunk: Chunk, packed: Sequence[Buffer]
) -> tuple[list[Floats], NDArray[np.int8]]:
    """Return the three arrays and the exponents of `chunk` after `update`."""
    optimizer = state.run.optimizer
    beta1, beta2 = optimizer.betas
    weights, first, second = state.get_arrays(chunk)
    gradient = _decode_gradient(state, chunk, packed) * np.float32(update.gradient_scale)
    first = _flush_tiny(first * np.float32(beta1) + gradient * np.float32(1 - beta1))
    second = _flush_tiny(second * np.float32(beta2) + gradient * gradient * np.float32(1 - beta2))
    denominators = update.quantum_rule.compute_denominators(second)
    weights = weights.copy()
    weights[: chunk.matrix_size] *= np.float32(1 - update.learning_rate * optimizer.weight_decay)
    weights = _flush_tiny(weights - first / denominators * np.float32(update.step_size))
    return [weights, first, second], update.quantum_rule.compute_exponents(denominators)


def _flush_tiny(values: Floats) -> Floats:
    values[np.abs(values) < FLUSH_THRESHOLD] = 0
    return values
