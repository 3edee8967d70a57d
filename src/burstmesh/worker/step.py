"""A worker's attempts on one generation of weights, and the order in which it fetches those."""

from collections.abc import Collection
from dataclasses import dataclass

from burstmesh.errors import ProtocolError
from burstmesh.model.layout import Layout
from burstmesh.training.shards import ChunkSet
from burstmesh.transfer import messages
from burstmesh.transfer.budget import MemoryPlan, SumBudget
from burstmesh.transfer.messages import AttemptSpec
from burstmesh.transfer.weight_fetcher import WeightFetcher
from burstmesh.transfer.weight_server import WeightServer
from burstmesh.transfer.weight_store import WeightStore
from burstmesh.worker.attempt import AttemptContext, AttemptRunner
from burstmesh.worker.compute import Job
from burstmesh.worker.weight_window import WeightWindow


@dataclass(frozen=True)
class WorkerServices:
    """The parts of a worker that its steps share."""

    layout: Layout
    plan: MemoryPlan
    budget: SumBudget
    store: WeightStore
    fetcher: WeightFetcher
    server: WeightServer
    attempt_context: AttemptContext | None
    """None on an aggregator."""


class WorkerStep:
    def __init__(self, worker: WorkerServices, generation: int, step: int) -> None:
        self.generation = generation
        self.attempts: dict[int, AttemptRunner] = {}
        self._worker = worker
        self._step = step
        self._weight_spec = messages.WeightSpec()
        self._window = WeightWindow(worker.layout, worker.store.sizes, worker.plan.weight_bytes)
        self._resuming_attempt: AttemptRunner | None = None
        """It loads a checkpoint, which decides the order of the weights. Its task's workers die too
        soon to fetch all of them, so none is requested before."""
        self._needs_selection = True

    def retain_attempts(self, role_ids: Collection[int]) -> None:
        for role_id in [role_id for role_id in self.attempts if role_id not in role_ids]:
            self.attempts.pop(role_id).cancel()

    def follow_attempt(self, spec: AttemptSpec) -> None:
        attempt = self.attempts.get(spec.source.role_id) or self._start_attempt(spec)
        attempt.set_checkpoint_spec(spec.checkpoint)
        attempt.job.thread_count = min(spec.thread_count, self._worker.plan.max_threads)

    def follow_weights(self, spec: messages.WeightSpec) -> None:
        if self._needs_selection or spec != self._weight_spec:
            self._weight_spec, self._needs_selection = spec, False
            self._select_weights()
            self.follow_requests()

    def get_awaited_weights(self) -> ChunkSet:
        """The peer must attribute the wait for a resumed attempt's checkpoint to the link too."""
        if self._resuming_attempt:
            return ChunkSet.from_range(0, len(self._worker.store.sizes))
        return self._worker.fetcher.get_missing()

    def handle_weights_needed(self, chunk_index: int) -> None:
        if self._window.use_chunk(chunk_index):
            self._select_weights()

    def handle_attempt_ready(self, attempt: AttemptRunner) -> None:
        if attempt is self._resuming_attempt:
            self._resuming_attempt, self._worker.fetcher.is_sequential = None, attempt.is_running
            self._window.resume_pass(attempt.job.checkpoint if attempt.is_running else ())
            self._worker.fetcher.resumed_visit = self._window.visit_index
            self._select_weights()

    def follow_requests(self) -> None:
        """Fetch in the order of the most advanced retry that depends on this worker."""
        if not (
            self._weight_spec.is_on_demand and (visits := self._worker.server.list_resumed_visits())
        ):
            return
        fetcher, visit_index = self._worker.fetcher, max(visits)
        if visit_index > fetcher.resumed_visit or not fetcher.is_sequential:
            fetcher.resumed_visit = self._window.visit_index = visit_index
            fetcher.is_sequential = True
            self._select_weights()

    def _start_attempt(self, spec: AttemptSpec) -> AttemptRunner:
        worker, store, inputs = self._worker, self._worker.store, spec.input
        role_id, chunks = spec.source.role_id, spec.source.missing
        if inputs is None or worker.attempt_context is None:
            raise ProtocolError(f"this worker cannot start attempt {role_id}")
        fields = (self._step, inputs.settings, spec.shards, inputs.tokens, chunks, worker.budget)
        job = Job(role_id, *fields, weights=store.buffers, weight_digests=store.digests)
        attempt = self.attempts[role_id] = AttemptRunner(
            worker.attempt_context, self.generation, job, spec.is_audit, inputs
        )
        self._window.start_pass()
        self._needs_selection = True
        is_urgent = spec.checkpoint is not None and spec.checkpoint.includes_activations
        has_all_chunks = len(store.mapped_segments) == len(store.sizes)
        has_weights = has_all_chunks if worker.plan.keeps_weights else bool(store.buffers)
        self._resuming_attempt = attempt if is_urgent and not has_weights else None
        stage_indices = [worker.layout.gradient_chunks[index].stage_index for index in chunks]
        attempt.load_checkpoint(inputs, stage_indices)
        return attempt

    def _select_weights(self) -> None:
        worker = self._worker
        has_demand = self.attempts or worker.fetcher.is_sequential
        if not self._resuming_attempt and (has_demand or not self._weight_spec.is_on_demand):
            is_idle = not (self.attempts or worker.plan.keeps_weights)
            needed = [] if is_idle else self._window.list_chunks()
            if worker.plan.keeps_weights:  # A resumed pass may omit some stages.
                indices = worker.store.chunk_indices
                needed = [*filter(indices.__contains__, needed), *indices]
            worker.fetcher.select_chunks(self._weight_spec, needed)
