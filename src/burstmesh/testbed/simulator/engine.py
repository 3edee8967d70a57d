"""A fake model whose gradient proves which shards, tokens and weights went into it.

Activations and their gradients are chains of hashes over the tokens and each stage's weights. A
shard adds a tag from that chain to its own value of each gradient chunk, so a committed sum shows
a missing, repeated or stale contribution. The remaining values hold noise that can differ between
two attempts at one shard.
"""

from collections.abc import Iterable, Iterator, Mapping
from typing import Literal, TypeAlias

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from burstmesh.config.run import RunConfig
from burstmesh.model.layout import BLOCK_SIZE, GradientChunk, Layout, TensorSpec
from burstmesh.runtime import Buffer
from burstmesh.testbed.simulator.runtime import Process
from burstmesh.training.codec import pack
from burstmesh.worker.compute import Job, JobListener, Progress
from burstmesh.worker.executor import BoundaryKind
from burstmesh.worker.messages import AttemptState, Probe

MAX_SHARDS = 56
"""The values from this index on hold the noise."""

TAG_SHIFT = 8
"""Tags are multiples of 2^TAG_SHIFT, so rounding a finished chunk leaves them exact."""

_Wait: TypeAlias = float | Literal["waiting", "blocked"]


def build_layout(stage_count: int, is_tied: bool) -> Layout:
    """Return one chunk of BLOCK_SIZE values for each stage, and one that the two ends share."""
    stages = [[TensorSpec(f"stage{index}", (8, 8))] for index in range(stage_count)]
    for tensors in (stages[0], stages[-1]) if is_tied else ():
        tensors.append(TensorSpec("tied", (8, 8)))
    return Layout(stages)


def read_shards(step: int, shards: Iterable[int]) -> NDArray[np.int32]:
    return np.array([(step, shard) for shard in shards], np.int32).reshape(-1, 2)


def compute_tags(
    run: RunConfig, layout: Layout, step: int, weights: Mapping[int, Buffer]
) -> NDArray[np.int64]:
    """Return the expected sum over all shards, with one row for each gradient chunk."""
    stage_weights = [_join_weights(layout, index, weights) for index in range(layout.stage_count)]
    tags = np.zeros((len(layout.gradient_chunks), MAX_SHARDS), np.int64)
    for shard in range(run.get_shard_count(step)):
        activations = [read_shards(step, [shard]).tobytes()]
        for data in stage_weights[:-1]:
            activations.append(_hash_parts(activations[-1], data))
        gradients = {layout.stage_count: b""}
        for index in reversed(range(layout.stage_count)):
            gradients[index] = _hash_parts(
                gradients[index + 1], activations[index], stage_weights[index]
            )
        for chunk in layout.gradient_chunks:
            tags[chunk.index, shard] = _get_tag(run, shard, chunk, gradients[chunk.stage_index])
    return tags


