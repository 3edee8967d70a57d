"""The canary: one block of the run's shape, with weights and tokens that follow from a seed.

It runs the forward pass, the backward pass, a slice of the head and the packing of sums. Healthy
machines all get the same answer, and nothing needs to be transferred for it.
"""

import contextlib
import os
from collections.abc import Callable, Iterator

import numpy as np
from blake3 import blake3
from msgspec.structs import replace
from numpy.typing import NDArray

from burstmesh.config.run import BatchConfig, Precision, RunConfig
from burstmesh.model.engines import create_engine
from burstmesh.model.layout import BLOCK_SIZE, Chunk, Layout
from burstmesh.model.stage import Floats, Memory
from burstmesh.model.weights import MATRIX_DTYPES
from burstmesh.runtime import Buffer
from burstmesh.training.fixed_point import GradientRangeError
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.transfer.messages import BoundaryKind
from burstmesh.worker.arena import ArenaPartition, ArenaSizes, allocate_arena
from burstmesh.worker.executor import Executor

_MAX_VOCAB_SIZE = 512
_QUANTUM_EXPONENT = -28
"""Fine enough that a sum keeps about 16 bits of a typical value."""


class Canary:
    """Computes in a part of `arena`, which no task may use meanwhile, or else in its own memory."""

    def __init__(self, run: RunConfig, plan: MemoryPlan, arena: Memory | None = None) -> None:
        vocab_size = min(run.model.vocab_size, _MAX_VOCAB_SIZE)
        model = replace(run.model, layers=1, vocab_size=vocab_size, pad_token_id=None)
        self._run = replace(run.get_settings(0), model=model, batch=BatchConfig(sequences=1))
        self._engine = create_engine(self._run)
        self._plan = plan
        sizes = ArenaSizes([stage.memory for stage in self._engine.stages])
        byte_count = sizes.get_arena_bytes(1, ArenaPartition(1, sizes.full_saved_bytes))
        self._arena = allocate_arena(byte_count) if arena is None else arena
        self._byte_count = min(byte_count, self._arena.size)

    def compute_answer(self, seed: int, precision: Precision, region_index: int = 0) -> bytes:
        """Consecutive values of `region_index` cover the arena. It does not change the answer."""
        last_start = (self._arena.size - self._byte_count) // 64 * 64
        starts = [*range(0, last_start, self._byte_count), last_start]
        arena = self._arena[starts[region_index % len(starts)] :][: self._byte_count]
        run, layout = replace(self._run, precision=precision), self._engine.layout
        label = f"canary {run.seed} {seed}"
        words = _create_words(f"{label} tokens", run.model.context_length + 1)
        tokens = (words % run.model.vocab_size).astype(np.int32).reshape(1, -1)
        io = _CanaryIO(label, layout, precision)
        executor = Executor(run, self._engine, self._plan, arena)
        try:
            executor.run_task(seed, [0], tokens, range(len(layout.gradient_chunks)), io)
        except GradientRangeError:
            return b""
        return io.hasher.digest(16)


def create_canary_function(
    run: RunConfig, plan: MemoryPlan
) -> Callable[[int, Precision], bytes] | None:
    """Return the peer's function for answers. PyTorch has none: its bits depend on the CPU type."""
    return Canary(run, plan).compute_answer if run.model.engine == "native" else None


class _CanaryIO:
    """Implements TaskIO. Chunks share their buffers, since no budget holds a block's weights."""

    def __init__(self, label: str, layout: Layout, precision: Precision) -> None:
        self.hasher = blake3()
        self._label = label
        self._item_bytes = MATRIX_DTYPES[precision].itemsize
        size = max(chunk.size for chunk in layout.chunks)
        words = _create_words(f"{label} matrices", size * self._item_bytes // 4)
        self._matrix_bytes = words.nbytes
        exponents = np.full(size // BLOCK_SIZE, _QUANTUM_EXPONENT, np.int8)
        self._buffer = memoryview((words & 0x80FF80FF | 0x3C003C00).tobytes() + exponents.tobytes())
        self._vector_buffers: dict[tuple[int, int], bytes] = {}

    def get_weights(self, chunk: Chunk) -> Buffer:
        """Matrices have magnitudes from 2^-7 to 2^-5, and vectors from 1/2 to 2."""
        middle, shape = self._matrix_bytes, (chunk.matrix_size, chunk.size)
        start, stop = (
            middle - chunk.matrix_size * self._item_bytes,
            middle + chunk.size // BLOCK_SIZE,
        )
        if chunk.matrix_size == chunk.size:
            return self._buffer[start:stop]
        if shape not in self._vector_buffers:
            words = _create_words(f"{self._label} vectors", chunk.size - chunk.matrix_size)
            vectors = (words & 0x80FFFFFF | 0x3F000000).data
            parts = [self._buffer[start:middle], vectors, self._buffer[middle:stop]]
            self._vector_buffers[shape] = b"".join(parts)
        return self._vector_buffers[shape]

    def emit_gradient(self, gradient_index: int, packed: Buffer) -> None:
        self.hasher.update(packed)

    def report_progress(self, fraction: float) -> None:
        pass

    def save_boundary(
        self, shard: int, kind: BoundaryKind, stage_index: int, values: Floats
    ) -> None:
        self.hasher.update(values.data.cast("B"))


@contextlib.contextmanager
def pin_thread(core_index: int) -> Iterator[None]:
    """Run the calling thread on one of its allowed cores."""
    cores = sorted(os.sched_getaffinity(0))
    with contextlib.suppress(OSError):  # A sandbox may forbid it, and a cpuset may shrink.
        os.sched_setaffinity(0, [cores[core_index % len(cores)]])
    try:
        yield
    finally:
        with contextlib.suppress(OSError):
            os.sched_setaffinity(0, cores)


def _create_words(label: str, count: int) -> NDArray[np.uint32]:
    return np.frombuffer(blake3(label.encode()).digest(4 * count), "<u4")
