"""The interface between a worker's event thread and whatever computes its attempts."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol, TypeAlias

from burstmesh.runtime import Buffer
from burstmesh.training.shards import ChunkSet, ShardSet
from burstmesh.worker.executor import BoundaryKind
from burstmesh.worker.messages import AttemptState, Probe

BoundaryKey: TypeAlias = tuple[int, BoundaryKind, int]
"""A shard, a kind and a stage index."""


@dataclass(eq=False)
class Job:
    """One attempt's input. The event thread may change the fields from `weights` on."""

    step: int
    shards: ShardSet
    tokens: bytes
    """One row of int32 ids for each shard."""
    chunks: ChunkSet
    checkpoint: dict[BoundaryKey, Buffer] = field(default_factory=dict)
    weights: Mapping[int, Buffer] = field(default_factory=dict)
    emit_limit_bytes: float = math.inf
    """After each emitted sum, the job waits until its emitted bytes are at most this."""
    checkpoint_interval_s: float = math.inf
    saves_activations: bool = False
    is_cancelled: bool = False

    def should_save(self, kind: BoundaryKind, unsaved_s: float) -> bool:
        """Return whether to save a boundary after `unsaved_s` of computing since the last one."""
        interval_s = self.checkpoint_interval_s * len(self.shards)
        if kind == "gradient":
            return unsaved_s >= interval_s
        # A lost forward stage costs less to repeat, so activations are saved less often.
        return self.saves_activations and unsaved_s >= 1.5 * interval_s


class Progress(NamedTuple):
    state: AttemptState = "waiting"
    fraction: float = 0.0
    busy_s: float = 0.0
    cpu_s: float = 0.0


class JobListener(Protocol):
    """Called on the event thread, in order. Calls may still arrive after cancellation."""

    def handle_weights_needed(self, chunk_index: int) -> None: ...

    def handle_sum(self, gradient_index: int, packed: Buffer) -> None:
        """Called once for each of the job's chunks. The last call ends the job."""

    def handle_boundary(self, key: BoundaryKey, values: Buffer) -> None: ...

    def handle_job_error(self, error: Exception) -> None: ...


class Compute(Protocol):
    def start_job(self, job: Job, listener: JobListener) -> None:
        """Run `job`. It starts when the previous job, which is finished or cancelled, has ended."""

    def notify_job(self) -> None:
        """Make the current job look at its changed fields."""

    def get_progress(self) -> Progress:
        """Return the progress of the latest job."""

    def warm_up(self, shard_count: int) -> None:
        """Make the first job as fast as later ones. A job interrupts this; repeats do nothing."""

    def release_memory(self) -> None:
        """Give free memory back to the system, if taking it again is cheap."""

    def start_probe(self, cpu_s: float) -> None:
        """Keep the process busy until it has used `cpu_s`, on any of its threads."""

    def get_probe(self) -> Probe:
        """Return the times of the latest probe so far."""
