"""A fake model whose gradient proves which shards, tokens and weights went into it.

Activations and their gradients are chains of hashes over the tokens and each stage's weights. A
shard adds a tag from that chain to its own value of each gradient chunk, so a committed sum shows
a missing, repeated or stale contribution. The remaining values hold noise that can differ between
two attempts at one shard.
"""

import math
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Literal, TypeAlias

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from burstmesh.config.amendments import get_settings_id
from burstmesh.config.run import Amendments, Precision, RunConfig
from burstmesh.data.shard_rows import ShardRow
from burstmesh.model.layout import BLOCK_SIZE, GradientChunk, Layout, TensorSpec
from burstmesh.runtime import Buffer
from burstmesh.testbed.simulator.runtime import Process
from burstmesh.training.codec import pack, summarize_packed
from burstmesh.transfer.messages import BoundaryKind, CanarySpec, Setup
from burstmesh.transfer.weight_coding import compute_digest
from burstmesh.worker.compute import (
    CorruptWeightsError,
    Job,
    JobClock,
    JobListener,
    Progress,
    SumEmitter,
)
from burstmesh.worker.meter import BusyMeter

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


def read_shards(step: int, shards: Iterable[int], amendments: Amendments = ()) -> NDArray[np.int32]:
    """Every amendment in effect changes the tokens, so a sum shows outdated settings."""
    label = step ^ int.from_bytes(get_settings_id(amendments, step)[:3])
    return np.array([(label, shard) for shard in shards], np.int32).reshape(-1, 2)


class FakeCorpus:
    has_files = True
    is_remote = False

    def read_rows(
        self, step: int, shards: Iterable[int], amendments: Amendments
    ) -> dict[int, NDArray[np.int32]]:
        return {shard: read_shards(step, [shard], amendments)[0] for shard in shards}


def compute_gradients(
    layout: Layout,
    step: int,
    shard: int,
    weights: Mapping[int, Buffer],
    amendments: Amendments = (),
) -> dict[int, bytes]:
    """Return the hash that stands for the gradient of each stage's input."""
    stage_weights = [_join_weights(layout, index, weights) for index in range(layout.stage_count)]
    activations = [read_shards(step, [shard], amendments).tobytes()]
    for data in stage_weights[:-1]:
        activations.append(_hash_parts(activations[-1], data))
    gradients = {layout.stage_count: b""}
    for index in reversed(range(layout.stage_count)):
        gradients[index] = _hash_parts(
            gradients[index + 1], activations[index], stage_weights[index]
        )
    return gradients


def compute_tags(
    run: RunConfig, layout: Layout, step: int, weights: Mapping[int, Buffer]
) -> NDArray[np.int64]:
    """Return the expected sum over all shards, with one row for each gradient chunk."""
    tags = np.zeros((len(layout.gradient_chunks), MAX_SHARDS), np.int64)
    settings = run.get_settings(step)
    for shard in range(run.get_shard_count(step)):
        gradients = compute_gradients(layout, step, shard, weights, run.amendments)
        for chunk in layout.gradient_chunks:
            tags[chunk.index, shard] = _get_tag(
                settings, shard, chunk, gradients[chunk.stage_index]
            )
    return tags


def compute_canary(seed: int, precision: Precision) -> bytes:
    return _hash_parts(f"{seed} {precision}".encode())


class FakeModel:
    """What a simulated attempt costs and yields."""

    def __init__(self, shard_s: float = 0.3, is_noisy: bool = False) -> None:
        self.shard_s = shard_s
        self.is_noisy = is_noisy
        """Whether two attempts at one shard give different bits."""

    def get_pass_seconds(self, layout: Layout, stage_index: int) -> float:
        """A pass computes the stage's output, its input's gradient or its weights' gradient."""
        return self.shard_s / (3 * layout.stage_count)

    def get_saved_bytes(self, stage_index: int, shard_count: int) -> int | None:
        """Return the inner activations that a task keeps, or None if it computes them again."""
        return 0

    def compute_sum(
        self,
        run: RunConfig,
        step: int,
        chunk: GradientChunk,
        gradients: Mapping[int, Buffer],
        noise: int,
    ) -> NDArray[np.int64]:
        values = np.zeros(BLOCK_SIZE, np.int64)
        for shard, gradient in gradients.items():
            values[shard] = _get_tag(run, shard, chunk, gradient)
        if self.is_noisy and values.any():
            values[MAX_SHARDS] = noise
        return values


