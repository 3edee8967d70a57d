"""The interface between a worker's event thread and whatever computes its attempts."""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

import numpy as np

from burstmesh.config.run import ShardSettings
from burstmesh.data.shard_rows import ShardRow
from burstmesh.model.layout import GradientChunk
from burstmesh.runtime import Buffer
from burstmesh.training.codec import summarize_packed, unpack
from burstmesh.training.norm_summary import get_shard_weight, scale_norm
from burstmesh.training.shards import ChunkSet, ShardSet
from burstmesh.transfer.budget import Priority, SumBudget
from burstmesh.transfer.messages import AttemptState, BoundaryKey, BoundaryKind, CanarySpec
from burstmesh.transfer.sums import encode_term
from burstmesh.worker.meter import BusyMeter, BusyTime

_ESTIMATE_FACTOR = 4
"""The estimate of a packed sum's norm is at most this many times too large."""


class CorruptWeightsError(Exception):
    def __init__(self, chunk_index: int) -> None:
        super().__init__(f"weight chunk {chunk_index} contradicts its digest")
        self.chunk_index = chunk_index


class StoredSum(NamedTuple):
    gradient_index: int
    packed: Buffer
    term: bytes
    is_in_arena: bool
    """Otherwise the sum occupies the budget."""


@dataclass(eq=False)
class Job:
    """One attempt's input. The event thread may change the fields from `weights` on."""

    role_id: int
    step: int
    settings: ShardSettings
    shards: ShardSet
    tokens: bytes
    """One row of int32 ids for each shard."""
    gradient_indices: ChunkSet
    budget: SumBudget
    checkpoint: dict[BoundaryKey, Buffer] = field(default_factory=dict)
    weights: Mapping[int, Buffer] = field(default_factory=dict)
    weight_digests: Mapping[int, bytes] = field(default_factory=dict)
    released_count: int = 0
    """The number of emitted sums that the attempt no longer retains."""
    checkpoint_interval_s: float = math.inf
    saves_activations: bool = False
    thread_count: int = 1
    is_cancelled: bool = False

    def should_save(self, kind: BoundaryKind, unsaved_s: float) -> bool:
        """Return whether to save a boundary after `unsaved_s` of computing since the last one."""
        is_due = unsaved_s >= self.checkpoint_interval_s * len(self.shards)
        return is_due and (kind == "gradient" or self.saves_activations)


