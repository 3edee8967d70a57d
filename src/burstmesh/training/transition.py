"""One optimizer step over a complete gradient: its record, and its application."""

from collections.abc import Callable, Mapping, Sequence
from functools import partial

import numpy as np
from numpy.typing import NDArray

from burstmesh.memory import retain_buffer
from burstmesh.model.layout import LOSS_INDEX, Chunk
from burstmesh.model.matrices import MuonMatrix
from burstmesh.model.stage import Floats
from burstmesh.runtime import Buffer
from burstmesh.training import optimizer
from burstmesh.training.batches import request_hash
from burstmesh.training.fixed_point import get_losses
from burstmesh.training.muon import Direction, DirectionReader
from burstmesh.training.orthogonalization import Bf16
from burstmesh.training.record import StepRecord, extend_fingerprint
from burstmesh.training.state import TrainingState, get_checksum, map_chunks
from burstmesh.training.versions import WeightVersion, encode_weights


class Transition:
    """The step from `state` by `gradient`, the finished gradient chunks by gradient index.

    Only `apply`, `apply_chunk` and `advance_step` change the state. Different chunks may run
    concurrently.
    """

    def __init__(
        self,
        state: TrainingState,
        gradient: Sequence[Buffer],
        square_sums: Sequence[float] | None = None,
        early_directions: Mapping[MuonMatrix, Direction] | None = None,
    ) -> None:
        """`square_sums` holds `measure_chunk` of every chunk, if the caller has computed it."""
        self.state = state
        self.gradient = gradient
        if square_sums is None:
            square_sums = map_chunks(
                lambda chunk: optimizer.measure_chunk(state, chunk, self._get_uses(chunk)),
                state.layout,
            )
        self.update = optimizer.plan_update(state, square_sums)
        self.directions = []
        """Muon's. Any thread may compute them before a chunk needs them."""
        for matrix in state.muon_matrices:
            direction = Direction(state, matrix, self._get_uses, square_sums, self.update)
            early = (early_directions or {}).get(matrix)
            self.directions.append(
                early if early and early.has_same_inputs(direction) else direction
            )
        self._direction_reader = DirectionReader(self.directions)
        self.chunk_hashes = [b""] * len(state.layout.chunks)
        self.exponent_copies = [b""] * len(state.layout.chunks)
        self.buffer_hashes = [b""] * len(state.layout.chunks)
        """Without a delay, of a second conversion of each result of `preview_chunk`."""
        self.versions: tuple[WeightVersion, ...] = ()
        """The next state's. Previewing or applying a chunk sets its buffers."""
        if state.run.get_settings(self.update.step).optimizer.gradient_delay:
            first, second = (WeightVersion(state.layout, state.run.precision) for _ in range(2))
            self.versions = (state.versions[-1] if state.versions else first, second)

    def preview_chunk(self, chunk: Chunk) -> Buffer:
        """Return the next step's weight buffer of `chunk`, and note the chunk's next hashes."""
        state, uses = self.state, self._get_uses(chunk)
        read_direction = self._wait_for_direction(chunk, is_last_use=False)
        hashes = []

        def hash_buffer(weights: Floats, exponents: NDArray[np.int8]) -> None:
            """It reads `weights` before the chunk's hash does, so a later change shows too."""
            if self.versions:
                previous = state.get_arrays(chunk)[0]
                hashes.append(self.versions[-1].predict_buffer(chunk, previous, weights, exponents))
            else:
                buffer = encode_weights(chunk, state.run.precision, weights, exponents)
                hashes.append(request_hash([buffer]))

        chunk_hash, weights, exponents = optimizer.preview_chunk(
            state, self.update, chunk, uses, read_direction, hash_buffer
        )
        self.chunk_hashes[chunk.index] = chunk_hash
        self.exponent_copies[chunk.index] = exponents.tobytes()
        if not self.versions:
            self.buffer_hashes[chunk.index] = bytes(*hashes)
            return retain_buffer(encode_weights(chunk, state.run.precision, weights, exponents))
        self._store_previous_version(chunk)
        self.versions[-1].finish_buffer(chunk, *hashes)
        return self.versions[0].get_buffer(chunk)

    def list_hashes(self) -> list[bytes]:
        """Return the hashes that the next checksum covers, after every chunk has been previewed."""
        return self.chunk_hashes + [h for version in self.versions for h in version.chunk_hashes]

    def build_record(
        self, fingerprint: bytes, parent_hash: bytes, digests: tuple[bytes, ...]
    ) -> StepRecord:
        """Return the step's record, after every chunk has been previewed.

        `fingerprint` is the run's. The record also holds the amendments of `state.run`.
        `digests` has the hash of each chunk of `gradient`.
        """
        update = self.update
        run = self.state.run.get_settings(update.step)
        shard_count = run.get_shard_count(update.step)
        loss, held_out_loss = get_losses(run, self.gradient[LOSS_INDEX])
        return StepRecord(
            step=update.step,
            parent_hash=parent_hash,
            fingerprint=extend_fingerprint(fingerprint, self.state.run.amendments),
            shard_count=shard_count,
            gradient_hashes=self.state.layout.convert_to_record_order(digests),
            loss=loss,
            held_out_result=held_out_loss if shard_count > run.batch.sequences else None,
            gradient_norm=update.gradient_norm,
            learning_rate=update.learning_rate,
            checksum=get_checksum(update.step, update.clip_factor, self.list_hashes()),
        )

    def apply(self) -> None:
        map_chunks(self.apply_chunk, self.state.layout)
        self.advance_step()

    def apply_chunk(self, chunk: Chunk) -> None:
        state, previous_weights = self.state, None
        weights = state.get_arrays(chunk)[0]
        if self.versions and not self.versions[-1].get_buffer(chunk):
            self._store_previous_version(chunk)
            previous_weights = weights.copy()
        read_direction = self._wait_for_direction(chunk, is_last_use=True)
        optimizer.apply_chunk(state, self.update, chunk, self._get_uses(chunk), read_direction)
        if previous_weights is not None:
            version, exponents = self.versions[-1], state.get_exponents(chunk)
            version_hash = version.predict_buffer(chunk, previous_weights, weights, exponents)
            version.finish_buffer(chunk, version_hash)

    def advance_step(self) -> None:
        """Set the state's scalars and versions, once every chunk is previewed or applied."""
        optimizer.finish_update(self.state, self.update)
        self.state.versions = self.versions

    def _store_previous_version(self, chunk: Chunk) -> None:
        """The first step with a delay stores the version that it has used, for the next one."""
        if not self.versions[0].get_buffer(chunk):
            self.versions[0].set_buffer(chunk, self.state.encode_chunk(chunk))

    def _wait_for_direction(self, chunk: Chunk, is_last_use: bool) -> Callable[[], Bf16 | None]:
        self._direction_reader.wait_for_chunk(chunk)
        return partial(self._direction_reader.read_chunk, chunk, is_last_use)

    def _get_uses(self, chunk: Chunk) -> list[Buffer]:
        indices = self.state.layout.chunk_gradient_indices[chunk.index]
        return [self.gradient[index] for index in indices]
