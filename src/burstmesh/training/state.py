"""The training state, its checksum, and the quantum exponents that derive from it."""

import math
import struct
from collections.abc import Callable, Iterable, Sequence
from itertools import accumulate

import numpy as np
from blake3 import blake3
from msgspec.structs import replace
from numpy.typing import NDArray

from burstmesh.config.run import DEFAULT_RESOLUTION, Amendments, RunConfig
from burstmesh.data.parallel import get_core_count, map_in_threads
from burstmesh.kernels.selected import kernels
from burstmesh.memory import allocate_state_array
from burstmesh.model.layout import BLOCK_SIZE, Chunk, Layout
from burstmesh.model.matrices import list_muon_matrices, list_muon_sizes
from burstmesh.model.stage import Floats
from burstmesh.runtime import Buffer, ResultT
from burstmesh.training.schedule import get_bias_correction
from burstmesh.training.versions import WeightVersion, encode_weights

FULL_PRECISION_FACTOR = 1 << 14

MIN_EXPONENT = -46
"""Can still represent a sequence's mean gradient of 2^14 in a block whose second moment is zero."""

MAX_EXPONENT = -4
"""Keeps the square of any 64-bit sum finite in fp32."""

FLUSH_THRESHOLD = 2.0**-100
"""Smaller magnitudes are stored as zero, so that no result depends on denormal handling."""

MAX_QUANTUM_EPS = 1e-8
"""A larger `eps` does not coarsen the quantum, since rounding noise also enters the norm."""

MIN_VALUES_PER_THREAD = 1 << 22
MAX_THREAD_COUNT = 8


