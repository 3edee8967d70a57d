"""Runs jobs through the executor on one thread, which the kernels' helper threads assist."""

import mmap
import threading
import time
from collections.abc import Callable
from contextvars import copy_context
from functools import cached_property, partial
from queue import SimpleQueue
from typing import NoReturn

import numpy as np

from burstmesh.data.shard_rows import decode_row
from burstmesh.kernels.threads import set_thread_count
from burstmesh.memory import trim_heap
from burstmesh.model.layout import BLOCK_SIZE, Chunk
from burstmesh.model.stage import Floats, Memory
from burstmesh.runtime import Buffer, ResultT
from burstmesh.training.fixed_point import GradientRangeError
from burstmesh.transfer.messages import AttemptState, BoundaryKind, CanarySpec
from burstmesh.transfer.total_roles import MAX_BATCH_SIZE
from burstmesh.transfer.weight_coding import compute_digest
from burstmesh.worker.canary import Canary, pin_thread
from burstmesh.worker.compute import (
    CorruptWeightsError,
    Job,
    JobClock,
    JobListener,
    Progress,
    StoredSum,
    SumEmitter,
)
from burstmesh.worker.executor import Executor
from burstmesh.worker.meter import BusyMeter
from burstmesh.worker.status_lines import StatusPrinter

Post = Callable[[Callable[[], None]], None]
"""Runs a callback on the event thread."""

_SMALL_TASK_BYTES = 12 << 20
"""Below this, a task's page faults take milliseconds, so unused memory is not kept resident."""
_TOUCH_BYTES = 4 << 20
_SUM_BATCH_RANGE = (4, MAX_BATCH_SIZE)
"""Waking the event threads of the sender and the receiver costs more than handling a sum."""
_MIN_BATCH_COUNT = 32
"""The last batch of a gradient overlaps no computation."""


class _CancelledError(Exception):
    pass


class ComputeThread:
    """Implements Compute."""

    def __init__(
        self, executor: Executor, meter: BusyMeter, post: Post, status: StatusPrinter | None = None
    ) -> None:
        self._status = status or StatusPrinter()
        self._executor = executor
        self._meter = meter
        self._post = post
        self._queue: SimpleQueue[Callable[[], None]] = SimpleQueue()
        self._latest: _JobRun | None = None
        self._running: _JobRun | None = None
        """The one that the compute thread has begun last. `_latest` may be queued behind it."""
        self._thread_count = 1
        self._has_canary = False
        # A custom model's import or factory may have set context variables that its stages read.
        run_jobs = partial(copy_context().run, self._run_jobs)
        self._thread = threading.Thread(target=run_jobs, name="compute", daemon=True)
        self._thread.start()

    def start_job(self, job: Job, listener: JobListener) -> None:
        self.notify_job()
        self._latest = _JobRun(self._executor, job, listener, self._meter, self._post)
        self._apply_thread_count()
        self._queue.put(partial(self._execute_job, self._latest))

    def run_canary(
        self, spec: CanarySpec, index: int, on_done: Callable[[bytes, float], None]
    ) -> None:
        def finish_canary(answer: bytes, cpu_s: float) -> None:
            self._has_canary = False
            self._apply_thread_count()
            on_done(answer, cpu_s)

        def compute_answer() -> None:
            started_at = time.thread_time()
            try:
                with pin_thread(index):
                    answer = self._canary.compute_answer(spec.seed, spec.precision, index)
            except Exception as error:
                self._post(partial(_raise_error, error))
            else:
                self._post(partial(finish_canary, answer, time.thread_time() - started_at))

        self._has_canary = True
        self._apply_thread_count()
        self._queue.put(compute_answer)
        if self._latest is None:
            self._queue.put(self._touch_arena)

    def notify_job(self) -> None:
        self._apply_thread_count()
        if (running := self._running) and running.is_waiting:
            with running.condition:
                running.condition.notify()

    def get_progress(self) -> Progress:
        if self._latest is None:
            return Progress()
        with self._latest.condition:
            return self._latest.clock.get_progress()

    def release_memory(self) -> None:
        if self._has_small_tasks():
            trim_heap()

    @cached_property
    def _canary(self) -> Canary:
        return Canary(self._executor.run, self._executor.plan, self._get_shard_arena())

    def _get_shard_arena(self) -> Memory:
        """Return the part of the arena that a task of one shard uses."""
        arena, sizes = self._executor.arena, self._executor.sizes
        return arena[: sizes.get_arena_bytes(1, sizes.choose_partition(arena.size, 1))]

    def _apply_thread_count(self) -> None:
        """A canary tests one core, and a helper thread that it started would stay on that core."""
        count = self._latest.job.thread_count if self._latest and not self._has_canary else 1
        if count != self._thread_count:
            self._thread_count = count
            set_thread_count(self._thread, max(1, count), self._executor.sizes.helper_bytes)

    def _has_small_tasks(self) -> bool:
        sizes = self._executor.sizes
        return sizes.shared_bytes + sizes.full_saved_bytes < _SMALL_TASK_BYTES

    def _touch_arena(self) -> None:
        """Take one shard's page faults before the first job, which interrupts this."""
        if self._has_small_tasks():
            return
        used = self._get_shard_arena()
        for start in range(0, used.size, _TOUCH_BYTES):
            if self._queue.empty():
                used[start : start + _TOUCH_BYTES : mmap.PAGESIZE] = 0

    def _execute_job(self, job_run: "_JobRun") -> None:
        self._running = job_run
        job_run.execute(self._status)

    def _run_jobs(self) -> None:
        self._touch_arena()
        while True:
            self._queue.get()()


