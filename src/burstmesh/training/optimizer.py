"""AdamW and Muon with global-norm clipping, from correctly rounded operations in a fixed order.

A step is `measure_chunk` for every chunk, `plan_update`, `apply_chunk` for every chunk, and
`finish_update`. `packed` is always the results of `finish_chunk` for the uses of one chunk. Calls
for different chunks may run concurrently. A chunk with matrices of Muon also needs
`read_direction`, from muon.py, which is called within the update's batch of kernels.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from burstmesh.config.run import DEFAULT_RESOLUTION, RunConfig
from burstmesh.kernels.selected import kernels
from burstmesh.model.layout import BLOCK_SIZE, Chunk
from burstmesh.model.stage import Floats
from burstmesh.runtime import Buffer
from burstmesh.training.batches import batch_kernels, request_hash
from burstmesh.training.codec import check_result, get_scratch
from burstmesh.training.fixed_point import combine_uses, get_gradient_shift
from burstmesh.training.orthogonalization import Bf16
from burstmesh.training.schedule import get_bias_correction, get_learning_rate
from burstmesh.training.state import (
    FLUSH_THRESHOLD,
    MAX_EXPONENT,
    TrainingState,
    create_quantum_rule,
    get_denominator_eps,
    get_quantum_eps,
)

CLIP_FACTOR_DECAYS = {2: 0.5, 3: 0.99, 4: 1.0, 5: 1.0, 6: 1.0, 7: 1.0}
"""The minimum ratio of `clip_factor` to its previous value, by numerics version.

A factor that is too small adds rounding error to the first step after a gradient spike, while one
that is too large only adds bits (journal/numerics-version-3.md). From version 4 on, AdamW's
is at least 1.
"""
MUON_CLIP_FACTOR_DECAY = 0.998
"""A spike of 350 steps doubles the quantum (journal/clipped-muon-steps.md)."""
MIN_FIRST_MUON_CLIP_FACTOR = 1 / 32
"""Step 1 has no earlier norm that it could exceed, so its factor applies at once, down to this."""
MIN_GRADIENT_DROP = 2.0
"""Once the norm is this many times below the second moment's root, the quantum follows the norm."""
MAX_GRADIENT_DROP = 2.0**16
GRADIENT_DROP_DECAY = 0.95
"""The decay of a `clip_factor` above 1, so that a single large gradient does not reset it."""


@dataclass(frozen=True)
class Update:
    """The scalars of one step."""

    step: int
    settings: RunConfig
    learning_rate: float
    get_exponents: Callable[[Chunk], NDArray[np.int8]]
    """Those of the step's weight version. With `finish_shift`, they decode its gradient."""
    finish_shift: int
    gradient_norm: float
    gradient_scale: float
    """The factor by which clipping multiplies the gradient."""
    clip_factor: float
    """The next state's `clip_factor`, which divides the quantum: `gradient_scale`, with its
    decrease limited by `_get_min_clip_factor`. After a drop of the norm it is that drop.

    Muon's directions take a value below 1 to mean that the step was clipped, so a clipped step of
    Muon negates any other value. The quantum uses the absolute value.
    """
    coefficients: Floats
    """The fields of `Coefficients` in kernels/c/numerics.h."""
    muon_coefficients: Floats
    denominator_rule: Floats
    """`quantum_rule` with the `eps` of Adam's denominator."""
    quantum_rule: Floats

    def combine_uses(
        self, chunk: Chunk, packed: Sequence[Buffer]
    ) -> tuple[NDArray[np.int8], list[Buffer]]:
        return combine_uses(self.settings, packed, self.get_exponents(chunk))


def measure_chunk(state: TrainingState, chunk: Chunk, packed: Sequence[Buffer]) -> float:
    """Return the sum of the squares of the gradient of `chunk`."""
    step, exponents = state.step + 1, state.next_version.get_exponents(chunk)
    exponents, terms = combine_uses(state.run.get_settings(step), packed, exponents)
    excess = max(0, int(exponents.max()) - MAX_EXPONENT)  # The kernel squares in float32.
    shift = get_gradient_shift(state.run, step) - excess
    square_sum = check_result(kernels.sum_packed_squares(exponents, shift, *terms), chunk.size)
    return math.ldexp(square_sum, 2 * excess)


def plan_update(
    state: TrainingState, square_sums: Sequence[float], is_partial: bool = False
) -> Update:
    """With `is_partial`, `square_sums` lacks chunks, and the result cannot be applied."""
    step = state.step + 1
    run = state.run.get_settings(step)
    gradient_norm = math.sqrt(math.fsum(square_sums))
    gradient_scale = min(1.0, run.optimizer.clip_norm / (gradient_norm + 1e-6))
    clip_factor = max(gradient_scale, _get_min_clip_factor(state))
    if run.numerics_version >= 6 and gradient_norm and not is_partial:
        drop = min(_compute_expected_norm(state) / gradient_norm, MAX_GRADIENT_DROP)
        if drop > MIN_GRADIENT_DROP * gradient_scale:
            clip_factor = max(clip_factor, drop)
    if run.optimizer.name == "muon" and gradient_scale < 1 <= clip_factor:
        clip_factor = -clip_factor
    learning_rate = get_learning_rate(state.run, step)
    beta1, beta2 = run.optimizer.betas
    decay = 1 - learning_rate * run.optimizer.weight_decay
    step_size = learning_rate / get_bias_correction(beta1, step)

    def create_coefficients(beta1: float, step_size: float) -> Floats:
        moments = [beta1, 1 - beta1, beta2, 1 - beta2]
        return np.array([gradient_scale, *moments, decay, step_size, FLUSH_THRESHOLD], np.float32)

    return Update(
        step=step,
        settings=run,
        learning_rate=learning_rate,
        get_exponents=state.next_version.get_exponents,
        finish_shift=get_gradient_shift(state.run, step),
        gradient_norm=gradient_norm,
        gradient_scale=gradient_scale,
        clip_factor=clip_factor,
        coefficients=create_coefficients(beta1, step_size),
        muon_coefficients=create_coefficients(run.optimizer.momentum, learning_rate),
        denominator_rule=create_quantum_rule(run, step, clip_factor, get_denominator_eps(run)),
        quantum_rule=create_quantum_rule(run, step, clip_factor, get_quantum_eps(run)),
    )


