"""Computes a step's gradient in child processes, which share its weights and sums in memory.

Threads take the GIL back after every kernel call, which limited 32 of them to between 2 and 18
cores (journal/monitoring-and-commands.md).
"""

import contextlib
import mmap
import multiprocessing
from collections.abc import Callable, Iterator
from concurrent.futures.process import BrokenProcessPool
from typing import Self

import numpy as np
from numpy.typing import NDArray

from burstmesh.config.run import RunConfig
from burstmesh.data.parallel import create_process_pool, defer_stop_signals
from burstmesh.directory.memory_budget import estimate_task_bytes, get_command_memory_bytes
from burstmesh.errors import DivergenceError, InputError, check_invariant
from burstmesh.model.engines import create_engine
from burstmesh.model.layout import Chunk, GradientChunk
from burstmesh.model.stage import Engine, Floats
from burstmesh.model.weights import get_weight_bytes
from burstmesh.runtime import Buffer
from burstmesh.training.codec import get_max_packed_bytes
from burstmesh.training.fixed_point import GradientRangeError, finish_chunk
from burstmesh.training.partial import Partial, StepId, merge_partials
from burstmesh.training.shards import ShardSet
from burstmesh.training.state import map_chunks
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.worker.executor import Executor
from burstmesh.worker.planner import plan_memory

PROCESS_MEMORY_BYTES = 2 << 30
"""Each process's memory plan is made for this much, doubled until the model fits."""
_MAX_MEMORY_SHARE = 0.75
"""Fewer processes are started if they would exceed this share of the cgroup or machine."""

_CONTEXT = multiprocessing.get_context("fork")

_runner: "_TaskRunner"
"""Set in each child process."""


class _SharedBuffer:
    """Up to `capacity` bytes that forked processes share. Only written pages take memory."""

    def __init__(self, capacity: int) -> None:
        memory = memoryview(mmap.mmap(-1, 64 + capacity))
        self._length, self._content = memory[:8].cast("q"), memory[64:]

    def read(self) -> memoryview:
        return self._content[: self._length[0]]

    def write(self, content: Buffer) -> None:
        self._content[: len(content)] = content
        self._length[0] = len(content)


