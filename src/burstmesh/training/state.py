"""The training state, its checksum, and the quantum exponents that derive from it."""

import math
import struct
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from burstmesh.config.run import Precision, RunConfig
from burstmesh.model.layout import BLOCK_SIZE, Chunk, Layout
from burstmesh.model.stage import Floats
from burstmesh.runtime import Buffer
from burstmesh.training.schedule import get_bias_correction

NUMERICS_VERSION = 1
"""Changes whenever a packed gradient or a checksum would, for the same run config."""

RESOLUTION = 64
"""Adam's denominator divided by the quantum of a complete sum, under mixed precision."""

FULL_PRECISION_FACTOR = 1 << 12

MIN_EXPONENT = -46
"""Leaves room for a sequence's mean gradient of 2^14 in a block whose second moment is zero."""

MAX_EXPONENT = -16
"""Keeps the square of any 64-bit sum finite in fp32."""

FLUSH_THRESHOLD = 2.0**-100
"""Smaller magnitudes are stored as zero, so that no result depends on denormal handling."""


class QuantumRule(NamedTuple):
    """Derives Adam's denominators, and from them the quanta, from one state's second moment."""

    root_scale: float
    eps: float
    quantum_scale: float

    def compute_denominators(self, second_moment: Floats) -> Floats:
        return np.sqrt(second_moment) * np.float32(self.root_scale) + np.float32(self.eps)

    def compute_exponents(self, denominators: Floats) -> NDArray[np.int8]:
        """Return round(log2(geometric mean * quantum_scale)) for each block.

        The bits of a positive float approximate its logarithm, so their mean is a geometric mean.
        """
        mean_bits = (denominators.view(np.int32).reshape(-1, BLOCK_SIZE) // BLOCK_SIZE).sum(axis=1)
        scale_bits = int(np.float32(self.quantum_scale).view(np.int32))
        exponents = ((mean_bits + scale_bits + (1 << 22)) >> 23) - 2 * 127
        return np.asarray(exponents.clip(MIN_EXPONENT, MAX_EXPONENT), np.int8)


def create_quantum_rule(run: RunConfig, step: int, clip_factor: float) -> QuantumRule:
    """Return the rule of state `step`, which gives the quanta of step `step` + 1."""
    eps = max(run.optimizer.eps, FLUSH_THRESHOLD)
    scale = 1.0 / (math.sqrt(run.batch.sequences) * clip_factor)
    if run.precision == "full":
        scale /= FULL_PRECISION_FACTOR
    if step == 0:
        return QuantumRule(1.0, eps, scale)
    correction = get_bias_correction(run.optimizer.betas[1], step)
    return QuantumRule(1.0 / math.sqrt(correction), eps, scale / RESOLUTION)


class TrainingState:
    """The weights and Adam's moments after `step` steps, as flat arrays in layout order."""

    def __init__(self, run: RunConfig, layout: Layout, weights: Floats) -> None:
        """Create state 0, which takes ownership of `weights`."""
        self.run = run
        self.layout = layout
        self.step = 0
        self.clip_factor = 1.0
        """See `Update.clip_factor`."""
        self.weights = weights
        self.first_moment = np.zeros(layout.size, np.float32)
        self.second_moment = np.zeros(layout.size, np.float32)
        self.exponents = np.empty(layout.size // BLOCK_SIZE, np.int8)
        """The quantum exponents of step `step` + 1, derived by `refresh`."""
        self.refresh()

    def refresh(self) -> None:
        """Derive `exponents`, after the caller has set the arrays, `step` and `clip_factor`."""
        rule = create_quantum_rule(self.run, self.step, self.clip_factor)
        for chunk in self.layout.chunks:
            denominators = rule.compute_denominators(self.get_arrays(chunk)[2])
            self.get_exponents(chunk)[:] = rule.compute_exponents(denominators)

    def get_arrays(self, chunk: Chunk) -> tuple[Floats, Floats, Floats]:
        """Return views of the weights, first moment and second moment of `chunk`."""
        span = slice(chunk.offset, chunk.offset + chunk.size)
        return self.weights[span], self.first_moment[span], self.second_moment[span]

    def get_exponents(self, chunk: Chunk) -> NDArray[np.int8]:
        start = chunk.offset // BLOCK_SIZE
        return self.exponents[start : start + chunk.size // BLOCK_SIZE]

    def hash_chunk(self, chunk: Chunk) -> bytes:
        return hash_arrays(self.get_arrays(chunk))

    def build_weights(self, chunk: Chunk) -> Buffer:
        """Return the weight buffer of `chunk` for step `step` + 1."""
        weights = self.get_arrays(chunk)[0]
        return encode_weights(chunk, self.run.precision, weights, self.get_exponents(chunk))


def hash_arrays(arrays: Iterable[Floats]) -> bytes:
    hasher = blake3()
    for array in arrays:
        hasher.update(array.view(np.uint8).data)
    return hasher.digest()


def encode_weights(
    chunk: Chunk, precision: Precision, weights: Floats, exponents: NDArray[np.int8]
) -> Buffer:
    if precision == "full":
        return weights.tobytes() + exponents.tobytes()
    bits = weights[: chunk.matrix_size].view(np.uint32)
    matrices = ((bits + 0x7FFF + (bits >> 16 & 1)) >> 16).astype(np.uint16)
    return b"".join([matrices.data, weights[chunk.matrix_size :].data, exponents.data])


def get_checksum(step: int, clip_factor: float, chunk_hashes: Iterable[bytes]) -> bytes:
    return blake3(struct.pack("<Qd", step, clip_factor) + b"".join(chunk_hashes)).digest()
