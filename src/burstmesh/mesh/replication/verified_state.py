"""The passes over the training state, each of which checks the memory that it has read.

A pass checks its inputs after it has used them, so a bit that flips before or during a job is
detected before the pass's results count. All jobs on one chunk run on one queue, in
submission order. Passes therefore need no barrier between them, while different chunks run
concurrently. A direction of Muon reads several chunks, so it is created only after `measure_chunk`
has finished for each of them.
"""

import weakref
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from burstmesh.errors import ProtocolError
from burstmesh.memory import (
    SpillError,
    check_spill_files,
    explain_lost_pages,
    has_spill_files,
    retain_buffer,
)
from burstmesh.model.layout import Chunk
from burstmesh.runtime import Buffer, ResultT, Runtime
from burstmesh.storage.snapshots import SnapshotHeader, compute_header
from burstmesh.training.batches import Parts, compute_hashes
from burstmesh.training.muon import Direction
from burstmesh.training.optimizer import measure_chunk
from burstmesh.training.record import hash_bytes
from burstmesh.training.state import TrainingState
from burstmesh.training.transition import Transition
from burstmesh.training.versions import WeightVersion

QUEUE_COUNT = 6
"""The threads of a pass. On a busy peer, each waits for the GIL longer than a chunk takes."""
DIRECTION_QUEUE_COUNT = 7
"""The threads that compute Muon's directions. Those of a preview join them while they wait."""
CHANGED_CHUNK_FAULT = "a gradient chunk has changed in memory"


class CorruptMemoryError(Exception):
    """Data in this process's memory no longer has its hash."""


