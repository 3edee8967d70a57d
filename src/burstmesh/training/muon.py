"""Muon's directions of one step. Each is computed once, by the first thread that needs it."""

import math
import operator
import threading
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from itertools import chain

import numpy as np

from burstmesh.kernels.selected import kernels
from burstmesh.memory import allocate_buffer
from burstmesh.model.layout import BLOCK_SIZE, Chunk
from burstmesh.model.matrices import MuonMatrix, Piece
from burstmesh.runtime import Buffer
from burstmesh.training.batches import batch_kernels
from burstmesh.training.optimizer import Update, plan_update
from burstmesh.training.orthogonalization import Bf16, has_paired_iterations, orthogonalize
from burstmesh.training.schedule import get_bias_correction
from burstmesh.training.state import TrainingState

_ADAMW_RMS = 0.2
"""The typical root mean square of AdamW's direction, which Muon's is scaled to."""


def _estimates_clipping(state: TrainingState) -> bool:
    """Return whether the next step's directions substitute an estimate for `gradient_scale`."""
    return state.run.numerics_version < 6


class Direction:
    """The direction of one matrix. It reads the moments, so no piece may be applied before it.

    Except for the exact clipping factor, it depends only on the matrix's own chunks, so a peer
    computes it while others still arrive.
    """

    def __init__(
        self,
        state: TrainingState,
        matrix: MuonMatrix,
        get_uses: Callable[[Chunk], Sequence[Buffer]],
        square_sums: Sequence[float] | Mapping[int, float],
        update: Update | None = None,
    ) -> None:
        """`square_sums` holds `measure_chunk` of the matrix's chunks, by chunk index.

        `update` is the step's, once all chunks have arrived.
        """
        self.matrix = matrix
        self._state = state
        is_estimated = _estimates_clipping(state)
        if is_estimated or not update:  # As if the step's gradient were zero in all other chunks.
            own_sums = [square_sums[piece.chunk.index] for piece in matrix.pieces]
            update = plan_update(state, own_sums, is_partial=True)
        self._update = update
        self._uses_usual_norm = is_estimated and state.clip_factor < 1
        self._uses = [get_uses(piece.chunk) for piece in matrix.pieces]
        self._lock = threading.Lock()
        self._values: dict[int, Bf16] | None = None
        """Views of one array, by chunk index. Removing the last one frees the array."""

    def has_same_inputs(self, other: "Direction") -> bool:
        first, second = self._update, other._update
        return (
            (first.step, first.finish_shift) == (second.step, second.finish_shift)
            and self._uses_usual_norm == other._uses_usual_norm
            and np.array_equal(first.muon_coefficients, second.muon_coefficients)
            and all(map(operator.is_, chain(*self._uses), chain(*other._uses)))
        )

    def compute_values(self, waits: bool = False) -> bool:
        """Return False if another thread is computing the values and `waits` is false."""
        if self._values is None and self._lock.acquire(waits):
            try:
                if self._values is None:
                    self._values = self._orthogonalize_momentum()
            finally:
                self._lock.release()
        return self._values is not None

    def read_values(self, chunk: Chunk, is_last_use: bool) -> Bf16:
        values = self._values or {}
        return values.pop(chunk.index) if is_last_use else values[chunk.index]

    def _orthogonalize_momentum(self) -> dict[int, Bf16]:
        matrix, update = self.matrix, self._update
        coefficients = update.muon_coefficients.copy()
        coefficients[0] = self._estimate_gradient_scale()
        values = allocate_buffer(2 * math.prod(matrix.shape)).view(np.uint16)
        gradients = list(map(update.combine_uses, (p.chunk for p in matrix.pieces), self._uses))
        copies = []
        with batch_kernels():
            for (chunk, span, matrix_span), gradient in zip(matrix.pieces, gradients, strict=True):
                (exponents, terms), (first_block, offset) = gradient, divmod(span.start, BLOCK_SIZE)
                blend = output = values[matrix_span]
                if offset or span.stop % BLOCK_SIZE:  # The kernel writes whole blocks.
                    size = offset + output.size
                    blend = np.empty(size + -size % BLOCK_SIZE, np.uint16)
                    copies.append((output, blend[offset:size]))
                inputs = self._state.get_arrays(chunk)[1], exponents, coefficients
                kernels.blend_momentum(blend, *inputs, first_block, update.finish_shift, *terms)
        for output, blend in copies:
            output[:] = blend
        scale = _ADAMW_RMS * math.sqrt(max(matrix.shape))
        step_count = update.settings.optimizer.ns_steps
        is_paired = has_paired_iterations(matrix.shape, update.settings.numerics_version)
        orthogonalize(values.reshape(matrix.shape), step_count, scale, is_paired)
        return {piece.chunk.index: values[piece.matrix_span] for piece in matrix.pieces}

    def _estimate_gradient_scale(self) -> float:
        """Return the step's `gradient_scale`, or its substitute that needs no other chunk.

        After a clipped step, the substitute also limits the gradient of the matrix's chunks to the
        running root mean square of its clipped norms. See journal/clipped-muon-steps.md.
        """
        update, square_sum = self._update, 0.0
        for chunk, _, _ in self.matrix.pieces if self._uses_usual_norm else ():
            second_moment = self._state.get_arrays(chunk)[2]
            means, others = np.split(second_moment, [chunk.matrix_size // BLOCK_SIZE])
            square_sum += BLOCK_SIZE * kernels.sum_values(means) + kernels.sum_values(others)
        if not square_sum:
            return update.gradient_scale
        correction = get_bias_correction(update.settings.optimizer.betas[1], update.step - 1)
        usual_norm = math.sqrt(square_sum / correction)
        return min(update.gradient_scale, usual_norm / max(usual_norm, update.gradient_norm))


class EarlyDirections:
    """The directions of the matrices whose chunks have arrived."""

    def __init__(self, state: TrainingState) -> None:
        self.directions: dict[MuonMatrix, Direction] = {}
        self._state = state
        self._uses: dict[int, Sequence[Buffer]] = {}
        self._square_sums: dict[int, float] = {}
        self._chunk_matrices: dict[int, list[MuonMatrix]] = {}
        for matrix in state.muon_matrices:
            for piece in matrix.pieces:
                self._chunk_matrices.setdefault(piece.chunk.index, []).append(matrix)

    def add_chunk(self, chunk: Chunk, uses: Sequence[Buffer], square_sum: float) -> list[Direction]:
        """Return the directions that `chunk` completes. Its previous update must be applied."""
        self._uses[chunk.index], self._square_sums[chunk.index] = uses, square_sum
        if self._state.clip_factor < 1 and not _estimates_clipping(self._state):
            return []  # This step is probably clipped too, which would repeat every direction.
        matrices = [
            matrix
            for matrix in self._chunk_matrices.get(chunk.index, ())
            if all(piece.chunk.index in self._uses for piece in matrix.pieces)
        ]
        added = [
            Direction(self._state, matrix, lambda c: self._uses[c.index], self._square_sums)
            for matrix in matrices
        ]
        self.directions |= zip(matrices, added, strict=True)
        return added


class DirectionReader:
    """The directions of all matrices, for threads that update different chunks."""

    def __init__(self, directions: Sequence[Direction]) -> None:
        self._unclaimed = deque(directions)
        self._pieces: dict[int, list[tuple[Direction, Piece]]] = {}
        for direction in directions:
            for piece in direction.matrix.pieces:
                self._pieces.setdefault(piece.chunk.index, []).append((direction, piece))

    def read_chunk(self, chunk: Chunk, is_last_use: bool) -> Bf16 | None:
        """Return the direction of the matrices of `chunk`, or None if AdamW updates them."""
        if chunk.index not in self._pieces:
            return None
        pieces = self._pieces[chunk.index]
        for direction, _ in pieces:
            self._wait_for(direction)
        if pieces[0][1].chunk_span == slice(0, chunk.matrix_size):
            return pieces[0][0].read_values(chunk, is_last_use)
        values = np.zeros(chunk.matrix_size, np.uint16)
        for direction, piece in pieces:
            values[piece.chunk_span] = direction.read_values(chunk, is_last_use)
        return values

    def _wait_for(self, direction: Direction) -> None:
        """Consecutive chunks share a matrix, so a thread computes later ones instead of waiting."""
        while not direction.compute_values(waits=not self._unclaimed):
            try:
                later = self._unclaimed.popleft()
            except IndexError:
                continue
            later.compute_values()
