"""One attempt on a worker: loading its checkpoint, running its job and saving its boundaries."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Protocol

from msgspec.structs import replace

from burstmesh.runtime import Buffer, Link, Runtime
from burstmesh.transfer.connections import Connections
from burstmesh.transfer.digests import hash_attempt_input, hash_boundary, is_boundary_intact
from burstmesh.transfer.messages import (
    AttemptInput,
    AttemptReport,
    Boundary,
    BoundaryKey,
    BoundaryOffer,
    CheckpointReply,
    CheckpointRequest,
    CheckpointSpec,
)
from burstmesh.transfer.weight_verifier import WeightVerifier
from burstmesh.worker.compute import Compute, Job, Progress, StoredSum

_CHECKPOINT_TIMEOUT_S = 1.0
"""An attempt starts with what it has once its checkpoint's holder has been silent for this long."""
_URGENT_CHECKPOINT_TIMEOUT_S = 30.0
"""The same in a task whose workers die too soon to start afresh. Its checkpoint shares the peer's
link with the weights of all other attempts."""


class AttemptListener(Protocol):
    def handle_weights_needed(self, chunk_index: int) -> None: ...

    def handle_attempt_ready(self, attempt: "AttemptRunner") -> None:
        """The attempt has its checkpoint, and waits for `start_job`."""

    def handle_boundary_mismatch(self, role_id: int, is_loaded: bool) -> None: ...

    def handle_attempt_sum(self, attempt: "AttemptRunner", stored: StoredSum) -> None: ...

    def handle_attempt_end(self, attempt: "AttemptRunner", error: Exception | None) -> None:
        """The job has emitted its last sum, has failed, or has noticed its cancellation."""


@dataclass(frozen=True)
class AttemptContext:
    runtime: Runtime
    compute: Compute
    connections: Connections
    listener: AttemptListener
    verifier: WeightVerifier
    checkpoint_bytes: int
    """The limit on a loaded checkpoint and the boundary values queued on a link together."""
    keeps_weights: bool


