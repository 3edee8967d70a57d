"""Muon's directions of one step. Each is computed once, by the first thread that needs it."""

import math
import operator
import threading
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from itertools import chain

import numpy as np
from blake3 import blake3

from burstmesh.config.run import MuonPrecision
from burstmesh.kernels.selected import kernels
from burstmesh.memory import Bytes, allocate_buffer
from burstmesh.model.layout import BLOCK_SIZE, Chunk
from burstmesh.model.matrices import MuonMatrix, Piece
from burstmesh.runtime import Buffer
from burstmesh.training.batches import batch_kernels
from burstmesh.training.optimizer import Update, plan_update
from burstmesh.training.orthogonalization import (
    Bf16,
    has_paired_iterations,
    orthogonalize,
    orthogonalize_int8,
)
from burstmesh.training.schedule import get_bias_correction
from burstmesh.training.state import TrainingState

_ADAMW_RMS = 0.2
"""The typical root mean square of AdamW's direction, which Muon's is scaled to."""
_RECORD_BYTES = 25
"""For each block of a rounded direction: see kernels/c/muon.h."""


def count_direction_bytes(shape: tuple[int, int], precision: MuonPrecision) -> int:
    size = math.prod(shape)
    return -(-size // BLOCK_SIZE) * _RECORD_BYTES if precision == "int8" else 2 * size


def _estimates_clipping(state: TrainingState) -> bool:
    """Return whether the next step's directions substitute an estimate for `gradient_scale`."""
    optimizer = state.run.get_settings(state.step + 1).optimizer
    return state.run.numerics_version < 6 or optimizer.muon_precision == "int8"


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
        self._precision = update.settings.optimizer.muon_precision
        chunk, span, _ = matrix.pieces[0]
        label = b"%d %d %d %d muon" % (state.run.seed, update.step, chunk.index, span.start)
        self._dither_key = int.from_bytes(blake3(label).digest(4), "little")
        self._uses_usual_norm = is_estimated and state.clip_factor < 1
        self._uses = [get_uses(piece.chunk) for piece in matrix.pieces]
        self._lock = threading.Lock()
        self._payloads: dict[int, Bytes] | None = None
        """The direction's bytes, once for each unapplied chunk. Removing the last frees them."""

    def has_same_inputs(self, other: "Direction") -> bool:
        first, second = self._update, other._update
        return (
            (first.step, first.finish_shift) == (second.step, second.finish_shift)
            and self._precision == other._precision
            and self._uses_usual_norm == other._uses_usual_norm
            and np.array_equal(first.muon_coefficients, second.muon_coefficients)
            and all(map(operator.is_, chain(*self._uses), chain(*other._uses)))
        )

    def compute_values(self, waits: bool = False) -> bool:
        """Return False if another thread is computing the values and `waits` is false."""
        if self._payloads is None and self._lock.acquire(waits):
            try:
                if self._payloads is None:
                    indices = (piece.chunk.index for piece in self.matrix.pieces)
                    self._payloads = dict.fromkeys(indices, self._compute_payload())
            finally:
                self._lock.release()
        return self._payloads is not None

    def read_values(self, piece: Piece, is_last_use: bool, output: Bf16 | None = None) -> Bf16:
        """Return the values of `piece`, in `output` if given. A batch sets them at its end."""
        payloads, span = self._payloads or {}, piece.matrix_span
        payload = payloads.pop(piece.chunk.index) if is_last_use else payloads[piece.chunk.index]
        if self._precision == "int8":
            output = np.empty(span.stop - span.start, np.uint16) if output is None else output
            kernels.read_direction(output, payload, span.start, self._dither_key)
        elif output is None:
            output = payload.view(np.uint16)[span]
        else:
            output[:] = payload.view(np.uint16)[span]
        return output

    def _compute_payload(self) -> Bytes:
        shape, settings = self.matrix.shape, self._update.settings
        payload = allocate_buffer(count_direction_bytes(shape, self._precision))
        scale = _ADAMW_RMS * math.sqrt(max(shape))
        if self._precision == "int8":
            self._blend_momentum(values := np.empty(math.prod(shape), np.uint16))
            scale *= orthogonalize_int8(values.reshape(shape))
            kernels.round_direction(payload, values, scale, self._dither_key)
        else:
            self._blend_momentum(values := payload.view(np.uint16))
            is_paired = has_paired_iterations(shape, settings.numerics_version)
            orthogonalize(values.reshape(shape), settings.optimizer.ns_steps, scale, is_paired)
        return payload

    def _blend_momentum(self, values: Bf16) -> None:
        matrix, update = self.matrix, self._update
        coefficients = update.muon_coefficients.copy()
        coefficients[0] = self._estimate_gradient_scale()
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
        """Return the direction of the matrices of `chunk`, or None if AdamW updates them.

        Call `wait_for_chunk` first. Within a batch, the values are set at its end.
        """
        if chunk.index not in self._pieces:
            return None
        pieces = self._pieces[chunk.index]
        if pieces[0][1].chunk_span == slice(0, chunk.matrix_size):
            return pieces[0][0].read_values(pieces[0][1], is_last_use)
        values = np.zeros(chunk.matrix_size, np.uint16)
        for direction, piece in pieces:
            direction.read_values(piece, is_last_use, values[piece.chunk_span])
        return values

    def wait_for_chunk(self, chunk: Chunk) -> None:
        """Consecutive chunks share a matrix, so a thread computes later ones instead of waiting."""
        for direction, _ in self._pieces.get(chunk.index, ()):
            while not direction.compute_values(waits=not self._unclaimed):
                try:
                    later = self._unclaimed.popleft()
                except IndexError:
                    continue
                later.compute_values()