class FakeCompute:
    """Implements Compute with the executor's order of events, including resumption."""

    def __init__(
        self,
        process: Process,
        setup: Setup,
        layout: Layout,
        model: FakeModel,
        meter: BusyMeter,
        get_slowdown: Callable[[], float],
    ) -> None:
        self.next_error: Exception | None = None
        """The error with which the running job, or else the next one, fails."""
        self.corrupt_values: Callable[[NDArray[np.int64]], object] | None = None
        self.wrong_stage_index: int | None = None
        """The stage whose backward pass is wrong, and so every gradient below it."""
        self.is_canary_wrong: Callable[[int], bool] = lambda index: False
        """By default, the faults above need real data."""
        self.is_hung = False
        self.clock = JobClock(meter)
        self._process = process
        self._setup = setup
        self._layout = layout
        self._model = model
        self._meter = meter
        self._get_slowdown = get_slowdown
        self._chunks = layout.gradient_chunks
        self._jobs: deque[tuple[Job, JobListener, JobClock, Iterator[_Wait]]] = deque()
        self._is_scheduled = self._has_canary = False

    def start_job(self, job: Job, listener: JobListener) -> None:
        self.clock = JobClock(self._meter)
        self._jobs.append((job, listener, self.clock, self._run_job(job, listener, self.clock)))
        self.notify_job()

    def run_canary(
        self, spec: CanarySpec, index: int, on_done: Callable[[bytes, float], None]
    ) -> None:
        def finish_canary() -> None:
            self._has_canary, answer = False, compute_canary(spec.seed, spec.precision)
            on_done(b"" if self.is_canary_wrong(index) else answer, cpu_s)
            self.notify_job()

        self._has_canary, cpu_s = True, 3 * self._model.get_pass_seconds(self._layout, 1)
        self._process.call_later(cpu_s * max(1.0, self._get_slowdown()), finish_canary)

    def notify_job(self) -> None:
        if self._jobs and not (self._is_scheduled or self._has_canary):
            self._is_scheduled = True
            self._process.call_later(0, self._continue_job)

    def get_progress(self) -> Progress:
        return self.clock.get_progress()

    def release_memory(self) -> None:
        pass

    def get_thread_count(self) -> int:
        """Return the threads that are computing now."""
        job, _, clock, _ = self._jobs[0] if self._jobs else (None, None, self.clock, None)
        return job.thread_count if job and clock.state == "computing" else 0

    def _continue_job(self) -> None:
        job, listener, clock, steps = self._jobs[0]
        clock.set_state("computing")
        if self.is_hung:
            return
        error, self.next_error = self.next_error, None
        try:
            wait = None if job.is_cancelled or error else next(steps, None)
        except CorruptWeightsError as raised:
            wait, error = None, raised
        if isinstance(wait, float):
            self._process.call_later(wait * self._get_slowdown(), self._continue_job)
            return
        clock.set_state(wait or "waiting")
        self._is_scheduled = False
        if wait is None:
            self._jobs.popleft()
            listener.handle_job_exit(error)
            self.notify_job()

    def _run_job(self, job: Job, listener: JobListener, clock: JobClock) -> Iterator[_Wait]:
        layout, model, values = self._layout, self._model, dict(job.checkpoint)
        gradient_indices: dict[int, list[int]] = {}
        for gradient_index in job.gradient_indices:
            gradient_indices.setdefault(self._chunks[gradient_index].stage_index, []).append(
                gradient_index
            )
        visits = self._plan_visits(job, min(gradient_indices), max(gradient_indices))
        rows = np.frombuffer(job.tokens, np.int32).reshape(len(job.shards), -1)
        for shard, row in zip(job.shards, rows, strict=True):
            values[shard, "activation", 0] = row.tobytes()
            values[shard, "gradient", layout.stage_count] = b""

        def get_seconds(kind: BoundaryKind, index: int) -> float:
            is_kept = model.get_saved_bytes(index, len(job.shards)) is not None
            forward_count = len(visits.get(("activation", index), ())) * is_kept
            pass_count = len(visits[kind, index])
            if kind == "gradient":
                pass_count = pass_count * (2 + (index in gradient_indices)) - forward_count
            return pass_count * model.get_pass_seconds(layout, index)

        total_s = sum(get_seconds(*visit) for visit in visits)
        emitter = SumEmitter(job, list(map(ShardRow, rows)))
        if len(job.shards) == 1:
            emitter.add_free_region(memoryview(bytearray(self._setup.plan.accumulation_bytes)))
        saved_at_s = 0.0
        for (kind, index), shards in visits.items():
            weights: dict[int, Buffer] = {}
            for chunk in layout.stage_chunks[index]:
                if not self._setup.plan.keeps_weights:
                    listener.handle_weights_needed(chunk.index)
                while chunk.index not in job.weights:
                    yield "waiting"
                weights[chunk.index] = job.weights[chunk.index]
            emitted = gradient_indices.get(index, []) if kind == "gradient" else []
            part_s = get_seconds(kind, index) / max(1, len(emitted))
            output_index = index + (kind == "activation")
            for gradient_index in emitted or [-1]:
                while not job.thread_count:
                    yield "waiting"
                yield part_s
                clock.fraction = min(1.0, clock.fraction + part_s / total_s)
                # The weights are read last, so that a change under a running job has an effect.
                stage_weights = _join_weights(layout, index, weights)
                for chunk_index in () if self._setup.plan.keeps_weights else weights:
                    if compute_digest(weights[chunk_index]) != job.weight_digests[chunk_index]:
                        raise CorruptWeightsError(chunk_index)  # As the executor does.
                for shard in shards:
                    inputs = [values[shard, "activation", index], stage_weights]
                    if kind == "gradient":
                        inputs.insert(0, values[shard, "gradient", index + 1])
                        inputs += [b"wrong"] * (index == self.wrong_stage_index)
                    values[shard, kind, output_index] = _hash_parts(*inputs)
                if gradient_index >= 0:
                    gradients = {shard: values[shard, kind, index] for shard in job.shards}
                    yield from self._emit_sum(job, listener, emitter, gradient_index, gradients)
            busy_s = clock.set_state("computing").wall_s
            if output_index and job.should_save(kind, busy_s - saved_at_s):
                saved_at_s = busy_s
                for shard in shards:
                    key = (shard, kind, output_index)
                    listener.handle_boundary(key, values[key])
            if kind == "gradient" and (size := model.get_saved_bytes(index, len(job.shards))):
                emitter.add_free_region(memoryview(bytearray(size)))

    def _emit_sum(
        self,
        job: Job,
        listener: JobListener,
        emitter: SumEmitter,
        gradient_index: int,
        gradients: Mapping[int, Buffer],
    ) -> Iterator[_Wait]:
        chunk, noise = self._chunks[gradient_index], self._process.world.random.getrandbits(8)
        settings = self._setup.run.apply_shard_settings(job.settings)
        values = self._model.compute_sum(settings, job.step, chunk, gradients, noise)
        if self.corrupt_values:
            self.corrupt_values(values)
        packed = pack(values)
        if len(gradients) > 1:  # The shards' values are independent, so this is a typical norm.
            if chunk.chunk:
                square_sum = summarize_packed(packed, chunk.size)[1]
                norm = math.ldexp(math.sqrt(square_sum), -job.settings.quantum_shift)
            else:
                norm = math.hypot(*values.tolist())
            for shard in gradients:
                emitter.add_shard_norm(gradient_index, shard, norm / math.sqrt(len(gradients)))
        term = emitter.build_term(chunk, packed, b"")
        while (stored := emitter.try_store(gradient_index, packed, term)) is None:
            yield "blocked"
        listener.handle_sums([stored])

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


def _join_weights(layout: Layout, stage_index: int, weights: Mapping[int, Buffer]) -> bytes:
    return b"".join(weights[chunk.index] for chunk in layout.stage_chunks[stage_index])


def _hash_parts(*parts: Buffer) -> bytes:
    return blake3(b"".join(parts)).digest()


def _get_tag(run: RunConfig, shard: int, chunk: GradientChunk, gradient: Buffer) -> int:
    if chunk.chunk and shard >= run.batch.sequences:
        return 0
    start = chunk.index % 28
    # All tags have the same width, so that none is an outlier.
    tag = int.from_bytes(gradient[start : start + 3], "little") ^ run.batch.sequences
    return (tag | 1 << 24) << TAG_SHIFT