def _raise_error(error: Exception) -> NoReturn:
    raise error


class _JobRun:
    """Implements TaskIO for one job."""

    def __init__(
        self, executor: Executor, job: Job, listener: JobListener, meter: BusyMeter, post: Post
    ) -> None:
        self.condition = threading.Condition()
        self.clock = JobClock(meter)
        self.is_waiting = False
        self._executor = executor
        self.job = job
        self._listener = listener
        self._post_callback = post
        self._batched_sums: list[StoredSum] = []
        self._remaining_sum_count = len(job.gradient_indices)
        chunk_count = len(executor.engine.layout.gradient_chunks)
        self._batch_size = int(np.clip(chunk_count // _MIN_BATCH_COUNT, *_SUM_BATCH_RANGE))
        self._tokens = np.frombuffer(job.tokens, np.int32).reshape(len(job.shards), -1)
        rows = [decode_row(row, executor.run.model.context_length) for row in self._tokens]
        self._emitter = SumEmitter(job, rows)
        self._stage_chunks: set[int] = set()
        """Those of the stage whose weights the listener was last asked for."""
        self._saved_at_s = 0.0
        self._boundary: tuple[BoundaryKind, int] | None = None
        self._saves_boundary = False

    def execute(self, status: StatusPrinter) -> None:
        job, executor, failure = self.job, self._executor, None
        status.advance_state("computing")
        try:
            with self.condition:
                self.clock.set_state("computing")
            self.report_progress(0.0)
            checkpoint = {key: np.frombuffer(v, np.float32) for key, v in job.checkpoint.items()}
            indices = list(job.gradient_indices)
            lend = self._emitter.add_free_region
            executor.run_task(
                job.step,
                list(job.shards),
                self._tokens,
                indices,
                self,
                checkpoint,
                lend,
                job.settings,
                self._verify_weights,
                self._emitter.add_shard_norm,
            )
            status.advance_state("completed")
        except _CancelledError:
            pass
        except Exception as error:
            failure = error
            # For these errors, the peer finds out whether this host is the cause.
            if not isinstance(error, CorruptWeightsError | GradientRangeError):
                status.set_error(error)
        with self.condition:
            self.clock.set_state("waiting")
        self._post(partial(self._listener.handle_job_exit, failure))

    def get_weights(self, chunk: Chunk) -> Buffer:
        is_expected = chunk.index in self._stage_chunks and chunk.index in self.job.weights
        if not (self._executor.plan.keeps_weights or is_expected):
            stages = ({c.index for c in cs} for cs in self._executor.engine.layout.stage_chunks)
            self._stage_chunks = next(indices for indices in stages if chunk.index in indices)
            self._post(partial(self._listener.handle_weights_needed, chunk.index))
        return self._wait_for("waiting", lambda: self.job.weights.get(chunk.index))

    def emit_gradient(self, gradient_index: int, packed: Buffer) -> None:
        chunk, exponents = self._executor.engine.layout.gradient_chunks[gradient_index], b""
        if packed and chunk.chunk:
            exponents = bytes(self.get_weights(chunk.chunk)[-chunk.size // BLOCK_SIZE :])
        term = self._emitter.build_term(chunk, packed, exponents)
        stored = self._wait_for(
            "blocked", lambda: self._emitter.try_store(gradient_index, packed, term)
        )
        self._batched_sums.append(stored)
        self._remaining_sum_count -= 1
        # The first sum makes the peer assign routes.
        is_first = not self.job.gradient_indices.mask & ((1 << gradient_index) - 1)
        if is_first or len(self._batched_sums) == self._batch_size:
            self._post_sums()

    def report_progress(self, fraction: float) -> None:
        if self.job.is_cancelled:
            raise _CancelledError
        self.clock.fraction = fraction
        if self._remaining_sum_count:  # The peer gives a finished attempt no thread.
            self._wait_for("waiting", lambda: self.job.thread_count or None)

    def save_boundary(
        self, shard: int, kind: BoundaryKind, stage_index: int, values: Floats
    ) -> None:
        if self._boundary != (kind, stage_index):
            self._boundary = (kind, stage_index)
            with self.condition:
                busy_s = self.clock.set_state("computing").wall_s
            self._saves_boundary = self.job.should_save(kind, busy_s - self._saved_at_s)
            if self._saves_boundary:
                self._saved_at_s = busy_s
        if self._saves_boundary:
            key = (shard, kind, stage_index)
            self._post(partial(self._listener.handle_boundary, key, values.tobytes()))

    def _verify_weights(self, chunk_index: int, buffer: Buffer) -> None:
        if compute_digest(buffer) != self.job.weight_digests[chunk_index]:
            raise CorruptWeightsError(chunk_index)

    def _post(self, callback: Callable[[], None]) -> None:
        self._post_sums()
        self._post_callback(callback)

    def _post_sums(self) -> None:
        sums, self._batched_sums = self._batched_sums, []
        if sums:
            self._post_callback(partial(self._listener.handle_sums, sums))

    def _wait_for(self, state: AttemptState, get_result: Callable[[], ResultT | None]) -> ResultT:
        if (result := get_result()) is not None:
            return result
        self._post_sums()
        with self.condition:
            self.is_waiting = True  # Set before the next test, so that no notification is lost.
            self.clock.set_state(state)
            while not self.job.is_cancelled and (result := get_result()) is None:
                self.condition.wait()
            self.is_waiting = False
            self.clock.set_state("computing")
        if result is None:
            raise _CancelledError
        return result