def preview_chunk(
    state: TrainingState,
    update: Update,
    chunk: Chunk,
    packed: Sequence[Buffer],
    read_direction: Callable[[], Bf16 | None] = lambda: None,
    on_queued: Callable[[Floats, NDArray[np.int8]], None] = lambda *_: None,
) -> tuple[bytes, Floats, NDArray[np.int8]]:
    """Return the hash, weights and exponents that `chunk` will have, without changing `state`.

    The weights are in the thread's scratch memory. `on_queued` gets them and the exponents within
    the batch of kernels that computes them.
    """
    gradient = update.combine_uses(chunk, packed)
    values = get_scratch(sum(array.nbytes for array in state.get_arrays(chunk))).view(np.float32)
    arrays = values[: chunk.size], values[chunk.size : 2 * chunk.size], values[2 * chunk.size :]
    exponents = np.empty(chunk.size // BLOCK_SIZE, np.int8)
    with batch_kernels():
        _update_chunk(state, update, chunk, *gradient, read_direction(), [*arrays, exponents])
        on_queued(arrays[0], exponents)
        chunk_hash = request_hash([values])
    return bytes(chunk_hash), arrays[0], exponents


def apply_chunk(
    state: TrainingState,
    update: Update,
    chunk: Chunk,
    packed: Sequence[Buffer],
    read_direction: Callable[[], Bf16 | None] = lambda: None,
) -> None:
    outputs = (*state.get_arrays(chunk), state.get_exponents(chunk))
    gradient = update.combine_uses(chunk, packed)
    with batch_kernels():
        _update_chunk(state, update, chunk, *gradient, read_direction(), outputs)


def finish_update(state: TrainingState, update: Update) -> None:
    state.step = update.step
    state.clip_factor = update.clip_factor


def _compute_expected_norm(state: TrainingState) -> float:
    """Return the gradient norm that the quanta of `state` would suit with a `clip_factor` of 1.

    Full precision has finer quanta, so its norm is FULL_PRECISION_FACTOR times lower.
    """
    joined = b"".join(state.get_exponents(chunk).data for chunk in state.layout.chunks)
    counts = np.bincount(np.frombuffer(joined, np.uint8), minlength=256)  # One wait for the GIL.
    exponents = np.arange(256, dtype=np.uint8).view(np.int8).tolist()
    square_sum = math.fsum(map(math.ldexp, counts.tolist(), (2 * e for e in exponents)))
    sequence_count = state.run.get_settings(state.step).batch.sequences
    root = math.sqrt(square_sum * BLOCK_SIZE * sequence_count)
    return root * DEFAULT_RESOLUTION * abs(state.clip_factor)


def _get_min_clip_factor(state: TrainingState) -> float:
    if (factor := abs(state.clip_factor)) > 1:
        return max(1.0, factor * GRADIENT_DROP_DECAY)
    if state.run.optimizer.name != "muon":
        return factor * CLIP_FACTOR_DECAYS[state.run.numerics_version]
    return factor * MUON_CLIP_FACTOR_DECAY if state.step else MIN_FIRST_MUON_CLIP_FACTOR


def _update_chunk(
    state: TrainingState,
    update: Update,
    chunk: Chunk,
    exponents: NDArray[np.int8],
    terms: Sequence[Buffer],
    direction: Bf16 | None,
    outputs: Sequence[NDArray[Any]],
) -> None:
    """Queue the kernels that write the next weights, moments and exponents to `outputs`."""
    inputs, shift, muon_size = state.get_arrays(chunk), update.finish_shift, 0
    if direction is not None:
        arrays = *outputs[:3], *inputs, exponents, update.muon_coefficients, direction
        kernels.update_muon(*arrays, shift, *terms)
        muon_size = direction.size
    if muon_size < chunk.size:
        starts = muon_size, muon_size, muon_size // BLOCK_SIZE, muon_size // BLOCK_SIZE
        kernels.update_adamw(
            *(array[start:] for array, start in zip([*outputs, *inputs], starts * 2, strict=False)),
            exponents,
            update.coefficients,
            update.denominator_rule,
            chunk.matrix_size - muon_size,
            shift,
            *terms,
        )
    # AdamW's kernel derives the exponents from its denominators, which suffices for the usual eps.
    if muon_size or update.quantum_rule.data != update.denominator_rule.data:
        kernels.derive_exponents(outputs[3], outputs[2], update.quantum_rule)
