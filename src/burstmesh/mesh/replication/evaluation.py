"""Computes the record that a gradient gives, and the next step's weights, without any change."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import partial

from burstmesh.mesh.replication.verified_state import VerifiedState
from burstmesh.model.layout import Chunk
from burstmesh.runtime import Buffer
from burstmesh.training.muon import EarlyDirections
from burstmesh.training.transition import Transition
from burstmesh.training.versions import WeightVersion


@dataclass(eq=False)
class PendingVersion:
    """The stored weight version that an evaluation is computing, for the shards of `step`."""

    step: int
    buffers: list[Buffer] = field(default_factory=list)
    """Of the chunks so far. Their inputs are not verified yet."""
    on_buffer: Callable[[int, Buffer], None] = lambda *_: None
    """Receives the index and the buffer of each further chunk."""
    version: WeightVersion | None = None
    """Set once the evaluation is verified."""


class Evaluator:
    """Evaluates the candidate gradients of one step, whose chunks `packed_chunks` holds by hash."""

    def __init__(self, verified: VerifiedState, packed_chunks: Mapping[bytes, Buffer]) -> None:
        self._verified = verified
        self._layout = verified.state.layout
        self._packed_chunks = packed_chunks
        self._early = EarlyDirections(verified.state)
        self._square_sums: dict[tuple[int, tuple[bytes, ...]], float] = {}
        self._requested_keys: set[tuple[int, tuple[bytes, ...]]] = set()
        self._digests: tuple[bytes, ...] | None = None
        """The gradient that is waiting for its norm."""
        self._missing_keys: set[tuple[int, tuple[bytes, ...]]] = set()
        self._on_weights: Callable[[Chunk, Buffer], None] = lambda *_: None
        self._on_verified: Callable[[Transition], None] = lambda _: None

    def measure_chunk(self, chunk: Chunk, digests: tuple[bytes, ...]) -> None:
        """Start on the gradient norm. `digests` holds the hashes of the uses of `chunk`."""
        key = (chunk.index, digests)
        if key not in self._requested_keys:
            self._requested_keys.add(key)
            packed = [self._packed_chunks[digest] for digest in digests]
            self._verified.measure_chunk(chunk, packed, partial(self._add_square_sum, key, packed))

    def evaluate_gradient(
        self,
        digests: tuple[bytes, ...],
        on_weights: Callable[[Chunk, Buffer], None],
        on_verified: Callable[[Transition], None],
    ) -> None:
        """Preview every chunk, in order. This replaces a gradient that has not got that far."""
        keys = self._list_keys(digests)
        self._digests, self._on_weights, self._on_verified = digests, on_weights, on_verified
        self._missing_keys = set(keys) - self._square_sums.keys()
        for index, chunk_digests in keys:
            self.measure_chunk(self._layout.chunks[index], chunk_digests)
        self._start_preview()

    def _add_square_sum(
        self, key: tuple[int, tuple[bytes, ...]], uses: list[Buffer], square_sum: float
    ) -> None:
        self._square_sums[key] = square_sum
        self._missing_keys.discard(key)
        chunk = self._layout.chunks[key[0]]
        self._verified.compute_directions(self._early.add_chunk(chunk, uses, square_sum))
        self._start_preview()

    def _start_preview(self) -> None:
        if self._digests is None or self._missing_keys:
            return
        digests, self._digests = self._digests, None
        gradient = [self._packed_chunks[digest] for digest in digests]
        square_sums = [self._square_sums[key] for key in self._list_keys(digests)]
        transition = Transition(self._verified.state, gradient, square_sums, self._early.directions)
        self._early.directions.clear()
        on_verified = partial(self._on_verified, transition)
        self._verified.preview_transition(transition, digests, self._on_weights, on_verified)

    def _list_keys(self, digests: tuple[bytes, ...]) -> list[tuple[int, tuple[bytes, ...]]]:
        return [
            (chunk_index, tuple(digests[index] for index in indices))
            for chunk_index, indices in enumerate(self._layout.chunk_gradient_indices)
        ]
