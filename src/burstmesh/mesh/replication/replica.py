"""A peer's copy of the training state, and the only code that changes it.

A candidate gradient is evaluated in a streaming pass that leaves the state untouched and yields
the step's record and the next step's weights. The state changes only in `commit`, `restore_state`
and `install_snapshot`, to that of a durable record.

The pool receives weights before their checksum is known, under an identifier that is never
reused. The mesh names them by their checksum, so work on miscomputed weights joins no other sum.
mesh/overlap.py publishes the stored versions, which the mesh names by their own hashes.
"""

import logging
import statistics
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Protocol

from msgspec.structs import replace

from burstmesh.config.amendments import find_past_change, get_settings_id
from burstmesh.config.run import Amendments
from burstmesh.errors import MiscomputationError, check_invariant
from burstmesh.memory import SpillError
from burstmesh.mesh import pipeline
from burstmesh.mesh.replication.disk_queue import RETRY_DELAY_S, DiskQueue, is_permission_error
from burstmesh.mesh.replication.evaluation import Evaluator, PendingVersion
from burstmesh.mesh.replication.retention import Retention
from burstmesh.mesh.replication.verified_state import CHANGED_CHUNK_FAULT, VerifiedState
from burstmesh.model.layout import LOSS_INDEX, Chunk
from burstmesh.model.weights import get_weight_bytes
from burstmesh.runtime import Buffer, Runtime
from burstmesh.storage.files import is_retryable_error
from burstmesh.storage.log_entries import StoredData
from burstmesh.storage.snapshots import SnapshotHeader
from burstmesh.storage.store import RestoredState, Store
from burstmesh.training.batches import compute_hashes
from burstmesh.training.partial import StepId
from burstmesh.training.record import ChainHead, StepRecord, hash_bytes
from burstmesh.training.state import TrainingState, get_checksum
from burstmesh.training.transition import Transition
from burstmesh.training.versions import WeightVersion
from burstmesh.transfer.weight_coding import combine_hashes

GRADIENT_SAMPLE_COUNT = 5
RECENT_RECORD_COUNT = 32
MAX_RESTORE_COUNT = 8
"""A peer that miscomputes one committed step after this many restores stops."""

logger = logging.getLogger(__name__)


@dataclass
class Publication:
    """One delivery of a step's weights."""

    pool_step_id: StepId
    step_id: StepId | None
    """Holds the checksum of the weights' state. A preview sets it after the last chunk."""


class ReplicaListener(Protocol):
    def handle_weights(self, publication: Publication, chunk_index: int, weights: Buffer) -> None:
        """Receive the weights of `publication`, chunk by chunk from index 0."""

    def handle_weights_verified(self, pool_step_id: StepId, step_id: StepId) -> None:
        """Receive the checksum of the latest weights, if they were delivered without it."""

    def handle_replica_progress(self) -> None: ...

    def handle_commit(self, record: StepRecord) -> None: ...

    def handle_fault(self) -> None:
        """Drop all work on uncommitted steps, and call `restore_state` until it has started."""

    def handle_restore(self) -> None: ...


@dataclass
class _Candidate:
    digests: tuple[bytes, ...]
    started_at: float
    event_name: str
    publication: Publication | None
    pending_version: PendingVersion | None = None
    transition: Transition | None = None
    record: StepRecord | None = None
    is_synced: bool = False