class AttemptRunner:
    """Implements JobListener."""

    def __init__(
        self,
        context: AttemptContext,
        generation: int,
        job: Job,
        is_audit: bool,
        inputs: AttemptInput,
    ) -> None:
        self._input_digest, self._lineage_id = inputs.digest, inputs.lineage_id
        self._verified_stage_count = self._queued_boundary_bytes = 0
        self._loaded: dict[BoundaryKey, Boundary] = {}
        self._offered: dict[tuple[Link, BoundaryKey], tuple[Boundary, Buffer]] = {}
        """The boundaries that await their holder's credit."""
        self.job = job
        self.is_audit = is_audit
        self.is_ready = self.is_started = False
        self.sum_count = 0
        self._context = context
        self._generation = generation
        self._final_progress: Progress | None = None
        self._checkpoint_spec: CheckpointSpec | None = None
        self._checkpoint_stage: int | None = None
        self._sources: tuple[str | None, ...] = ()
        self._source_link: Link | None = None
        self._expected_count: int | None = None
        self._on_hand_off: Callable[[], None] | None = None

    @property
    def is_running(self) -> bool:
        return self._final_progress is None and not self.job.is_cancelled

    def load_checkpoint(self, inputs: AttemptInput, stages: list[int]) -> None:
        self._sources = inputs.checkpoint_addresses
        if self._sources and (link := self._context.connections.get_link(self._sources[0])):
            max_bytes = self._context.checkpoint_bytes * 3 // 4
            fields = (self.job.role_id, self.job.shards, min(stages), max(stages), max_bytes)
            link.send(CheckpointRequest(self._generation, *fields, inputs.lineage_id))
            self._source_link = link
            self._watch_loading(-1)
        else:
            self._finish_loading()

    def start_job(self) -> None:
        self.is_started = True
        self._context.compute.start_job(self.job, self)
        if self._checkpoint_spec and self._sources != (self._checkpoint_spec.address,):
            for key, values in self.job.checkpoint.items():
                message = replace(self._loaded[key], producer_id=self.job.role_id, role_id=None)
                self._save_boundary(message, values, math.inf)

    def cancel(self) -> None:
        self.job.is_cancelled, self._offered = True, {}
        self._context.compute.notify_job()

    def set_checkpoint_spec(self, spec: CheckpointSpec | None) -> None:
        if spec and self._checkpoint_spec and spec.address != self._checkpoint_spec.address:
            self._checkpoint_stage, self._offered = None, {}
        self._checkpoint_spec = spec
        if not self._on_hand_off:
            self.job.checkpoint_interval_s = spec.interval_s if spec else math.inf
            self.job.saves_activations = bool(spec and spec.includes_activations)

    def hand_off(self, on_done: Callable[[], None]) -> bool:
        """Save the next stage boundary, then call `on_done`. Return False if nobody holds it."""
        if not (self.is_running and self.is_started and self._checkpoint_spec):
            return False
        self._on_hand_off = on_done
        self.job.checkpoint_interval_s, self.job.saves_activations = 0.0, True
        return True

    def build_report(self) -> AttemptReport:
        progress = self._final_progress or (
            self._context.compute.get_progress() if self.is_started else Progress()
        )
        return AttemptReport(self.job.role_id, *progress, self._checkpoint_stage)

    def handle_checkpoint_message(
        self, link: Link, message: Boundary | CheckpointReply, values: Buffer
    ) -> None:
        if link is not self._source_link:
            return
        if isinstance(message, CheckpointReply):
            self._expected_count = message.boundary_count
        elif is_boundary_intact(message, values):
            self.job.checkpoint[message.key], self._loaded[message.key] = values, message
        else:
            self._context.listener.handle_boundary_mismatch(self.job.role_id, is_loaded=True)
            self._finish_loading()
            return
        if self._expected_count == len(self.job.checkpoint):
            self._finish_loading()

    def send_offered(self, link: Link, key: BoundaryKey) -> bool:
        """Use a credit. Return False if the boundary has been dropped since its offer."""
        if offered := self._offered.pop((link, key), None):
            self._send_boundary(link, *offered)
        return offered is not None

    def handle_close(self, link: Link) -> None:
        self._offered = {key: value for key, value in self._offered.items() if key[0] is not link}
        if link is self._source_link:
            self._finish_loading()

    def handle_weights_needed(self, chunk_index: int) -> None:
        if self.is_running:
            self._context.listener.handle_weights_needed(chunk_index)

    def handle_sums(self, sums: list[StoredSum]) -> None:
        job = self.job
        self._check_claims()
        digest = hash_attempt_input(job.step, job.settings, job.shards, job.tokens)
        if self.is_running and digest != self._input_digest:
            self._finish(Progress(), ValueError("the attempt's tokens contradict their digest"))
            self.cancel()
        for stored in sums:
            self.sum_count += 1
            self._context.listener.handle_attempt_sum(self, stored)
        if self.is_running and self.sum_count == len(self.job.gradient_indices):
            progress = self._context.compute.get_progress()
            self._finish(progress._replace(state="finished", fraction=1.0), None)

    def handle_boundary(self, key: BoundaryKey, values: Buffer) -> None:
        self._check_claims()
        digest = hash_boundary(self._generation, key, values)
        message = Boundary(self._generation, *key, self.job.role_id, digest, self._lineage_id)
        verifier, max_queued_bytes = self._context.verifier, self._context.checkpoint_bytes // 4
        save = partial(self._save_boundary, message, values, max_queued_bytes)
        is_remote = self._checkpoint_spec and self._checkpoint_spec.is_remote
        if not self._context.keeps_weights:  # The executor has verified them.
            save()
        elif message.kind == "activation":
            stage_indices = range(self._verified_stage_count, message.stage_index)
            self._verified_stage_count = max(self._verified_stage_count, message.stage_index)
            verifier.verify_stages(stage_indices, save)
        elif not is_remote and (location := verifier.store.get_shared_location()):
            unverified = replace(message, unverified_location=location)
            self._save_boundary(unverified, values, max_queued_bytes)
        else:  # A retry may load it although none of this attempt's sums has been verified.
            verifier.verify_boundary(
                self.job.role_id, message.stage_index, save, len(self.job.shards) == 1
            )

    def handle_job_exit(self, error: Exception | None) -> None:
        self._check_claims()
        if self._final_progress is None:
            self._finish(Progress(), None if self.job.is_cancelled else error)

    def _check_claims(self) -> None:
        """Call this before using a result of the job. The next report names the lost claim.

        The hash after use is not enough, since the owner may have restored the weights by then.
        """
        if self.is_running and self._context.verifier.store.segments.has_lost_claim():
            self.cancel()

    def _finish(self, progress: Progress, error: Exception | None) -> None:
        self._final_progress = progress
        self.job.checkpoint, self._offered = {}, {}
        self._context.listener.handle_attempt_end(self, error)
        if self._on_hand_off:
            self._on_hand_off()

    def _watch_loading(self, previous_count: int, silence_s: float = 0.0) -> None:
        loaded_count, spec = len(self.job.checkpoint), self._checkpoint_spec
        silence_s = silence_s + _CHECKPOINT_TIMEOUT_S if loaded_count == previous_count else 0.0
        is_urgent = spec and spec.includes_activations and self._sources == (None,)
        is_urgent = is_urgent and not self.job.is_cancelled
        timeout_s = _URGENT_CHECKPOINT_TIMEOUT_S if is_urgent else _CHECKPOINT_TIMEOUT_S
        if self._source_link and silence_s >= timeout_s:
            self._finish_loading()
        elif self._source_link:
            watch = partial(self._watch_loading, loaded_count, silence_s)
            self._context.runtime.call_later(_CHECKPOINT_TIMEOUT_S, watch)

    def _finish_loading(self) -> None:
        self._source_link, self.is_ready = None, True
        self._context.listener.handle_attempt_ready(self)

    def _save_boundary(self, message: Boundary, values: Buffer, max_queued_bytes: float) -> None:
        spec = None if self.job.is_cancelled else self._checkpoint_spec
        link = self._context.connections.get_link(spec.address) if spec else None
        if not (spec and link):
            return
        queued_bytes = link.queued_bytes
        if (
            spec.includes_activations
        ):  # The task needs its boundaries, however many sums are queued.
            queued_bytes = min(queued_bytes, self._queued_boundary_bytes)
        offered_bytes = sum(len(offered) for _, offered in self._offered.values())
        if queued_bytes + offered_bytes > max_queued_bytes:
            return
        if spec.address is None:
            self._send_boundary(link, message, values)
        elif self.is_running:
            self._offered[link, message.key] = (message, values)
            link.send(BoundaryOffer(message.producer_id, message.key, len(values)))

    def _send_boundary(self, link: Link, message: Boundary, values: Buffer) -> None:
        is_last_shard = message.shard == max(self.job.shards)
        on_hand_off = self._on_hand_off if is_last_shard else None

        def finish_send() -> None:
            self._queued_boundary_bytes -= len(values)
            if on_hand_off:
                on_hand_off()

        self._queued_boundary_bytes += len(values)
        link.send(message, values, finish_send)
        if is_last_shard and message.kind == "gradient":
            self._checkpoint_stage = min(
                message.stage_index, self._checkpoint_stage or message.stage_index
            )
