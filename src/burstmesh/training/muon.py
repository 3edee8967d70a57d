"""Muon's directions of one step. Each is computed once, by the first thread that needs it."""

import math
import operator
import threading
from collections import deque
from collections.abc import Callable, Sequence
from itertools import chain

import numpy as np

from burstmesh.kernels.selected import kernels
from burstmesh.memory import allocate_buffer
from burstmesh.model.layout import BLOCK_SIZE, Chunk
from burstmesh.model.matrices import MuonMatrix, Piece
from burstmesh.runtime import Buffer
from burstmesh.training.codec import check_result, get_scratch
from burstmesh.training.optimizer import Update, plan_update
from burstmesh.training.orthogonalization import Bf16, orthogonalize
from burstmesh.training.state import TrainingState

_ADAMW_RMS = 0.2
"""The typical root mean square of AdamW's direction, which Muon's is scaled to."""


class Direction:
    """The direction of one matrix. It reads the momentum, so no piece may be applied before it."""

    def __init__(
        self,
        state: TrainingState,
        update: Update,
        matrix: MuonMatrix,
        get_uses: Callable[[Chunk], Sequence[Buffer]],
    ) -> None:
        self.matrix = matrix
        self._state = state
        self._update = update
        self._uses = [get_uses(piece.chunk) for piece in matrix.pieces]
        self._lock = threading.Lock()
        self._values: dict[int, Bf16] | None = None
        """Views of one array, by chunk index. Removing the last one frees the array."""

    def has_same_inputs(self, other: "Direction") -> bool:
        first, second = self._update, other._update
        return (
            (first.step, first.finish_shift) == (second.step, second.finish_shift)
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
        values = allocate_buffer(2 * math.prod(matrix.shape)).view(np.uint16)
        for (chunk, span, matrix_span), uses in zip(matrix.pieces, self._uses, strict=True):
            first_block, offset = divmod(span.start, BLOCK_SIZE)
            block_count = -(-span.stop // BLOCK_SIZE) - first_block
            exponents, terms = update.combine_uses(chunk, uses)
            blend = get_scratch(2 * block_count * BLOCK_SIZE).view(np.uint16)
            inputs = self._state.get_arrays(chunk)[1], exponents, update.muon_coefficients
            result = kernels.blend_momentum(
                blend, *inputs, first_block, update.finish_shift, *terms
            )
            check_result(result, chunk.size)
            values[matrix_span] = blend[offset : offset + span.stop - span.start]
        scale = _ADAMW_RMS * math.sqrt(max(matrix.shape))
        orthogonalize(values.reshape(matrix.shape), update.settings.optimizer.ns_steps, scale)
        return {piece.chunk.index: values[piece.matrix_span] for piece in matrix.pieces}


class EarlyDirections:
    """The directions of the matrices whose chunks have arrived, in case the step is not clipped."""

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
        matrices = [
            matrix
            for matrix in self._chunk_matrices.get(chunk.index, ())
            if all(piece.chunk.index in self._uses for piece in matrix.pieces)
        ]
        if not matrices:
            return []
        update = plan_update(self._state, list(self._square_sums.values()))
        if update.gradient_scale < 1:
            self.directions.clear()
            return []
        added = [Direction(self._state, update, m, lambda c: self._uses[c.index]) for m in matrices]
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
        values = np.zeros(chunk.matrix_size, np.uint16)
        for direction, piece in self._pieces[chunk.index]:
            self._wait_for(direction)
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