class SumEmitter:
    """Finds memory for one job's sums, on the thread that computes them."""

    def __init__(self, job: Job, rows: Sequence[ShardRow]) -> None:
        """`rows` are those of the job's shards."""
        self._job = job
        self._rows = dict(zip(job.shards, rows, strict=True))
        self._free_regions: list[memoryview] = []
        self._emitted_count = 0
        self._shard_norms: dict[int, dict[int, float]] = {}
        """By gradient index and shard. A task may compute a shard's chunk several times."""

    def add_free_region(self, region: memoryview) -> None:
        """Take a part of the arena that the job will not use again."""
        self._free_regions.append(region)

    def add_shard_norm(self, gradient_index: int, shard: int, norm: float) -> None:
        """A term summarizes its shards' norms, which the norm of the sum hides."""
        self._shard_norms.setdefault(gradient_index, {})[shard] = norm

    def build_term(self, chunk: GradientChunk, packed: Buffer, exponents: bytes) -> bytes:
        """A single shard without `add_shard_norm` gets the estimated norm of `packed`."""
        checksum, square_sum = summarize_packed(packed, chunk.size, exponents)
        rows, unit = self._rows, 2.0**-self._job.settings.quantum_shift if chunk.chunk else 1.0
        if chunk.chunk:
            sum_norm = unit * math.sqrt(square_sum)
        else:  # The estimate of a single block is only a power of two.
            sum_norm = math.hypot(*unpack(packed, chunk.size).tolist())
        norms = self._shard_norms.pop(chunk.index, None) or {next(iter(rows)): sum_norm}
        scaled = {shard: scale_norm(norm, rows[shard]) for shard, norm in norms.items() if norm}
        largest_norm = max(scaled.values(), default=0.0)
        # A wrong rounding or addition shows only in a sum that its shards cannot explain.
        if (excess := sum_norm / _ESTIMATE_FACTOR - sum(norms.values())) > 0:
            quanta = np.exp2(np.frombuffer(exponents or b"\0", np.int8), dtype=np.float64)
            if excess > len(rows) * unit * math.hypot(*quanta.tolist()):
                longest_row = max(rows.values(), key=get_shard_weight)
                largest_norm = max(largest_norm, scale_norm(sum_norm, longest_row))
        weights = {shard: get_shard_weight(rows[shard]) for shard in scaled}
        log_sum = sum(weight * math.log(scaled[shard]) for shard, weight in weights.items())
        return encode_term(
            self._job.role_id, checksum, largest_norm, log_sum, sum(weights.values())
        )

    def try_store(self, gradient_index: int, packed: Buffer, term: bytes) -> StoredSum | None:
        """Return None if the job has to wait until it is notified."""
        job, size, regions = self._job, len(packed), self._free_regions
        stored = StoredSum(gradient_index, packed, term, is_in_arena=False)
        if not job.budget.try_acquire(size, Priority.NORMAL):
            index = next((i for i, region in enumerate(regions) if len(region) >= size), None)
            if index is not None:
                copy, regions[index] = regions[index][:size], regions[index][size:]
                copy[:] = packed
                stored = StoredSum(gradient_index, copy, term, is_in_arena=True)
            elif not size or self._emitted_count == job.released_count:
                job.budget.try_acquire(size, Priority.RESERVED)
            else:
                return None
        self._emitted_count += 1
        return stored


class Progress(NamedTuple):
    state: AttemptState = "waiting"
    fraction: float = 0.0
    cpu_s: float = 0.0


class JobListener(Protocol):
    """Called on the event thread, in order. Calls may still arrive after cancellation."""

    def handle_weights_needed(self, chunk_index: int) -> None: ...

    def handle_sums(self, sums: list[StoredSum]) -> None:
        """Receives each of the job's chunks once, in ascending order."""

    def handle_boundary(self, key: BoundaryKey, values: Buffer) -> None: ...

    def handle_job_exit(self, error: Exception | None) -> None: ...


class Compute(Protocol):
    def start_job(self, job: Job, listener: JobListener) -> None:
        """Run `job`. It starts when the previous job, which is finished or cancelled, has ended."""

    def run_canary(
        self, spec: CanarySpec, index: int, on_done: Callable[[bytes, float], None]
    ) -> None:
        """Run it between two jobs, on the core and in the memory that `index` selects.

        `on_done` receives the answer and the CPU time.
        """

    def notify_job(self) -> None:
        """Make the current job look at its changed fields, and at the budget."""

    def get_progress(self) -> Progress:
        """Return the progress of the latest job."""

    def release_memory(self) -> None:
        """Give free memory back to the system, if taking it again is cheap."""


class JobClock:
    """Tracks a job's state, and its wall and CPU time in the state "computing"."""

    def __init__(self, meter: BusyMeter) -> None:
        self.state: AttemptState = "waiting"
        self.fraction = 0.0
        self._meter = meter
        self._total, self._read_at = BusyTime(), meter.get_totals()

    def set_state(self, state: AttemptState) -> BusyTime:
        now = self._meter.add_activities((state == "computing") - (self.state == "computing"))
        if self.state == "computing":
            wall_s, cpu_s = now.wall_s - self._read_at.wall_s, now.cpu_s - self._read_at.cpu_s
            self._total = BusyTime(self._total.wall_s + wall_s, self._total.cpu_s + cpu_s)
        self.state, self._read_at = state, now
        return self._total

    def get_progress(self) -> Progress:
        return Progress(self.state, self.fraction, self.set_state(self.state).cpu_s)
