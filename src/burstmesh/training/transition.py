"""One optimizer step over a complete gradient: its record, and its application."""

from collections.abc import Sequence

from burstmesh.model.layout import BLOCK_SIZE, LOSS_INDEX, Chunk
from burstmesh.runtime import Buffer
from burstmesh.training import optimizer
from burstmesh.training.fixed_point import get_losses
from burstmesh.training.record import StepRecord, extend_fingerprint, hash_bytes
from burstmesh.training.state import TrainingState, get_checksum


class Transition:
    """The step from `state` by `gradient`, the finished gradient chunks by gradient index.

    Only `apply` and `apply_chunk` change the state. Different chunks may run concurrently.
    """

    def __init__(
        self,
        state: TrainingState,
        gradient: Sequence[Buffer],
        square_sums: Sequence[float] | None = None,
    ) -> None:
        """`square_sums` holds `measure_chunk` of every chunk, if the caller has computed it."""
        self.state = state
        self.gradient = gradient
        if square_sums is None:
            square_sums = [
                optimizer.measure_chunk(state, chunk, self._get_uses(chunk))
                for chunk in state.layout.chunks
            ]
        self.update = optimizer.plan_update(state, square_sums)
        self.chunk_hashes = [b""] * len(state.layout.chunks)
        self.exponent_hashes = [b""] * len(state.layout.chunks)

    def preview_chunk(self, chunk: Chunk) -> Buffer:
        """Return the next step's weight buffer of `chunk`, and note the chunk's next hashes."""
        uses = self._get_uses(chunk)
        chunk_hash, weights = optimizer.preview_chunk(self.state, self.update, chunk, uses)
        self.chunk_hashes[chunk.index] = chunk_hash
        self.exponent_hashes[chunk.index] = hash_bytes(weights[-chunk.size // BLOCK_SIZE :])
        return weights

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
            checksum=get_checksum(update.step, update.clip_factor, self.chunk_hashes),
        )

    def apply(self) -> None:
        for chunk in self.state.layout.chunks:
            self.apply_chunk(chunk)
        optimizer.finish_update(self.state, self.update)

    def apply_chunk(self, chunk: Chunk) -> None:
        optimizer.apply_chunk(self.state, self.update, chunk, self._get_uses(chunk))

    def _get_uses(self, chunk: Chunk) -> list[Buffer]:
        indices = self.state.layout.chunk_gradient_indices[chunk.index]
        return [self.gradient[index] for index in indices]