def map_chunks(function: Callable[[Chunk], ResultT], layout: Layout) -> list[ResultT]:
    """Run a blocking pass over a whole state, on several threads if the state is large."""
    thread_count = min(MAX_THREAD_COUNT, get_core_count(), layout.size // MIN_VALUES_PER_THREAD)
    if thread_count <= 1:
        return list(map(function, layout.chunks))
    return list(map_in_threads(function, layout.chunks, thread_count))


def get_denominator_eps(run: RunConfig) -> float:
    """Return the `eps` of the update. It is at least any root that a flushed moment can hide."""
    if run.numerics_version < 4:
        return max(run.optimizer.eps, FLUSH_THRESHOLD)
    return max(run.optimizer.eps, math.sqrt(FLUSH_THRESHOLD / (1 - run.optimizer.betas[1])))


def get_quantum_eps(run: RunConfig) -> float:
    eps = get_denominator_eps(run)
    return eps if run.numerics_version < 4 else min(eps, MAX_QUANTUM_EPS)


def create_quantum_rule(run: RunConfig, step: int, clip_factor: float, eps: float) -> Floats:
    """Return the scalars that derive the quanta of weight version `step` from state `step`.

    Adam's denominator is sqrt(second moment) * root_scale + eps. A block's exponent is
    round(log2(the geometric mean of its denominators * quantum_scale)).

    The batch size is that of `step`, so that no state depends on a later amendment.
    """
    root_scale = 1.0
    quantum_scale = 1.0 / (math.sqrt(run.get_settings(step).batch.sequences) * abs(clip_factor))
    if run.precision == "full":
        quantum_scale /= FULL_PRECISION_FACTOR
    if step > 0:
        root_scale /= math.sqrt(get_bias_correction(run.optimizer.betas[1], step))
        quantum_scale /= DEFAULT_RESOLUTION
    return np.array([root_scale, eps, quantum_scale, MIN_EXPONENT, MAX_EXPONENT], np.float32)


def list_state_bytes(run: RunConfig, layout: Layout) -> list[int]:
    """Return the total size of `TrainingState.get_arrays` for each chunk."""
    sizes = zip(layout.chunks, _list_second_moment_sizes(run, layout), strict=True)
    return [4 * (2 * chunk.size + size) for chunk, size in sizes]


def list_array_sizes(run: RunConfig, layout: Layout) -> list[int]:
    """Return the number of values of the weights, the first moment and the second moment."""
    return [layout.size, layout.size, sum(_list_second_moment_sizes(run, layout))]


def _list_second_moment_sizes(run: RunConfig, layout: Layout) -> list[int]:
    """Muon needs a second moment only for the quantum, so it keeps the mean of each block."""
    sizes = zip(layout.chunks, list_muon_sizes(run, layout), strict=True)
    return [muon_size // BLOCK_SIZE + chunk.size - muon_size for chunk, muon_size in sizes]


class TrainingState:
    """The weights and both moments after `step` steps, as flat arrays in layout order."""

    placeholder_reason = ""
    """Why zeros stand for the weights of state 0. Nothing may be computed from them."""
    initial_weights_hash = ""
    """The hexadecimal `hash_arrays` of the weights of state 0, if its creator knows that."""

    def __init__(
        self, run: RunConfig, layout: Layout, weights: Floats, moments: Sequence[Floats] = ()
    ) -> None:
        """Create state 0, which takes ownership of `weights`, and of both `moments` if given."""
        self.run = run
        self.layout = layout
        self.step = 0
        self.clip_factor = 1.0
        """See `Update.clip_factor`."""
        self.weights = weights
        sizes = list_array_sizes(run, layout)[1:]
        self.first_moment, self.second_moment = moments or map(allocate_state_array, sizes)
        self._second_offsets = list(accumulate(_list_second_moment_sizes(run, layout), initial=0))
        self.muon_matrices = list_muon_matrices(run, layout)
        self.exponents = np.empty(layout.size // BLOCK_SIZE, np.int8)
        """The quantum exponents of weight version `step`, set by `derive_exponents`."""
        self.versions: tuple[WeightVersion, ...] = ()
        """The stored queue of weight versions. Step `step` + 1 uses the first, if there is one."""
        self.derive_exponents()

    @property
    def next_version(self) -> "WeightVersion | TrainingState":
        """The holder of the exponents of step `step` + 1."""
        return self.versions[0] if self.versions else self

    def derive_exponents(self) -> None:
        """Set `exponents`, after the caller has set the arrays, `step` and `clip_factor`."""
        rule = self._create_quantum_rule()
        for chunk in self.layout.chunks:
            kernels.derive_exponents(self.get_exponents(chunk), self.get_arrays(chunk)[2], rule)

    def compute_exponents(self, chunk: Chunk) -> NDArray[np.int8]:
        """Return what `get_exponents` should, without reading `exponents`."""
        exponents = np.empty(chunk.size // BLOCK_SIZE, np.int8)
        kernels.derive_exponents(exponents, self.get_arrays(chunk)[2], self._create_quantum_rule())
        return exponents

    def set_amendments(self, amendments: Amendments) -> None:
        """The amendments up to `step` must be those with which the state was computed."""
        self.run = replace(self.run, amendments=amendments)

    def release_arrays(self) -> None:
        """Free the memory of a state that is being replaced, whoever still refers to it."""
        self.weights = self.first_moment = self.second_moment = np.empty(0, np.float32)
        self.versions = ()

    def get_arrays(self, chunk: Chunk) -> tuple[Floats, Floats, Floats]:
        """Return views of the weights, first moment and second moment of `chunk`."""
        span = slice(chunk.offset, chunk.offset + chunk.size)
        start, end = self._second_offsets[chunk.index : chunk.index + 2]
        return self.weights[span], self.first_moment[span], self.second_moment[start:end]

    def get_exponents(self, chunk: Chunk) -> NDArray[np.int8]:
        start = chunk.offset // BLOCK_SIZE
        return self.exponents[start : start + chunk.size // BLOCK_SIZE]

    def is_changed_initial_state(self) -> bool:
        """Return whether this is state 0, with other values than it was created with."""
        if self.step or not self.initial_weights_hash:
            return False
        has_moments = any(m.view(np.uint32).any() for m in (self.first_moment, self.second_moment))
        return has_moments or hash_arrays([self.weights]).hex() != self.initial_weights_hash

    def hash_chunk(self, chunk: Chunk) -> bytes:
        return hash_arrays(self.get_arrays(chunk))

    def build_weights(self, chunk: Chunk) -> Buffer:
        """Return the weight buffer of `chunk` for step `step` + 1."""
        return self.versions[0].get_buffer(chunk) if self.versions else self.encode_chunk(chunk)

    def encode_chunk(self, chunk: Chunk) -> Buffer:
        """Return the weight buffer of the master weights of `chunk`."""
        weights = self.get_arrays(chunk)[0]
        return encode_weights(chunk, self.run.precision, weights, self.get_exponents(chunk))

    def _create_quantum_rule(self) -> Floats:
        return create_quantum_rule(self.run, self.step, self.clip_factor, get_quantum_eps(self.run))


def hash_arrays(arrays: Iterable[Floats]) -> bytes:
    hasher = blake3()
    for array in arrays:
        hasher.update(array.view(np.uint8).data)
    return hasher.digest()


def get_checksum(step: int, clip_factor: float, chunk_hashes: Iterable[bytes]) -> bytes:
    return blake3(struct.pack("<Qd", step, clip_factor) + b"".join(chunk_hashes)).digest()
