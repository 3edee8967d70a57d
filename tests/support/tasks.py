"""Runs tasks on the executor with weights held in memory."""

from collections.abc import Collection, Sequence
from typing import Any

import msgspec
import numpy as np

from burstmesh.config.run import BatchConfig, DataConfig, ModelConfig, RunConfig
from burstmesh.model.engines import create_engine
from burstmesh.model.layout import BLOCK_SIZE
from burstmesh.storage.reader import create_initial_state
from burstmesh.training.codec import unpack
from burstmesh.worker.executor import Executor
from burstmesh.worker.planner import plan_memory


def create_run(precision: str = "mixed", sequences: int = 4, **model: Any) -> RunConfig:
    """Return a run of a small model with irregular sizes, overridden by `model`."""
    defaults = {
        "family": "gpt2",
        "engine": "torch" if model.get("family") == "custom" else "native",
        "layers": 5,
        "width": 24,
        "heads": 4,
        "kv_heads": 2 if model.get("family") == "llama" else model.get("heads", 4),
        "ffn_width": 37,
        "vocab_size": 101,
        "context_length": 13,
        "tie_embeddings": True,
    }
    return RunConfig(
        steps=10,
        precision=precision,
        model=ModelConfig(**defaults | model),
        data=DataConfig(files=("unused.bin",)),
        batch=BatchConfig(sequences=sequences),
    )


class RecordingIO:
    """A TaskIO that records every call."""

    def __init__(self, buffers):
        self.buffers = buffers
        self.read_count = 0
        self.sums = {}
        self.fractions = []
        self.boundaries = {}

    def get_weights(self, chunk):
        self.read_count += 1
        return self.buffers[chunk.index]

    def emit_gradient(self, gradient_index, packed):
        assert gradient_index not in self.sums
        self.sums[gradient_index] = bytes(packed)

    def report_progress(self, fraction):
        self.fractions.append(fraction)

    def save_boundary(self, shard, kind, stage_index, values):
        self.boundaries[shard, kind, stage_index] = values.copy()


class TaskRunner:
    """Step 1 of `run` on random tokens. Shards from `batch.sequences` on are held out."""

    def __init__(self, run: RunConfig) -> None:
        self.run = run
        self.engine = create_engine(run)
        self.layout = self.engine.layout
        self.state = create_initial_state(run, self.layout)
        self.buffers = [self.state.build_weights(chunk) for chunk in self.layout.chunks]
        self.plan = plan_memory(run, self.engine, 4 << 30)
        shape = (run.batch.sequences + 4, run.model.context_length + 1)
        self.tokens = np.random.default_rng(0).integers(0, run.model.vocab_size, shape, np.int32)

    def run_task(
        self,
        shards: Sequence[int],
        gradient_indices: Collection[int] | None = None,
        checkpoint=None,
        **plan: Any,
    ) -> RecordingIO:
        if gradient_indices is None:
            gradient_indices = range(len(self.layout.gradient_chunks))
        executor = Executor(self.run, self.engine, msgspec.structs.replace(self.plan, **plan))
        executor.arena[:] = 0xFF  # NaN, so that a read of uninitialized memory changes the result.
        io = RecordingIO(self.buffers)
        executor.run_task(1, shards, self.tokens[list(shards)], gradient_indices, io, checkpoint)
        assert set(io.sums) == set(gradient_indices)
        return io

    def compute_gradient(self, shards):
        layout = self.layout
        sums = self.run_task(shards).sums
        gradient = np.zeros(layout.size, np.float32)
        for chunk, indices in zip(layout.chunks, layout.chunk_gradient_indices, strict=True):
            total = sum(unpack(sums[index], chunk.size) for index in indices)
            exponents = np.repeat(self.state.get_exponents(chunk), BLOCK_SIZE)
            gradient[chunk.offset :][: chunk.size] = np.ldexp(total.astype(float), exponents)
        return gradient
