"""Runs jobs through the executor on one thread."""

import threading
import time
from collections.abc import Callable
from functools import partial
from queue import SimpleQueue

import numpy as np
from blake3 import blake3

from burstmesh.model.layout import Chunk
from burstmesh.model.stage import Floats
from burstmesh.runtime import Buffer
from burstmesh.worker.allocator import trim_heap
from burstmesh.worker.compute import Job, JobListener, Progress
from burstmesh.worker.executor import BoundaryKind, Executor
from burstmesh.worker.messages import AttemptState, Probe

Post = Callable[[Callable[[], None]], None]
"""Runs a callback on the event thread."""

_SMALL_TASK_BYTES = 12 << 20
"""Below this, a task's page faults take milliseconds, so unused memory is not kept resident."""
_TOUCH_BYTES = 2 << 20
"""The warm-up checks for a new job after each range of this size."""


class _CancelledError(Exception):
    pass


class ComputeThread:
    """Implements Compute."""

    def __init__(self, executor: Executor, post: Post) -> None:
        self._executor = executor
        self._post = post
        self._queue: SimpleQueue[Callable[[], None]] = SimpleQueue()
        self._latest: _JobRun | None = None
        self._probe = _ProbeRun(0.0)
        self._is_warm = False
        self._task_bytes = self._get_task_bytes(1)
        threading.Thread(target=self._run_jobs, name="compute", daemon=True).start()

    def start_job(self, job: Job, listener: JobListener) -> None:
        self._latest = _JobRun(job, listener, self._post)
        self._queue.put(partial(self._latest.execute, self._executor))

    def notify_job(self) -> None:
        if self._latest:
            with self._latest.condition:
                self._latest.condition.notify()

    def get_progress(self) -> Progress:
        return self._latest.get_progress() if self._latest else Progress()

    def warm_up(self, shard_count: int) -> None:
        if not self._latest and not self._is_warm and self._task_bytes >= _SMALL_TASK_BYTES:
            self._is_warm = True
            self._queue.put(partial(self._touch_arena, shard_count))

    def release_memory(self) -> None:
        if self._task_bytes < _SMALL_TASK_BYTES:
            trim_heap()

    def start_probe(self, cpu_s: float) -> None:
        self._probe = _ProbeRun(cpu_s)
        threading.Thread(target=self._probe.execute, name="probe", daemon=True).start()

    def get_probe(self) -> Probe:
        return self._probe.get_times()

    def _run_jobs(self) -> None:
        while True:
            self._queue.get()()

    def _touch_arena(self, shard_count: int) -> None:
        """Page faults add a third to the first task of a 30M-parameter model."""
        for start in range(0, self._get_task_bytes(shard_count), _TOUCH_BYTES):
            if not self._latest:
                self._executor.arena[start : start + _TOUCH_BYTES] = 0

    def _get_task_bytes(self, shard_count: int) -> int:
        sizes = self._executor.sizes
        partition = sizes.choose_partition(self._executor.arena.size, shard_count)
        return sizes.get_arena_bytes(shard_count, partition)


class _ProbeRun:
    def __init__(self, cpu_s: float) -> None:
        self._cpu_s = cpu_s
        self._started_at = (time.monotonic(), time.process_time())
        self._final_times: Probe | None = None

    def execute(self) -> None:
        data = bytes(1 << 20)
        while self.get_times().cpu_s < self._cpu_s:
            blake3(data)  # Any work that releases the GIL would do.
        self._final_times = self.get_times()

    def get_times(self) -> Probe:
        wall_s, cpu_s = self._started_at
        return self._final_times or Probe(time.monotonic() - wall_s, time.process_time() - cpu_s)


class _JobRun:
    """Implements TaskIO for one job, and measures the time in which the job can compute."""

    def __init__(self, job: Job, listener: JobListener, post: Post) -> None:
        self.condition = threading.Condition()
        self._job = job
        self._listener = listener
        self._post = post
        self._state: AttemptState = "computing"
        self._fraction = self._busy_s = self._cpu_s = self._saved_busy_s = 0.0
        self._resumed_at = (time.monotonic(), time.process_time())
        self._emitted_bytes = 0
        self._boundary: tuple[BoundaryKind, int] | None = None
        self._saves_boundary = False

    def execute(self, executor: Executor) -> None:
        job = self._job
        try:
            self.report_progress(0.0)
            tokens = np.frombuffer(job.tokens, np.int32).reshape(len(job.shards), -1)
            checkpoint = {key: np.frombuffer(v, np.float32) for key, v in job.checkpoint.items()}
            executor.run_task(job.step, list(job.shards), tokens, set(job.chunks), self, checkpoint)
        except _CancelledError:
            pass
        except Exception as error:
            self._post(partial(self._listener.handle_job_error, error))

    def get_progress(self) -> Progress:
        with self.condition:
            self._set_state(self._state)
            return Progress(self._state, self._fraction, self._busy_s, self._cpu_s)

    def get_weights(self, chunk: Chunk) -> Buffer:
        self._post(partial(self._listener.handle_weights_needed, chunk.index))
        while (buffer := self._job.weights.get(chunk.index)) is None:
            self._wait_until("waiting", lambda: chunk.index in self._job.weights)
        return buffer

    def emit_gradient(self, gradient_index: int, packed: Buffer) -> None:
        self._emitted_bytes += len(packed)
        self._post(partial(self._listener.handle_sum, gradient_index, packed))
        self._wait_until("blocked", lambda: self._emitted_bytes <= self._job.emit_limit_bytes)

    def report_progress(self, fraction: float) -> None:
        if self._job.is_cancelled:
            raise _CancelledError
        self._fraction = fraction

    def save_boundary(
        self, shard: int, kind: BoundaryKind, stage_index: int, values: Floats
    ) -> None:
        job = self._job
        if self._boundary != (kind, stage_index):
            self._boundary = (kind, stage_index)
            busy_s = self.get_progress().busy_s
            self._saves_boundary = job.should_save(kind, busy_s - self._saved_busy_s)
            if self._saves_boundary:
                self._saved_busy_s = busy_s
        if self._saves_boundary:
            key = (shard, kind, stage_index)
            self._post(partial(self._listener.handle_boundary, key, values.tobytes()))

    def _wait_until(self, state: AttemptState, is_ready: Callable[[], bool]) -> None:
        with self.condition:
            if not is_ready():
                self._set_state(state)
                self.condition.wait_for(lambda: self._job.is_cancelled or is_ready())
                self._set_state("computing")
        self.report_progress(self._fraction)

    def _set_state(self, state: AttemptState) -> None:
        with self.condition:
            now = (time.monotonic(), time.process_time())
            if self._state == "computing":
                self._busy_s += now[0] - self._resumed_at[0]
                self._cpu_s += now[1] - self._resumed_at[1]
            self._state, self._resumed_at = state, now