class FakeCompute:
    """Implements Compute with the executor's order of events, including resumption."""

    def __init__(
        self, process: Process, run: RunConfig, layout: Layout, shard_s: float, is_noisy: bool
    ) -> None:
        self.next_error: Exception | None = None
        """The error with which the running job, or else the next one, fails."""
        self._process = process
        self._run = run
        self._layout = layout
        self._pass_s = shard_s / (3 * layout.stage_count)
        self._is_noisy = is_noisy
        self._steps: Iterator[_Wait] | None = None
        self._job: Job | None = None
        self._progress = Progress()
        self._resumed_at = self._saved_busy_s = 0.0
        self._probe = (0.0, 0.0, 1.0)

    def start_job(self, job: Job, listener: JobListener) -> None:
        self._job, self._steps = job, self._run_job(job, listener)
        self._progress, self._saved_busy_s = Progress(), 0.0
        self.notify_job()

    def notify_job(self) -> None:
        if self._job and self._progress.state != "computing":
            self._set_state("computing")
            self._schedule_job(0.0)

    def get_progress(self) -> Progress:
        self._set_state(self._progress.state)
        return self._progress

    def warm_up(self, shard_count: int) -> None:
        pass

    def release_memory(self) -> None:
        pass

    def start_probe(self, cpu_s: float) -> None:
        self._probe = (self._process.get_time(), cpu_s, self._process.slowdown)

    def get_probe(self) -> Probe:
        started_at, cpu_s, slowdown = self._probe
        wall_s = min(self._process.get_time() - started_at, cpu_s * slowdown)
        return Probe(wall_s, wall_s / slowdown)

    def _schedule_job(self, delay_s: float) -> None:
        job, steps = self._job, self._steps

        def continue_job() -> None:
            if job and steps and job is self._job and not job.is_cancelled:
                wait: _Wait = next(steps, "waiting")
                if isinstance(wait, str):
                    self._set_state(wait)
                else:
                    self._schedule_job(wait)

        self._process.call_later(delay_s, continue_job)

    def _set_state(self, state: AttemptState) -> None:
        now = self._process.get_time()
        previous_state, fraction, busy_s, cpu_s = self._progress
        elapsed_s = now - self._resumed_at if previous_state == "computing" else 0.0
        cpu_s += elapsed_s / self._process.slowdown
        self._progress, self._resumed_at = Progress(state, fraction, busy_s + elapsed_s, cpu_s), now

    def _run_job(self, job: Job, listener: JobListener) -> Iterator[_Wait]:
        layout, values = self._layout, dict(job.checkpoint)
        chunks = [layout.gradient_chunks[index] for index in job.chunks]
        stage_indices = [chunk.stage_index for chunk in chunks]
        visits = self._plan_visits(job, min(stage_indices), max(stage_indices))
        rows = np.frombuffer(job.tokens, np.int32).reshape(len(job.shards), -1)
        for shard, row in zip(job.shards, rows, strict=True):
            values[shard, "activation", 0] = row.tobytes()
            values[shard, "gradient", layout.stage_count] = b""

        def get_seconds(kind: BoundaryKind, index: int, shard: int) -> float:
            includes_forward = shard not in visits.get(("activation", index), ())
            backward_passes = 1 + includes_forward + (index in stage_indices)
            return self._get_visit_seconds(index, backward_passes if kind == "gradient" else 1)

        total_s = sum(get_seconds(*visit, shard) for visit in visits for shard in visits[visit])
        emitted_bytes, completed_s = 0, 0.0
        for (kind, index), shards in visits.items():
            weights: dict[int, Buffer] = {}
            for chunk in layout.stage_chunks[index]:
                listener.handle_weights_needed(chunk.index)
                while chunk.index not in job.weights:
                    yield "waiting"
                weights[chunk.index] = job.weights[chunk.index]
            for shard in shards:
                completed_s += (visit_s := get_seconds(kind, index, shard))
                yield visit_s * self._process.slowdown
            if error := self.next_error:
                self.next_error = None
                listener.handle_job_error(error)
                return
            self._progress = self._progress._replace(fraction=min(1.0, completed_s / total_s))
            output_index = index + (kind == "activation")
            is_saved = output_index > 0 and self._is_checkpoint_due(job, kind)
            for shard in shards:
                inputs = [values[shard, "activation", index], _join_weights(layout, index, weights)]
                if kind == "gradient":
                    inputs.insert(0, values[shard, "gradient", index + 1])
                output = values[shard, kind, output_index] = _hash_parts(*inputs)
                if is_saved:
                    listener.handle_boundary((shard, kind, output_index), output)
            for gradient_chunk in chunks if kind == "gradient" else ():
                if gradient_chunk.stage_index == index:
                    gradients = {shard: values[shard, kind, index] for shard in job.shards}
                    packed = self._pack_sum(gradient_chunk, gradients)
                    emitted_bytes += len(packed)
                    listener.handle_sum(gradient_chunk.index, packed)
                    yield 0.0
                    while emitted_bytes > job.emit_limit_bytes:
                        yield "blocked"

    def _get_visit_seconds(self, stage_index: int, pass_count: int) -> float:
        """A pass computes the stage's output, its input's gradient or its weights' gradient."""
        return pass_count * self._pass_s

    def _plan_visits(
        self, job: Job, lowest_stage: int, highest_stage: int
    ) -> dict[tuple[BoundaryKind, int], list[int]]:
        """Return the shards that compute each stage's output, and then each stage's gradient."""
        stage_count = self._layout.stage_count
        visits: dict[tuple[BoundaryKind, int], list[int]] = {}
        visits.update({("activation", index): [] for index in range(stage_count)})
        visits.update({("gradient", index): [] for index in reversed(range(stage_count))})
        for shard in job.shards:
            later_stages = range(highest_stage + 1, stage_count)
            resumable = [i for i in later_stages if (shard, "gradient", i) in job.checkpoint]
            stop_stage = min(resumable, default=stage_count)
            if resumable:
                self._process.world.record_event("resumed_from_gradient")
            saved = [
                i for i in range(lowest_stage + 1) if (shard, "activation", i) in job.checkpoint
            ]
            for index in range(max(saved, default=0), stop_stage - 1):
                if (shard, "activation", index + 1) not in job.checkpoint:
                    visits["activation", index].append(shard)
            for index in range(lowest_stage, stop_stage):
                visits["gradient", index].append(shard)
        return {visit: shards for visit, shards in visits.items() if shards}

    def _is_checkpoint_due(self, job: Job, kind: BoundaryKind) -> bool:
        busy_s = self.get_progress().busy_s
        if job.should_save(kind, busy_s - self._saved_busy_s):
            self._saved_busy_s = busy_s
            return True
        return False

    def _pack_sum(self, chunk: GradientChunk, gradients: dict[int, Buffer]) -> Buffer:
        values = np.zeros(BLOCK_SIZE, np.int64)
        for shard, gradient in gradients.items():
            values[shard] = _get_tag(self._run, shard, chunk, gradient)
        if self._is_noisy and values.any():
            values[MAX_SHARDS] = self._process.world.random.getrandbits(20)
        return pack(values)


def _join_weights(layout: Layout, stage_index: int, weights: Mapping[int, Buffer]) -> bytes:
    return b"".join(weights[chunk.index] for chunk in layout.stage_chunks[stage_index])


def _hash_parts(*parts: Buffer) -> bytes:
    return blake3(b"".join(parts)).digest()


def _get_tag(run: RunConfig, shard: int, chunk: GradientChunk, gradient: Buffer) -> int:
    if chunk.chunk and shard >= run.batch.sequences:
        return 0
    start = chunk.index % 28
    return (int.from_bytes(gradient[start : start + 3], "little", signed=True) | 1) << TAG_SHIFT
