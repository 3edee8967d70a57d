"""The same run in one process, with no pool, network or consensus."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from burstmesh.config.peer import is_peer_directory
from burstmesh.config.run import RunConfig
from burstmesh.data.corpus import Corpus
from burstmesh.errors import InputError, check_invariant
from burstmesh.model.engines import create_engine
from burstmesh.model.layout import Chunk
from burstmesh.model.stage import Floats
from burstmesh.peer.startup import get_last_step, lock_directory, open_run
from burstmesh.runtime import Buffer
from burstmesh.storage.files import DiskFullError, create_directory
from burstmesh.storage.log import LogEntry
from burstmesh.storage.reader import StepSummary, summarize_step
from burstmesh.storage.snapshots import SnapshotHeader
from burstmesh.storage.store import DEFAULT_SNAPSHOT_INTERVAL_STEPS, Store
from burstmesh.training.fixed_point import GradientRangeError, finish_chunk
from burstmesh.training.partial import Partial, StepId, merge_partials
from burstmesh.training.record import ChainHead, StepRecord, hash_bytes
from burstmesh.training.shards import ShardSet
from burstmesh.training.state import TrainingState
from burstmesh.training.transition import Transition
from burstmesh.worker.executor import Executor
from burstmesh.worker.planner import plan_memory

THREAD_MEMORY_BYTES = 2 << 30
"""Each thread's memory plan is made for this much, or twice that until the model fits."""


class _StepSums:
    """The gradient chunks of one step, summed over the tasks of all threads."""

    def __init__(self, state: TrainingState, step_id: StepId, weights: list[Buffer]) -> None:
        self.step_id = step_id
        self.weights = weights
        self.sums: dict[int, Partial] = {}
        self.is_cancelled = False
        self._gradient_chunks = state.layout.gradient_chunks
        self._locks = [threading.Lock() for _ in self._gradient_chunks]

    def add_partial(self, partial: Partial) -> None:
        index = partial.gradient_index
        with self._locks[index]:
            partials = [self.sums[index], partial] if index in self.sums else [partial]
            self.sums[index] = merge_partials(partials, self._gradient_chunks[index].size)


class _LocalTask:
    """The TaskIO of a task whose weights and sums are in this process."""

    def __init__(self, sums: _StepSums, shards: range) -> None:
        self._sums = sums
        self._shards = ShardSet.from_indices(shards)

    def get_weights(self, chunk: Chunk) -> Buffer:
        if self._sums.is_cancelled:
            raise InterruptedError
        return self._sums.weights[chunk.index]

    def emit_gradient(self, gradient_index: int, packed: Buffer) -> None:
        self._sums.add_partial(Partial(self._sums.step_id, gradient_index, self._shards, packed))

    def report_progress(self, fraction: float) -> None:
        pass

    def save_boundary(self, shard: int, kind: str, stage_index: int, values: Floats) -> None:
        pass


class LocalTrainer:
    """Computes steps from the corpus, advancing `state` in place."""

    def __init__(
        self, state: TrainingState, head: ChainHead, corpus: Corpus, thread_count: int
    ) -> None:
        self.state, self.head = state, head
        self._corpus = corpus
        self._thread_count = thread_count
        self._engine = create_engine(state.run)
        self._weights = [state.build_weights(chunk) for chunk in state.layout.chunks]
        self._threads = ThreadPoolExecutor(thread_count)
        self._thread_state = threading.local()
        memory_bytes = THREAD_MEMORY_BYTES
        while True:
            try:
                self._memory_plan = plan_memory(state.run, self._engine, memory_bytes)
                break
            except InputError:
                memory_bytes *= 2

    def train_step(self, fingerprint: bytes) -> tuple[StepRecord, Transition]:
        gradient = self._compute_gradient()
        transition = Transition(self.state, gradient)
        self._weights = []  # Frees the old buffers before the new ones are allocated.
        self._weights = [transition.preview_chunk(chunk) for chunk in self.state.layout.chunks]
        digests = tuple(map(hash_bytes, gradient))
        record = transition.build_record(fingerprint, self.head.record_hash, digests)
        transition.apply()
        self.head = ChainHead.from_record(record)
        return record, transition

    def _compute_gradient(self) -> list[Buffer]:
        run, layout, step = self.state.run, self.state.layout, self.head.step + 1
        sums = _StepSums(self.state, self.head.next_step_id, self._weights)
        shard_count = run.get_shard_count(step)
        task_size = min(
            max(1, self._memory_plan.max_shards_without_recomputation),
            -(-shard_count // self._thread_count),
        )

        def run_task(start: int) -> None:
            if not hasattr(self._thread_state, "executor"):
                self._thread_state.executor = Executor(run, self._engine, self._memory_plan)
            shards = range(start, min(start + task_size, shard_count))
            tokens = self._corpus.read_shards(step, shards)
            indices = range(len(layout.gradient_chunks))
            task = _LocalTask(sums, shards)
            self._thread_state.executor.run_task(step, shards, tokens, indices, task)

        def finish_sum(index: int) -> Buffer:
            total = sums.sums.pop(index)
            is_complete = total.shards == ShardSet.from_range(0, shard_count)
            check_invariant(is_complete, f"gradient chunk {index} lacks shards")
            return finish_chunk(run, step, layout.gradient_chunks[index], total.packed)

        try:
            list(self._threads.map(run_task, range(0, shard_count, task_size)))
        except GradientRangeError as error:
            raise InputError(f"step {step}: {error}") from None
        finally:
            sums.is_cancelled = True
        return list(self._threads.map(finish_sum, range(len(layout.gradient_chunks))))


def run_reference(
    run: RunConfig,
    directory: Path,
    threads: int,
    until_step: int | None = None,
    on_step: Callable[[StepSummary], None] = lambda _: None,
) -> None:
    """Train in `directory` up to `until_step`, resuming after the steps stored there."""
    last_step = get_last_step(run, until_step)
    if is_peer_directory(directory):
        raise InputError(f"{directory} is a peer's directory; give the reference run its own")
    create_directory(directory)
    with lock_directory(directory):
        opened = open_run(run, create_engine(run).layout, directory)
        store, restored = opened.store, opened.restored
        trainer = LocalTrainer(restored.state, restored.head, opened.corpus, threads)
        snapshot_step = restored.snapshot_step
        try:
            while trainer.head.step < last_step:
                entry, transition = _train_stored_step(trainer, store)
                on_step(summarize_step(run, entry))
                if entry.record.step % DEFAULT_SNAPSHOT_INTERVAL_STEPS == 0:
                    store.prune_behind(snapshot_step)
                    store.snapshots.write_state(trainer.state)
                    store.snapshots.finish(SnapshotHeader.from_transition(transition))
                    snapshot_step = entry.record.step
        except DiskFullError as error:
            raise InputError(str(error)) from None


def _train_stored_step(trainer: LocalTrainer, store: Store) -> tuple[LogEntry, Transition]:
    record, transition = trainer.train_step(store.fingerprint)
    is_consistent = store.log.read_record(record.step) in (None, record)
    check_invariant(is_consistent, f"step {record.step} differs from its logged record")
    for digest, packed in zip(record.gradient_hashes, transition.gradient, strict=True):
        store.gradients.append_chunk(record.step, digest, packed)
    store.gradients.sync(record.step)
    entry = LogEntry(record, time.time())
    store.log.append([record], entry.committed_at)
    return entry, transition
