"""AdamW with global-norm clipping, from correctly rounded operations in a fixed order.

A step is `measure_chunk` for every chunk, `plan_update`, `apply_chunk` for every chunk, and
`finish_update`. `packed` is always the results of `finish_chunk` for the uses of one chunk. Calls
for different chunks may run concurrently.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from burstmesh.kernels.selected import kernels
from burstmesh.model.layout import BLOCK_SIZE, Chunk
from burstmesh.model.stage import Floats
from burstmesh.runtime import Buffer
from burstmesh.training.codec import check_result, get_scratch
from burstmesh.training.fixed_point import combine_uses, get_gradient_shift
from burstmesh.training.schedule import get_bias_correction, get_learning_rate
from burstmesh.training.state import (
    FLUSH_THRESHOLD,
    MAX_EXPONENT,
    TrainingState,
    create_quantum_rule,
    get_denominator_eps,
    get_quantum_eps,
    hash_arrays,
)

CLIP_FACTOR_DECAYS = {2: 0.5, 3: 0.99, 4: 1.0, 5: 1.0}
"""The minimum ratio of `clip_factor` to its previous value, by numerics version.

A factor that is too small adds rounding error to the first step after a gradient spike, while one
that is too large only adds bits (journal/numerics-version-3.md). From version 4 on it stays 1.
"""


@dataclass(frozen=True)
class Update:
    """The scalars of one step."""

    step: int
    learning_rate: float
    get_exponents: Callable[[Chunk], NDArray[np.int8]]
    """Those of the step's weight version. With `finish_shift`, they decode its gradient."""
    finish_shift: int
    gradient_norm: float
    gradient_scale: float
    """The factor by which clipping multiplies the gradient."""
    clip_factor: float
    """The next state's `clip_factor`, which divides the quantum: `gradient_scale`, with its
    decrease limited by CLIP_FACTOR_DECAYS."""
    coefficients: Floats
    """The fields of `Coefficients` in kernels/c/numerics.h."""
    denominator_rule: Floats
    """`quantum_rule` with the `eps` of Adam's denominator."""
    quantum_rule: Floats


def measure_chunk(state: TrainingState, chunk: Chunk, packed: Sequence[Buffer]) -> float:
    """Return the sum of the squares of the gradient of `chunk`."""
    step, exponents = state.step + 1, state.next_version.get_exponents(chunk)
    exponents, terms = combine_uses(state.run.get_settings(step), packed, exponents)
    excess = max(0, int(exponents.max()) - MAX_EXPONENT)  # The kernel squares in float32.
    shift = get_gradient_shift(state.run, step) - excess
    square_sum = check_result(kernels.sum_packed_squares(exponents, shift, *terms), chunk.size)
    return math.ldexp(square_sum, 2 * excess)


def plan_update(state: TrainingState, square_sums: Sequence[float]) -> Update:
    step = state.step + 1
    run = state.run.get_settings(step)
    gradient_norm = math.sqrt(math.fsum(square_sums))
    gradient_scale = min(1.0, run.optimizer.clip_norm / (gradient_norm + 1e-6))
    clip_factor = max(gradient_scale, state.clip_factor * CLIP_FACTOR_DECAYS[run.numerics_version])
    learning_rate = get_learning_rate(state.run, step)
    beta1, beta2 = run.optimizer.betas
    decay = 1 - learning_rate * run.optimizer.weight_decay
    step_size = learning_rate / get_bias_correction(beta1, step)
    coefficients = [gradient_scale, beta1, 1 - beta1, beta2, 1 - beta2, decay, step_size]
    return Update(
        step=step,
        learning_rate=learning_rate,
        get_exponents=state.next_version.get_exponents,
        finish_shift=get_gradient_shift(state.run, step),
        gradient_norm=gradient_norm,
        gradient_scale=gradient_scale,
        clip_factor=clip_factor,
        coefficients=np.array([*coefficients, FLUSH_THRESHOLD], np.float32),
        denominator_rule=create_quantum_rule(run, step, clip_factor, get_denominator_eps(run)),
        quantum_rule=create_quantum_rule(run, step, clip_factor, get_quantum_eps(run)),
    )


def preview_chunk(
    state: TrainingState, update: Update, chunk: Chunk, packed: Sequence[Buffer]
) -> tuple[bytes, Floats, NDArray[np.int8]]:
    """Return the hash, weights and exponents that `chunk` will have, without changing `state`.

    The weights are in the thread's scratch memory.
    """
    arrays = get_scratch(12 * chunk.size).view(np.float32).reshape(3, -1)
    exponents = np.empty(chunk.size // BLOCK_SIZE, np.int8)
    _update_chunk(state, update, chunk, packed, [*arrays, exponents])
    return hash_arrays([arrays.reshape(-1)]), arrays[0], exponents


def apply_chunk(
    state: TrainingState, update: Update, chunk: Chunk, packed: Sequence[Buffer]
) -> None:
    outputs = (*state.get_arrays(chunk), state.get_exponents(chunk))
    _update_chunk(state, update, chunk, packed, outputs)


def finish_update(state: TrainingState, update: Update) -> None:
    state.step = update.step
    state.clip_factor = update.clip_factor


def _update_chunk(
    state: TrainingState,
    update: Update,
    chunk: Chunk,
    packed: Sequence[Buffer],
    outputs: Sequence[NDArray[Any]],
) -> None:
    """Write the weights, both moments and the exponents of `chunk` after `update` to `outputs`."""
    settings = state.run.get_settings(update.step)
    gradient_exponents, terms = combine_uses(settings, packed, update.get_exponents(chunk))
    result = kernels.update_adamw(
        *outputs,
        *state.get_arrays(chunk),
        gradient_exponents,
        update.coefficients,
        update.denominator_rule,
        chunk.matrix_size,
        update.finish_shift,
        *terms,
    )
    check_result(result, chunk.size)
    # The kernel derives the exponents from the denominators, which suffices for the usual eps.
    if not np.array_equal(update.quantum_rule, update.denominator_rule):
        *_, second_moment, exponents = outputs
        kernels.derive_exponents(exponents, second_moment, update.quantum_rule)
