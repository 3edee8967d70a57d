"""Trains a run in this process, and prints each step's largest norm over its chunk's mean.

    python -m benchmarks.numerics.shard_norms RUN.toml

It also prints how many tasks, of two shards each, the gate for gross errors would have repeated.
"""

import math
import sys
import tempfile
from pathlib import Path

from burstmesh.config.loader import load_run_config
from burstmesh.data.corpus import open_corpus
from burstmesh.data.shard_rows import decode_row
from burstmesh.mesh.outliers import OutlierDetector
from burstmesh.model.engines import create_engine
from burstmesh.storage.reader import create_initial_state
from burstmesh.training.codec import add_packed
from burstmesh.training.fixed_point import finish_chunk
from burstmesh.training.norm_summary import (
    NormSummary,
    TermNorm,
    get_shard_weight,
    merge_summaries,
    scale_norm,
)
from burstmesh.training.transition import Transition
from burstmesh.worker.executor import Executor
from burstmesh.worker.planner import plan_memory


class StepSums:
    """Implements TaskIO for all tasks of one step."""

    def __init__(self, state, tokens):
        self._chunks = state.layout.gradient_chunks
        self._weights = list(map(state.build_weights, state.layout.chunks))
        self._rows = [decode_row(row, state.run.model.context_length) for row in tokens]
        self.sums = [b""] * len(self._chunks)
        self.summaries = dict.fromkeys(range(len(self._chunks)), NormSummary())

    def get_weights(self, chunk):
        return self._weights[chunk.index]

    def emit_gradient(self, index, packed):
        self.sums[index] = add_packed([self.sums[index], packed], self._chunks[index].size)

    def add_shard_norm(self, index, shard, norm):
        row, start = self._rows[shard], shard - shard % 2
        if norm := scale_norm(norm, row):
            weight, term = get_shard_weight(row), TermNorm(norm, start, start + 2, 0)
            summary = NormSummary(weight, weight * math.log(norm), (term,))
            self.summaries[index] = merge_summaries([self.summaries[index], summary])

    def report_progress(self, *_):
        pass

    save_boundary = report_progress


def measure_run(run, manifest_path):
    corpus, engine = open_corpus(run, manifest_path), create_engine(run)
    state, chunks = create_initial_state(run, engine.layout), engine.layout.gradient_chunks
    executor = Executor(run, engine, plan_memory(run, engine, 2 << 30))
    detector = OutlierDetector(engine.layout)
    for step in range(1, run.steps + 1):
        tokens = corpus.read_shards(step, range(run.batch.sequences), ())
        io = StepSums(state, tokens)
        for start in range(0, len(tokens), 2):
            task = range(len(tokens))[start : start + 2], tokens[start : start + 2]
            executor.run_task(step, *task, range(len(chunks)), io, add_shard_norm=io.add_shard_norm)
        means = detector.compute_means(io.summaries)
        ratio = max(io.summaries[i].largest_terms[0].norm / mean for i, mean in means.items())
        task_count = len(detector.find_outliers(io.summaries))
        print(f"step {step}: largest ratio {ratio:.1f}, {task_count} repeated tasks", flush=True)
        detector.add_committed_step(io.summaries)
        Transition(state, [finish_chunk(run, step, c, io.sums[c.index]) for c in chunks]).apply()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        measure_run(load_run_config(sys.argv[1]), Path(directory) / "manifest.bin")
