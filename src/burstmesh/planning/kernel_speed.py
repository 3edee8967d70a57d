"""Measures how fast one core of this machine computes a run's shards."""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import numpy as np
from msgspec.structs import replace

from burstmesh.config.run import RunConfig
from burstmesh.model.engines import create_engine
from burstmesh.model.layout import Chunk
from burstmesh.model.stage import Engine, Floats
from burstmesh.planning.roofline import count_forward_flops
from burstmesh.runtime import Buffer
from burstmesh.storage.reader import create_initial_state
from burstmesh.training.state import TrainingState
from burstmesh.worker.executor import Executor
from burstmesh.worker.planner import plan_memory

MAX_LAYERS = 2
MAX_VOCAB_SIZE = 4096
MEMORY_BYTES = 64 << 30
"""Planned, not touched: large enough that nothing is recomputed."""
REPETITIONS = 3


class _DiscardingTask:
    """The TaskIO of a task whose results are not needed."""

    def __init__(self, state: TrainingState) -> None:
        self._weights = [state.build_weights(chunk) for chunk in state.layout.chunks]

    def get_weights(self, chunk: Chunk) -> Buffer:
        return self._weights[chunk.index]

    def emit_gradient(self, gradient_index: int, packed: Buffer) -> None:
        pass

    def report_progress(self, fraction: float) -> None:
        pass

    def save_boundary(self, shard: int, kind: str, stage_index: int, values: Floats) -> None:
        pass


def measure_gflops(run: RunConfig, thread_count: int = 1) -> float:
    """Return the rate of one of `thread_count` busy cores, with fixed point and packing.

    Cores that share caches, memory or hardware threads slow each other. The model is shallower.
    """
    model = run.model
    if model.family != "custom":
        layers, vocab_size = min(model.layers, MAX_LAYERS), min(model.vocab_size, MAX_VOCAB_SIZE)
        model = replace(model, layers=layers, vocab_size=vocab_size, init_from=None)
    run = replace(run, model=model, batch=replace(run.batch, sequences=1), evaluation=None)
    layout = create_engine(run).layout
    task = _DiscardingTask(create_initial_state(run, layout))
    shape = (1, model.context_length + 1)
    tokens = np.random.default_rng(0).integers(0, model.vocab_size, shape, np.int32)

    def measure_durations(own_engine: Engine) -> list[float]:
        executor = Executor(run, own_engine, plan_memory(run, own_engine, MEMORY_BYTES))
        durations = []
        for _ in range(1 + REPETITIONS):
            started_at = time.thread_time()
            executor.run_task(1, [0], tokens, range(len(layout.gradient_chunks)), task)
            durations.append(time.thread_time() - started_at)
        return durations[1:]  # The first shard also touches its memory.

    # A custom model's engine uses process-wide hooks and generators while it is being created.
    engines = [create_engine(run, measures_memory=False) for _ in range(thread_count)]
    with ExitStack() as stack:
        if model.factory:
            from burstmesh.model.pytorch.autograd_stage import use_eager_backend

            # That setting is process-wide too, and each thread's call restores the one it found.
            stack.enter_context(use_eager_backend(run))
        threads = stack.enter_context(ThreadPoolExecutor(thread_count))
        durations = [s for own in threads.map(measure_durations, engines) for s in own]
    return 3 * count_forward_flops(run, layout) / statistics.median(durations) / 1e9