class Replica:
    def __init__(
        self,
        runtime: Runtime,
        store: Store,
        restored: RestoredState,
        disk: DiskQueue,
        retention: Retention,
        create_initial_state: Callable[[], TrainingState],
        get_wall_time: Callable[[], float],
        listener: ReplicaListener,
    ) -> None:
        self.head = restored.head
        self.recent_records = {self.head.step: store.log.read_complete_record(self.head.step)}
        """Committed records by step, which can be served if their log entries become corrupt."""
        self.run = restored.state.run
        """Has the amendments that the next step's record is expected to hold."""
        self.committed_amendments = self.run.amendments
        self.fault: str | None = None
        """The fault of this machine that the replica has yet to restore itself from."""
        self.fault_count = 0
        """The duration of the latest optimizer pass."""
        self._runtime = runtime
        self._store = store
        self._layout = restored.state.layout
        self._disk = disk
        self._retention = retention
        self._create_initial_state = create_initial_state
        self._get_wall_time = get_wall_time
        self._listener = listener
        self._verified = VerifiedState(runtime, restored.state, self.report_fault)
        self._chunks = {self.step: store.gradients.read_chunks(self.step)}
        self._evaluator = Evaluator(self._verified, self._chunks[self.step])
        self._candidate: _Candidate | None = None
        self._publication: Publication | None = None
        self._publication_count = 0
        self._second_digests: dict[StepId, bytes] = {}
        self._is_changing = False
        """A commit, the installation of a snapshot or a restore is in progress."""
        self._is_applying = False
        # A usual gradient has about half the weights' size. The first two are much larger.
        precision = restored.state.run.precision
        weight_bytes = sum(get_weight_bytes(chunk, precision) for chunk in self._layout.chunks)
        self._gradient_sizes = deque([weight_bytes // 2] * 2, maxlen=GRADIENT_SAMPLE_COUNT)

    @property
    def state(self) -> TrainingState:
        return self._verified.state

    @property
    def gradient_bytes(self) -> int:
        """The expected size of a step's gradient."""
        return statistics.median_low(self._gradient_sizes)

    @property
    def step(self) -> int:
        """The first step that this replica has not committed."""
        return self.head.step + 1

    @property
    def next_step_id(self) -> StepId:
        step_id, versions = self.head.next_step_id, self.state.versions
        return self._add_settings_id(StepId(self.step, versions[0].id) if versions else step_id)

    @property
    def is_busy(self) -> bool:
        """Whether the next commit has to wait."""
        return self._is_state_in_use or self._retention.is_permanent_due(self.head.step)

    @property
    def is_committing(self) -> bool:
        """Whether the next step is being logged, before the head moves to it."""
        return self._is_changing and self._candidate is not None

    @property
    def _is_state_in_use(self) -> bool:
        return self._is_changing or self._is_applying or self._retention.is_reading_state

    @property
    def is_evaluating(self) -> bool:
        candidate = self._candidate
        return candidate is not None and not (candidate.record and candidate.is_synced)

    @property
    def is_in_optimizer_pass(self) -> bool:
        return self._candidate is not None and not self._candidate.record

    @property
    def published_step(self) -> int:
        """The step of the master weights that the listener is receiving or has, or else 0."""
        return self._publication.pool_step_id.step if self._publication else 0

    @property
    def pending_version(self) -> PendingVersion | None:
        """That of the evaluation in progress, once it has its first chunk."""
        pending = self._candidate.pending_version if self._candidate else None
        return pending if pending and pending.buffers and not pending.version else None

    def get_stored_versions(self) -> dict[StepId, WeightVersion]:
        """Return those of the committed state and of the evaluated gradient, oldest step first."""
        transition = self._candidate.transition if self._candidate else None
        if self.fault or (self._is_changing and not transition):
            return {}
        queues = [self.state.versions, transition.versions if transition else ()]
        return pipeline.map_stored_versions(self.run, self.head.step, queues)

    def expect_amendments(self, amendments: Amendments) -> None:
        """Change `run`, unless the state is changing. The committed steps must be unaffected."""
        if self._is_changing or self.fault or amendments == self.run.amendments:
            return
        problem = find_past_change(self.committed_amendments, amendments, self.head.step)
        check_invariant(not problem, f"the amendments of step {self.step} are invalid: {problem}")
        previous_step_id = self.next_step_id
        self.state.set_amendments(amendments)
        self.run = self.state.run
        publication = self._publication
        is_ahead = publication and publication.pool_step_id.step > self.step
        if is_ahead or self.next_step_id != previous_step_id:
            self._publication = None
        self._candidate = None
        self._evaluator = Evaluator(self._verified, self._chunks[self.step])

    def discard_publication(self) -> None:
        self._publication = None

    def discard_candidate(self) -> None:
        """Forget the evaluated gradient and the published weights. The chunks stay available."""
        self._publication = None
        if not self._is_changing:
            self._candidate = None
            self._evaluator = Evaluator(self._verified, self._chunks[self.step])

    def get_chunk(self, step: int, digest: bytes) -> Buffer | None:
        return self._chunks.get(step, {}).get(digest)

    def find_missing(self, step: int, digests: Sequence[bytes]) -> list[bytes]:
        chunks = self._chunks.get(step, {})
        return [digest for digest in digests if digest not in chunks]

    def add_chunk(self, step: int, digest: bytes, packed: Buffer) -> None:
        """Keep a finished chunk, whose hash is `digest`, of an uncommitted step.

        A prefetched chunk stays in memory until its step is one of the next two. On a nearly full
        disk it would take the space of the snapshot that lets earlier gradients be pruned.
        """
        if step >= self.step and not self.fault and self.get_chunk(step, digest) is None:
            self._chunks.setdefault(step, {})[digest] = packed
            if step <= self.step + 1:
                self._write_chunk(step, digest, packed)

    def measure_ahead(self, chunk: Chunk, digests: tuple[bytes, ...]) -> None:
        """Start on the gradient norm while other chunks are still arriving."""
        if not (self._is_changing or self.fault):
            self._evaluator.measure_chunk(chunk, digests)

    def evaluate_gradient(
        self, digests: tuple[bytes, ...], needs_weights: bool
    ) -> StepRecord | None:
        """Return the record that this gradient gives, once it is computed and the gradient durable.

        Until then return None, and start on it if every chunk is here.
        """
        candidate = self._candidate
        if candidate and candidate.digests == digests:
            return candidate.record if candidate.is_synced else None
        if not (self._is_changing or self.find_missing(self.step, digests)):
            self._start_evaluation(digests, needs_weights)
        return None

    def repeat_evaluation(self) -> None:
        """Compute the candidate's record again from its inputs. The pool keeps its weights."""
        if self._candidate and not self._is_changing:
            self._evaluator = Evaluator(self._verified, self._chunks[self.step])
            self._start_evaluation(self._candidate.digests, needs_weights=False, is_repeat=True)

    def get_second_digest(self, step_id: StepId) -> bytes | None:
        """Return the digest of a second conversion, if `step_id` has the latest published weights.

        Stored versions need none, since the checksum covers them.
        """
        return self._second_digests.get(step_id)

    def publish_weights(self) -> None:
        """Pass the master weights to the listener, if the next step uses them.

        It does nothing if the listener has these or later ones.
        """
        step_id, latest = self.next_step_id, self._publication
        if latest and (latest.step_id == step_id or latest.pool_step_id.step > step_id.step):
            return
        if not (self._is_changing or self.state.versions) and self.verify_scalars():
            publication, hashes = self._start_publication(step_id.step, step_id), []

            def deliver_weights(chunk: Chunk, weights: Buffer, buffer_hash: bytes) -> None:
                hashes.append(buffer_hash)
                if publication is self._publication and chunk is self._layout.chunks[-1]:
                    self._second_digests = {step_id: combine_hashes(hashes)}
                self._deliver_weights(publication, chunk, weights)

            self._verified.build_weights(deliver_weights)

    def create_pool_step_id(self, step: int) -> StepId:
        self._publication_count += 1
        return StepId(step, hash_bytes(self.head.record_hash + b"%d" % self._publication_count))

    def commit(self, record: StepRecord) -> None:
        """Log and apply the chosen `record`, which `evaluate_gradient` has just confirmed."""
        transition = self._candidate.transition if self._candidate else None
        check_invariant(transition and not self.is_busy, f"step {record.step} is not evaluated")
        self._is_changing = True

        def apply_record() -> None:
            self._runtime.record_event("commit", record.step)
            if transition and not self.fault:
                self._is_applying = True
                self._verified.apply_transition(transition, finish_apply)
                self._gradient_sizes.append(sum(map(len, transition.gradient)))
                if record.step >= self.run.last_step:  # No later step's pass checks the result.
                    self._verified.verify_chunks()
            self._advance_head(record)

        def finish_apply() -> None:
            self._is_applying = False
            self._runtime.record_event("apply", record.step)
            if self._retention.is_snapshot_due(record.step):
                self._write_snapshot()

        if record.members:
            self._retention.handle_member_change(record.step)
        if self._store.is_permanent_step(record.step):  # Even if the snapshot is interrupted.
            self._disk.submit(partial(self._store.snapshots.mark_permanent, record.step))
        self.append_records([record], StoredData.GRADIENT, apply_record)

    def append_records(
        self, records: list[StepRecord], stored_data: StoredData, on_done: Callable[[], None]
    ) -> None:
        append = partial(self._store.log.append, records, self._get_wall_time(), stored_data)
        self._disk.submit(append, on_done)

    def install_snapshot(self, header: SnapshotHeader, record: StepRecord) -> None:
        """Replace the state with the stored snapshot of `record`, a later committed step."""
        self._is_changing, self._candidate, self._publication = True, None, None

        def load_snapshot() -> VerifiedState | None:
            self.state.set_amendments(record.amendments)
            if not self._store.snapshots.load(header, self.state):
                return None
            return VerifiedState(self._runtime, self.state, self.report_fault)

        def finish_load(verified: VerifiedState | None) -> None:
            if not verified:  # The state is partly overwritten. The peer fetches it again.
                self._is_changing = False
                self.report_fault(f"the fetched snapshot of step {header.step} is corrupt")
                self.restore_state()
                return
            self._verified = verified
            self._retention.restart_from(header.step)
            self._advance_head(record)

        def repeat_load(error: Exception) -> None:
            if not is_permission_error(error):
                raise error
            logger.warning("loading the snapshot of step %d again: %s", header.step, str(error))
            self._runtime.call_later(RETRY_DELAY_S, load)

        load = partial(self._runtime.submit, "snapshot", load_snapshot, finish_load, repeat_load)
        self._verified.close(partial(self.append_records, [record], StoredData.SNAPSHOT, load))

    def write_requested_snapshot(self) -> None:
        retention, step = self._retention, self.head.step
        is_due = retention.is_snapshot_needed(step) and retention.is_snapshot_due(step)
        is_due = is_due or retention.is_permanent_due(step)
        if is_due and not (self._is_state_in_use or self.fault) and self.verify_scalars():
            self._write_snapshot()

    def report_fault(self, description: str) -> None:
        """Stop using the state and the chunks in memory, since this machine has miscomputed."""
        if self.fault:
            return
        logger.error("this machine is faulty: %s; restoring the state from disk", description)
        self._runtime.record_event("memory_fault", self.step)
        self.fault, self.fault_count = description, self.fault_count + 1
        self._verified.close()
        self._candidate, self._publication, self._chunks, self._is_applying = None, None, {}, False
        self._listener.handle_fault()

    def restore_state(self, attempt_count: int = 1) -> None:
        """Read the state and the next step's chunks from disk, unless the state is in use.

        A corrupt disk gives an earlier step, from which the peer then catches up.
        """
        if self._is_state_in_use:
            return
        self._is_changing = True
        run, step, offered_steps = self.state.run, self.head.step, [*self._retention.snapshot_steps]

        def read_state() -> tuple[RestoredState, VerifiedState, dict[bytes, Buffer]]:
            self.state.release_arrays()
            restored = self._store.restore_state(run, self._create_initial_state, step)
            verified = VerifiedState(self._runtime, restored.state, self.report_fault)
            return restored, verified, self._store.gradients.read_chunks(restored.head.step + 1)

        def finish_restore(
            result: tuple[RestoredState, VerifiedState, dict[bytes, Buffer]],
        ) -> None:
            restored, self._verified, chunks = result
            for offered_step in offered_steps:
                if offered_step > restored.snapshot_step:
                    self._retention.discard_snapshot(offered_step)
            self.fault = None
            self._chunks = {restored.head.step + 1: chunks}
            self._move_head(restored.head, restored.state.run.amendments)
            logger.warning("restored the state of step %d", self.head.step)
            self._runtime.record_event("restore", self.step)
            self._listener.handle_restore()

        def repeat_restore(error: Exception) -> None:
            is_spill_error = isinstance(error, SpillError) and is_retryable_error(error)
            if is_spill_error or is_permission_error(error):
                logger.warning("restoring the state again: %s", str(error))
                self._runtime.call_later(RETRY_DELAY_S, partial(start_attempt, attempt_count))
            elif isinstance(error, MiscomputationError) and attempt_count < MAX_RESTORE_COUNT:
                logger.error("this machine is faulty: %s; restoring the state again", str(error))
                start_attempt(attempt_count + 1)
            else:
                raise error
            error.__traceback__ = None  # Its frames hold the miscomputed state.

        def start_attempt(next_count: int) -> None:
            self._is_changing = False
            self.restore_state(next_count)

        # The snapshot queue also prunes, so no file disappears while it is read.
        read = partial(self._runtime.submit, "snapshot", read_state, finish_restore, repeat_restore)
        self._verified.close(partial(self._disk.submit, self._store.gradients.reopen_files, read))

    def _write_chunk(self, step: int, digest: bytes, packed: Buffer) -> None:
        """A chunk that has changed stays out of the file. Its step's sync reports the fault."""
        self._disk.submit_item(self._store.gradients.append_chunks, step, (digest, packed))

    def _write_snapshot(self) -> None:
        """The file gets its name only if it reads back with the hashes of the committed state."""
        retention, header = self._retention, self._verified.header

        def finish_write(mismatch: str | None = None) -> None:
            if mismatch:
                self.report_fault(mismatch)
            self._listener.handle_replica_progress()

        if retention.is_permanent_due(header.step):
            retention.write_permanent_snapshot(self.state, header, self._disk, finish_write)
        else:
            retention.write_snapshot(self.state, header, finish_write)

    def _advance_head(self, record: StepRecord) -> None:
        self.recent_records[record.step] = record
        if len(self.recent_records) > RECENT_RECORD_COUNT:
            del self.recent_records[min(self.recent_records)]
        for step in range(max(self.step + 2, record.step + 1), record.step + 3):
            for digest, packed in self._chunks.get(step, {}).items():
                self._write_chunk(step, digest, packed)
        self._move_head(ChainHead.from_record(record), record.amendments)
        self._listener.handle_commit(record)

    def _add_settings_id(self, step_id: StepId) -> StepId:
        return replace(step_id, settings_id=get_settings_id(self.run.amendments, step_id.step))

    def _move_head(self, head: ChainHead, amendments: Amendments) -> None:
        self.head, self.committed_amendments = head, amendments
        self.run = replace(self.run, amendments=amendments)
        self._chunks = {step: chunks for step, chunks in self._chunks.items() if step > head.step}
        self._evaluator = Evaluator(self._verified, self._chunks.setdefault(self.step, {}))
        self._candidate, self._is_changing = None, False

    def verify_scalars(self) -> bool:
        """Check that the expected chunk hashes and the state's scalars are the committed ones."""
        state, header = self.state, self._verified.header
        hashes = list(header.chunk_hashes[: len(self._layout.chunks)])
        hashes += [chunk_hash for version in state.versions for chunk_hash in version.chunk_hashes]
        checksum = get_checksum(state.step, state.clip_factor, hashes)
        if checksum != (self.head.checksum if self.head.step else header.checksum):
            self.report_fault(f"state {self.head.step} does not have the committed checksum")
        elif self._verified.is_changed_initial_state:
            self.report_fault("state 0 has changed in memory since its creation")
        return not self.fault

    def _start_evaluation(
        self, digests: tuple[bytes, ...], needs_weights: bool, is_repeat: bool = False
    ) -> None:
        if not self.verify_scalars():
            return
        step = self.step
        has_delay = self.run.get_settings(step).optimizer.gradient_delay
        needs_weights &= not has_delay
        publication = self._start_publication(step + 1, None) if needs_weights else None
        event_name = "repeated_optimizer" if is_repeat else "optimizer"
        candidate = _Candidate(digests, self._runtime.get_time(), event_name, publication)
        if has_delay and pipeline.can_use_stored_version(self.run, step + 2, step + 1):
            candidate.pending_version = PendingVersion(step + 2)
        self._candidate = candidate
        unverified_chunks = dict(self._chunks[step])

        def sync_chunks() -> None:
            """The file holds what was in memory at the time of each write, so that is checked."""
            self._store.gradients.sync(step)
            hashes = compute_hashes([packed] for packed in unverified_chunks.values())
            if hashes == list(unverified_chunks):
                unverified_chunks.clear()

        def finish_sync() -> None:
            if unverified_chunks:
                self.report_fault(CHANGED_CHUNK_FAULT)
            candidate.is_synced = True
            self._runtime.record_event("gradient_synced", step)
            self._listener.handle_replica_progress()

        def deliver_weights(chunk: Chunk, weights: Buffer) -> None:
            if publication and candidate is self._candidate:
                self._deliver_weights(publication, chunk, weights)
            if (pending := candidate.pending_version) and candidate is self._candidate:
                pending.buffers.append(weights)
                pending.on_buffer(chunk.index, weights)
                if chunk.index == 0:
                    self._listener.handle_replica_progress()

        finish_preview = partial(self._finish_preview, candidate)
        self._evaluator.evaluate_gradient(digests, deliver_weights, finish_preview)
        self._disk.submit(sync_chunks, finish_sync)

    def _finish_preview(self, candidate: _Candidate, transition: Transition) -> None:
        if candidate is not self._candidate:
            return
        if hash_bytes(transition.gradient[LOSS_INDEX]) != candidate.digests[LOSS_INDEX]:
            self.report_fault(CHANGED_CHUNK_FAULT)
            return
        fingerprint, parent_hash = self._store.fingerprint, self.head.record_hash
        record = transition.build_record(fingerprint, parent_hash, candidate.digests)
        candidate.transition, candidate.record = transition, record
        if candidate.pending_version:
            candidate.pending_version.version = transition.versions[-1]
        if (publication := candidate.publication) and publication is self._publication:
            publication.step_id = self._add_settings_id(StepId(record.step + 1, record.checksum))
            self._second_digests = {publication.step_id: combine_hashes(transition.buffer_hashes)}
            self._listener.handle_weights_verified(publication.pool_step_id, publication.step_id)
        duration_s = self._runtime.get_time() - candidate.started_at
        self._runtime.record_event(
            candidate.event_name, self.step, duration_s=duration_s, track="state"
        )
        self._listener.handle_replica_progress()

    def _start_publication(self, step: int, step_id: StepId | None) -> Publication:
        self._publication = Publication(self.create_pool_step_id(step), step_id)
        return self._publication

    def _deliver_weights(self, publication: Publication, chunk: Chunk, weights: Buffer) -> None:
        if publication is self._publication:
            self._listener.handle_weights(publication, chunk.index, weights)
