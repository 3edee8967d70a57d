"""One attempt on a worker: loading its checkpoint, running its job and saving its boundaries."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol

from burstmesh.runtime import Buffer, Link, Runtime
from burstmesh.worker.compute import BoundaryKey, Compute, Job, Progress
from burstmesh.worker.connections import Connections
from burstmesh.worker.messages import (
    AttemptInput,
    AttemptReport,
    Boundary,
    CheckpointOrder,
    CheckpointReply,
    CheckpointRequest,
)


class AttemptListener(Protocol):
    def handle_weights_needed(self, chunk_index: int) -> None: ...

    def handle_attempt_sum(self, attempt_id: int, gradient_index: int, packed: Buffer) -> None: ...

    def handle_attempt_end(self, attempt_id: int, error: Exception | None) -> None: ...


@dataclass(frozen=True)
class AttemptContext:
    runtime: Runtime
    compute: Compute
    connections: Connections
    listener: AttemptListener
    checkpoint_bytes: int
    """The limit on a loaded checkpoint and the boundary values queued on a link together."""


class Attempt:
    """Implements JobListener."""

    def __init__(self, context: AttemptContext, attempt_id: int, epoch: int, job: Job) -> None:
        self.job = job
        self.emitted_bytes = 0
        self.is_started = False
        self._context = context
        self._attempt_id = attempt_id
        self._epoch = epoch
        self._emitted_count = 0
        self._final_progress: Progress | None = None
        self._checkpoint_order: CheckpointOrder | None = None
        self._saved_stage: int | None = None
        self._sources: list[str | None] = []
        self._expected_counts: dict[Link, int | None] = {}
        self._loaded_keys: dict[tuple[Link, BoundaryKey], None] = {}
        self._on_hand_off: Callable[[], None] | None = None

    @property
    def is_running(self) -> bool:
        return self._final_progress is None and not self.job.is_cancelled

    def start(self, inputs: AttemptInput, stages: list[int], timeout_s: float) -> None:
        """Start the job once the holders have sent their checkpoints, or after `timeout_s`."""
        self._sources = inputs.checkpoint_addresses
        for address in self._sources:
            if link := self._context.connections.get_link(address):
                max_bytes = self._context.checkpoint_bytes * 3 // 4 // len(self._sources)
                fields = (self._attempt_id, self.job.shards, min(stages), max(stages), max_bytes)
                link.send(CheckpointRequest(self._epoch, *fields))
                self._expected_counts[link] = None
        if self._expected_counts:
            self._context.runtime.call_later(timeout_s, self._start_job)
        else:
            self._start_job()

    def cancel(self) -> None:
        self.job.is_cancelled = True
        self._context.compute.notify_job()

    def set_checkpoint_order(self, order: CheckpointOrder | None) -> None:
        if order and self._checkpoint_order and order.address != self._checkpoint_order.address:
            self._saved_stage = None
        self._checkpoint_order = order
        if not self._on_hand_off:
            self.job.checkpoint_interval_s = order.interval_s if order else math.inf
            self.job.saves_activations = bool(order and order.includes_activations)

    def hand_off(self, on_done: Callable[[], None]) -> bool:
        """Save the next stage boundary, then call `on_done`. Return False if nobody holds it."""
        if not (self.is_running and self.is_started and self._checkpoint_order):
            return False
        self._on_hand_off = on_done
        self.job.checkpoint_interval_s, self.job.saves_activations = 0.0, True
        return True

    def build_report(self) -> AttemptReport:
        progress = self._final_progress or (
            self._context.compute.get_progress() if self.is_started else Progress()
        )
        return AttemptReport(self._attempt_id, *progress, self._saved_stage)

    def handle_checkpoint_message(
        self, link: Link, message: Boundary | CheckpointReply, values: Buffer
    ) -> None:
        if self.is_started or link not in self._expected_counts:
            return
        if isinstance(message, Boundary):
            key = (message.shard, message.kind, message.stage_index)
            self.job.checkpoint[key] = values
            self._loaded_keys[link, key] = None
        else:
            self._expected_counts[link] = message.boundary_count
        if self._expected_counts[link] == sum(other is link for other, _ in self._loaded_keys):
            self.handle_close(link)

    def handle_close(self, link: Link) -> None:
        if link in self._expected_counts:
            del self._expected_counts[link]
            if not self._expected_counts:
                self._start_job()

    def handle_weights_needed(self, chunk_index: int) -> None:
        if self.is_running:
            self._context.listener.handle_weights_needed(chunk_index)

    def handle_sum(self, gradient_index: int, packed: Buffer) -> None:
        self.emitted_bytes += len(packed)
        self._emitted_count += 1
        if self.is_running and self._emitted_count == len(self.job.chunks):
            # The report precedes the last sum, whose arrival makes the peer forget the attempt.
            progress = self._context.compute.get_progress()
            self._finish(progress._replace(state="finished", fraction=1.0), None)
        self._context.listener.handle_attempt_sum(self._attempt_id, gradient_index, packed)

    def handle_boundary(self, key: BoundaryKey, values: Buffer) -> None:
        self._save_boundary(key, values, self._context.checkpoint_bytes // 4)

    def handle_job_error(self, error: Exception) -> None:
        if self.is_running:
            self._finish(Progress(), error)

    def _finish(self, progress: Progress, error: Exception | None) -> None:
        # The job emits nothing more, so it must not wait for the retention budget.
        self.job.emit_limit_bytes = math.inf
        self._context.compute.notify_job()
        self._final_progress = progress
        self.job.checkpoint = {}
        self._context.listener.handle_attempt_end(self._attempt_id, error)
        if self._on_hand_off:
            self._on_hand_off()

    def _start_job(self) -> None:
        if self.is_started or not self.is_running:
            return
        self.is_started = True
        self._context.compute.start_job(self.job, self)
        if self._checkpoint_order and self._sources != [self._checkpoint_order.address]:
            for key, values in self.job.checkpoint.items():
                self._save_boundary(key, values, math.inf)

    def _save_boundary(self, key: BoundaryKey, values: Buffer, max_queued_bytes: float) -> None:
        link = self._get_link(self._checkpoint_order.address) if self._checkpoint_order else None
        if link and link.queued_bytes <= max_queued_bytes:
            is_last_shard = key[0] == max(self.job.shards)
            on_sent = self._on_hand_off if is_last_shard else None
            link.send(Boundary(self._epoch, *key), values, on_sent)
            if is_last_shard and key[1] == "gradient":
                self._saved_stage = key[2]

    def _get_link(self, address: str | None) -> Link | None:
        return None if self.job.is_cancelled else self._context.connections.get_link(address)