class VerifiedState:
    """After `close`, or the first call of `on_corruption`, no further callback runs."""

    def __init__(
        self, runtime: Runtime, state: TrainingState, on_corruption: Callable[[str], None]
    ) -> None:
        """Hashes all of `state`, on the calling thread."""
        self.state = state
        self.header = compute_header(state)
        """The hashes that the chunks have once every submitted job has run."""
        self.is_changed_initial_state = state.is_changed_initial_state()
        """No record has the checksum of state 0. It is checked after `header` has its hashes."""
        self._runtime = runtime
        self._chunks = state.layout.chunks
        self._on_corruption = on_corruption
        self._exponent_copies = [state.compute_exponents(c).tobytes() for c in self._chunks]
        """No checksum covers the exponents, so these come from a second derivation."""
        self._is_closed = False
        queue_count = min(DIRECTION_QUEUE_COUNT, len(state.muon_matrices))
        self._direction_queues = [f"direction-{index}" for index in range(queue_count)]
        self._idle_queues = self._direction_queues.copy()
        self._pending_directions: deque[weakref.ref[Direction]] = deque()
        """All direction threads take from it, since the matrices differ in cost."""

    def measure_chunk(
        self, chunk: Chunk, packed: Sequence[Buffer], on_done: Callable[[float], None]
    ) -> None:
        """The preview checks the inputs of this job."""
        self._submit_job(chunk, partial(measure_chunk, self.state, chunk, packed), on_done)

    def compute_directions(self, directions: Sequence[Direction]) -> None:
        """The preview checks their inputs. One that nobody refers to any more is skipped.

        These precede any backlog: gradients arrive last stage first, and the pool needs the weights
        first stage first.
        """
        self._pending_directions.extendleft(map(weakref.ref, reversed(directions)))
        for _ in range(min(len(self._pending_directions), len(self._idle_queues))):
            queue = self._idle_queues.pop()
            on_done = partial(self._release_direction_queue, queue)
            self._runtime.submit(queue, self._drain_directions, on_done, self._handle_error)

    def preview_transition(
        self,
        transition: Transition,
        digests: Sequence[bytes],
        on_weights: Callable[[Chunk, Buffer], None],
        on_verified: Callable[[], None],
    ) -> None:
        """`digests` holds the hashes of `transition.gradient`. `on_weights` gets its version.

        Hashing the inputs takes as long as the rest, so it is a second pass. Nothing that is
        computed from the weights may count before `on_verified`.
        """
        verify_chunk = self._create_verifier()

        def preview_chunk(chunk: Chunk) -> Buffer:
            weights = transition.preview_chunk(chunk)
            return transition.versions[-1].get_buffer(chunk) if transition.versions else weights

        def verify_inputs(chunk: Chunk) -> None:
            indices = self.state.layout.chunk_gradient_indices[chunk.index]
            verify_chunk(chunk, [(transition.gradient[i], digests[i]) for i in indices])

        def finish_chunk(chunk: Chunk, _: None) -> None:
            if chunk is self._chunks[-1] and has_spill_files():  # No hash covers the directions.
                self._submit_job(chunk, check_spill_files, lambda _: on_verified())
            elif chunk is self._chunks[-1]:
                on_verified()

        self.compute_directions(transition.directions)
        self._run_pass(preview_chunk, on_weights)
        self._run_pass(verify_inputs, finish_chunk)

    def build_weights(self, on_weights: Callable[[Chunk, Buffer, bytes], None]) -> None:
        """`on_weights` also gets the hash of a second conversion of its chunk."""
        verify_chunk = self._create_verifier()

        def build_chunk(chunk: Chunk) -> tuple[Buffer, bytes]:
            weights = retain_buffer(self.state.encode_chunk(chunk))
            buffer_hash = hash_bytes(self.state.encode_chunk(chunk))
            verify_chunk(chunk)
            return weights, buffer_hash

        self._run_pass(build_chunk, lambda chunk, result: on_weights(chunk, *result))

    def verify_chunks(self) -> None:
        self._run_pass(self._create_verifier(), lambda chunk, _: None)

    def apply_transition(self, transition: Transition, on_done: Callable[[], None]) -> None:
        """The next pass compares the result with the hashes from the preview of `transition`."""

        def apply_chunk(chunk: Chunk) -> None:
            transition.apply_chunk(chunk)
            self._exponent_copies[chunk.index] = transition.exponent_copies[chunk.index]

        def finish_chunk(chunk: Chunk, _: None) -> None:
            if chunk is self._chunks[-1]:
                on_done()

        self.header = SnapshotHeader.from_transition(transition)
        transition.advance_step()
        self._run_pass(apply_chunk, finish_chunk)

    def close(self, on_idle: Callable[[], None] = lambda: None) -> None:
        """Skip the queued jobs, and call `on_idle` once none is running."""
        self._is_closed = True
        busy_queues = [*map(_get_queue, range(QUEUE_COUNT)), *self._direction_queues]

        def mark_idle(queue: str, _: None) -> None:
            busy_queues.remove(queue)
            if not busy_queues:
                on_idle()

        for queue in busy_queues.copy():
            self._runtime.submit(queue, lambda: None, partial(mark_idle, queue))

    def _drain_directions(self) -> None:
        while not self._is_closed:
            try:
                reference = self._pending_directions.popleft()
            except IndexError:
                return
            if direction := reference():
                direction.compute_values()

    def _release_direction_queue(self, queue: str, _: None) -> None:
        self._idle_queues.append(queue)
        if not self._is_closed:
            self.compute_directions(())  # Some may have been added since the job ended.

    def _run_pass(
        self, function: Callable[[Chunk], ResultT], on_result: Callable[[Chunk, ResultT], None]
    ) -> None:
        """Pass the results to `on_result` in chunk order."""
        results: dict[int, ResultT] = {}
        next_index = 0

        def add_result(index: int, result: ResultT) -> None:
            nonlocal next_index
            results[index] = result
            while next_index in results and not self._is_closed:
                next_index += 1
                on_result(self._chunks[next_index - 1], results.pop(next_index - 1))

        for chunk in self._chunks:
            self._submit_job(chunk, partial(function, chunk), partial(add_result, chunk.index))

    def _submit_job(
        self, chunk: Chunk, function: Callable[[], ResultT], on_done: Callable[[ResultT], None]
    ) -> None:
        def run_job() -> Any:
            with explain_lost_pages():
                return None if self._is_closed else function()

        def finish_job(result: ResultT) -> None:
            if not self._is_closed:
                on_done(result)

        self._runtime.submit(_get_queue(chunk.index), run_job, finish_job, self._handle_error)

    def _handle_error(self, error: Exception) -> None:
        # Every gradient chunk was well-formed when it arrived, so ProtocolError is corruption too.
        if not isinstance(error, CorruptMemoryError | ProtocolError | SpillError):
            raise error
        if not self._is_closed:
            self._is_closed = True
            self._on_corruption(str(error))

    def _create_verifier(self) -> Callable[..., None]:
        """Return the check for jobs that are submitted now, which a later commit leaves valid."""
        return partial(self._verify_chunk, self.header, self.state.versions)

    def _verify_chunk(
        self,
        header: SnapshotHeader,
        versions: Sequence[WeightVersion],
        chunk: Chunk,
        uses: Sequence[tuple[Buffer, bytes]] = (),
    ) -> None:
        """`uses` holds gradient chunks and their hashes."""
        inputs: list[Parts] = [self.state.get_arrays(chunk)]
        inputs += [[version.get_buffer(chunk)] for version in versions]
        expected = [header.chunk_hashes[chunk.index]]
        expected += [version.chunk_hashes[chunk.index] for version in versions]
        hashes = compute_hashes([*inputs, *([packed] for packed, _ in uses)])
        if (
            hashes[: len(expected)] != expected
            or self.state.get_exponents(chunk).tobytes() != self._exponent_copies[chunk.index]
        ):
            detail = f"chunk {chunk.index} of the state of step {header.step} has changed in memory"
            raise CorruptMemoryError(detail)
        if hashes[len(expected) :] != [digest for _, digest in uses]:
            raise CorruptMemoryError(CHANGED_CHUNK_FAULT)


def _get_queue(index: int) -> str:
    return f"state-{index % QUEUE_COUNT}"