class _SharedSum:
    """One gradient chunk, summed over the tasks of all processes."""

    def __init__(self, run: RunConfig, gradient_chunk: GradientChunk) -> None:
        self._gradient_chunk = gradient_chunk
        self._shards = _SharedBuffer(run.get_max_shard_count() // 8 + 1)
        self._packed = _SharedBuffer(get_max_packed_bytes(gradient_chunk.size))
        with _report_semaphore_errors():
            self._lock = _CONTEXT.Lock()

    def add_partial(self, partial: Partial) -> None:
        with self._lock:
            if shards := ShardSet.from_bytes(bytes(self._shards.read())):
                held = Partial(partial.step_id, partial.gradient_index, shards, self._packed.read())
                partial = merge_partials([held, partial], self._gradient_chunk.size)
            self._shards.write(partial.shards.to_bytes())
            self._packed.write(partial.packed)

    def take_finished(self, run: RunConfig, step: int) -> Buffer:
        """Return the finished chunk and clear the sum, after all tasks have ended."""
        expected = ShardSet.from_range(0, run.get_shard_count(step))
        is_complete = self._shards.read() == expected.to_bytes()
        check_invariant(is_complete, f"gradient chunk {self._gradient_chunk.index} lacks shards")
        self._shards.write(b"")
        return finish_chunk(run, step, self._gradient_chunk, bytes(self._packed.read()))


class _TaskRunner:
    """Implements TaskIO. Each child has a copy, with a private arena and the shared buffers."""

    def __init__(self, run: RunConfig, engine: Engine, plan: MemoryPlan) -> None:
        layout = engine.layout
        self.weights = [_SharedBuffer(get_weight_bytes(c, run.precision)) for c in layout.chunks]
        self.sums = [_SharedSum(run, chunk) for chunk in layout.gradient_chunks]
        self._run = run
        self._executor = Executor(run, engine, plan)

    def prepare_executor(self, step: int) -> Executor:
        """Return the executor, after replacing it if `step` has another model."""
        if (run := self._run.apply_model_amendments(step)).model != self._executor.run.model:
            engine = create_engine(run)
            self._executor = Executor(run, engine, _plan_process_memory(run, engine))
        return self._executor

    def run_task(self, step_id: StepId, shards: range, tokens: NDArray[np.int32]) -> None:
        self._step_id, self._shards = step_id, ShardSet.from_indices(shards)
        executor = self.prepare_executor(step_id.step)
        executor.run_task(step_id.step, shards, tokens, range(len(self.sums)), self)

    def get_weights(self, chunk: Chunk) -> Buffer:
        return self.weights[chunk.index].read()

    def emit_gradient(self, gradient_index: int, packed: Buffer) -> None:
        partial = Partial(self._step_id, gradient_index, self._shards, packed)
        self.sums[gradient_index].add_partial(partial)

    def report_progress(self, fraction: float) -> None:
        pass

    def save_boundary(self, shard: int, kind: str, stage_index: int, values: Floats) -> None:
        pass


class ShardProcesses:
    """A context manager. Create it before the training state, which forks would duplicate."""

    def __init__(self, run: RunConfig, process_count: int) -> None:
        engine = create_engine(run)
        plan = _plan_process_memory(run, engine)
        self.layout = engine.layout
        self._run = run
        # The sums of step 1 are about as large as the weights.
        shared_bytes = 2 * sum(get_weight_bytes(c, run.precision) for c in self.layout.chunks)
        process_bytes = estimate_task_bytes(engine, plan)
        free_bytes = int(_MAX_MEMORY_SHARE * get_command_memory_bytes()) - shared_bytes
        fitting_count = max(1, free_bytes // process_bytes)
        self._process_count = min(process_count, run.get_max_shard_count(), fitting_count)
        self.memory_bytes = shared_bytes + self._process_count * process_bytes
        self._runner = _TaskRunner(run, engine, plan)

    def __enter__(self) -> Self:
        global _runner
        _runner = self._runner
        with _report_semaphore_errors():
            self._pool = create_process_pool(self._process_count, "fork")
        self._other_children = set(multiprocessing.active_children())
        try:
            with defer_stop_signals():
                self._pool.submit(int)  # The first job forks all processes.
        except BaseException:
            self.__exit__()
            raise
        finally:
            del _runner
        return self

    def __exit__(self, *_: object) -> None:
        # A shutdown alone would wait forever for a lock that a killed or paused process holds.
        for child in set(multiprocessing.active_children()) - self._other_children:
            child.kill()
        self._pool.shutdown()

    def set_weights(self, build_weights: Callable[[Chunk], Buffer]) -> None:
        """Call `build_weights` for each chunk, concurrently, and keep its weight buffer."""
        buffers = self._runner.weights
        map_chunks(lambda chunk: buffers[chunk.index].write(build_weights(chunk)), self.layout)

    def compute_gradient(self, step_id: StepId, tokens: NDArray[np.int32]) -> list[Buffer]:
        """Return the finished gradient chunks. `tokens` has a row for each of the step's shards."""
        plan = self._runner.prepare_executor(step_id.step).plan
        max_task_size = max(1, plan.max_shards_without_recomputation)
        task_size = min(max_task_size, -(-len(tokens) // self._process_count))
        all_shards = range(len(tokens))
        tasks = [slice(start, start + task_size) for start in all_shards[::task_size]]
        try:
            futures = [
                self._pool.submit(_run_task, step_id, all_shards[task], tokens[task])
                for task in tasks
            ]
            for future in futures:
                future.result()
        except GradientRangeError as error:
            raise DivergenceError(f"the run has diverged. step {step_id.step}: {error}") from None
        except BrokenProcessPool:
            raise InputError(
                f"step {step_id.step}: one of {self._process_count} processes was killed; "
                "if memory ran out, use fewer"
            ) from None
        return [total.take_finished(self._run, step_id.step) for total in self._runner.sums]


@contextlib.contextmanager
def _report_semaphore_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InputError(
            f"cannot create a semaphore in /dev/shm: {error.strerror}; it needs a few MiB there"
        ) from None


def _plan_process_memory(run: RunConfig, engine: Engine) -> MemoryPlan:
    memory_bytes = PROCESS_MEMORY_BYTES
    while True:
        try:
            return plan_memory(run, engine, memory_bytes)
        except InputError:
            memory_bytes *= 2


def _run_task(step_id: StepId, shards: range, tokens: NDArray[np.int32]) -> None:
    _runner.run_task(step_id, shards, tokens)
