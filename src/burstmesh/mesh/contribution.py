"""The steps that this peer's pool has open: their tokens, their sums and the lab's capacity.

If the pool leaves an uncommitted step, that keeps its `OwnResults`.
"""

import math
from bisect import insort
from collections.abc import Callable

from burstmesh.config.run import RunConfig
from burstmesh.mesh.messages import Capacity, Failure, ShardRange
from burstmesh.mesh.neighbors import Neighbors
from burstmesh.mesh.planning.estimate import AssignmentTimer
from burstmesh.mesh.step import MeshStep, OpenSteps, OwnResults
from burstmesh.mesh.step_contribution import (
    ContributionServices,
    StepContribution,
    WorkerPool,
)
from burstmesh.mesh.tokens.supply import TokenSupply
from burstmesh.runtime import Buffer, Runtime
from burstmesh.training.partial import CheckedPartial, StepId
from burstmesh.training.shards import ShardSet

CORPUS_OUTAGE_TIMEOUT_S = 10.0
"""After an outage of this length, a divergence needs no confirmation by this lab."""


class Contribution:
    def __init__(
        self,
        runtime: Runtime,
        neighbors: Neighbors,
        pool: WorkerPool,
        tokens: TokenSupply,
        steps: OpenSteps,
        gradient_chunk_count: int,
    ) -> None:
        self.open_steps: list[StepContribution] = []
        """Oldest first."""
        self.are_weights_disputed = False
        """Another lab contradicts this peer's weights digest, so no sum leaves."""
        self.is_suspended = False
        """The dispute may last, so other labs must compute the shards."""
        self.on_weights_digest: Callable[[StepId, bytes], None] = lambda step_id, digest: None
        self.on_progress: Callable[[], None] = lambda: None
        """Called when an assignment is computed or abandoned."""
        self.tokens = tokens
        tokens.on_change = self.follow_plans
        self._runtime = runtime
        self._name = neighbors.name
        self._timer = AssignmentTimer()
        self._timed_step_id: StepId | None = None
        """Only the oldest open step is timed, since a later one waits for its cores."""
        self._pool = pool
        self._steps = steps
        self._gradient_chunk_count = gradient_chunk_count
        self._services = ContributionServices(
            self._name,
            pool,
            gradient_chunk_count,
            lambda step_id, digest: self.on_weights_digest(step_id, digest),
            lambda: self.are_weights_disputed,
            tokens.verify_tokens,
            self._finish_assignment,
        )

    @property
    def step_id(self) -> StepId | None:
        """The identifier under which the pool has its oldest open step."""
        return self.open_steps[0].pool_step_id if self.open_steps else None

    @property
    def working_step(self) -> int:
        return self.step_id.step if self.step_id else 0

    @property
    def is_computing(self) -> bool:
        return any(work.is_computing for work in self.open_steps)

    @property
    def corpus_error(self) -> str | None:
        return self.tokens.error

    @property
    def can_compute(self) -> bool:
        """False while the lab lacks the files or the memory, whatever workers it has."""
        outage_s = self._runtime.get_time() - self.tokens.failed_at if self.corpus_error else 0.0
        return outage_s < CORPUS_OUTAGE_TIMEOUT_S and not self._pool.get_capacity().has_plan_error

    @property
    def computed(self) -> list[ShardRange]:
        return self.open_steps[0].results.computed if self.open_steps else []

    @property
    def max_open_steps(self) -> int:
        return self._pool.get_capacity().max_open_steps

    def find_step(self, pool_step_id: StepId) -> StepContribution | None:
        return next((work for work in self.open_steps if work.pool_step_id == pool_step_id), None)

    def has_work(self, step: MeshStep, step_id: StepId) -> bool:
        """Return whether the pool has yet to deliver or abandon one of its planned assignments."""
        results = step.own_results.get(step_id) or OwnResults()
        own = (a for a in (step.plan.assignments if step.plan else ()) if a.name == self._name)
        return any(results.is_pending(assignment.shards, assignment.is_probe) for assignment in own)

    def get_capacity(self) -> Capacity:
        pool = self._pool.get_capacity()
        worker_count = 0 if self.corpus_error or self.is_suspended else pool.worker_count
        is_stalled = self.is_suspended or (self.corpus_error and not self.is_computing)
        self._timer.exclude_outage(worker_count > 0, self._runtime.get_time())
        return Capacity(
            worker_count,
            pool.core_count,
            self._timer.get_throughput(pool),
            self._timer.get_overruns(pool, self._runtime.get_time()),
            math.inf if is_stalled else pool.remaining_s,
            pool.max_open_steps,
            pool.has_weights,
        )

    def open_step(
        self, pool_step_id: StepId, step_id: StepId | None, weights: Buffer
    ) -> StepContribution:
        """`weights` is chunk 0. The caller has closed a step if the pool has no room."""
        self._pool.publish_weights(pool_step_id, 0, weights)
        self._runtime.record_event("step_start", pool_step_id.step)
        step = self._steps.get_step(pool_step_id.step)
        work = StepContribution(self._services, step, pool_step_id, step_id)
        insort(self.open_steps, work, key=lambda other: other.step.number)
        self.follow_plans()
        return work

    def publish_weights(self, pool_step_id: StepId, chunk_index: int, weights: Buffer) -> None:
        if self.find_step(pool_step_id):
            self._pool.publish_weights(pool_step_id, chunk_index, weights)

    def close_step(self, work: StepContribution, is_cancelled: bool = True) -> None:
        """Without `is_cancelled`, an unfinished assignment counts as late."""
        self.open_steps.remove(work)
        self._pool.close_step(work.pool_step_id)
        if is_cancelled and work.pool_step_id == self._timed_step_id:
            self._timer.cancel_unless_planned([])
        if self.open_steps:
            self._runtime.call_later(0, self.follow_plans)

    def resume_work(self) -> None:
        """Call this after a step has got its id or a new epoch."""
        self.forward_sums()
        self._runtime.call_later(0, self.follow_plans)

    def resend_results(self, step: MeshStep, step_id: StepId, results: OwnResults) -> None:
        """Give the whole assignments of a step that the pool has left to its new epoch."""
        results.forwarded_sums = {
            shards: sums
            for shards, sums in results.forwarded_sums.items()
            if shards in results.computed and len(sums) == self._gradient_chunk_count
        }
        if self.are_weights_disputed or not results.forwarded_sums:
            return
        results.computed, step.own_results[step_id] = list(results.forwarded_sums), results
        step.has_own_sums, all_reduce = True, step.get_all_reduce(step_id)
        for shards, sums in results.forwarded_sums.items():
            for pool_sum in sums.values():
                all_reduce.add_own_sum(shards, pool_sum, results.weights_digest)

    def set_run(self, run: RunConfig, first_step: int) -> None:
        """Drop the work and the tokens of the steps from `first_step`, whose settings change."""
        self.cancel_work(first_step)
        self.tokens.set_run(run, first_step)
        self._pool.set_run(run)

    def cancel_work(self, first_step: int = 0) -> None:
        """Close the steps from `first_step` on, and ignore their further sums."""
        for work in [work for work in self.open_steps if work.step.number >= first_step]:
            self.close_step(work)

    def follow_plans(self) -> None:
        """Request the tokens of assignments and repetitions, and give the pool what it lacks."""
        planned = [
            (step, shards)
            for step, plan in self._steps.get_plans().items()
            if step >= self.working_step
            for shards in plan.list_shard_ranges(self._name)
        ]
        repeated = [(step.number, key.shards) for step in self._steps for key in step.repetitions]
        self.tokens.set_needs(planned, repeated)
        if self.step_id not in (None, self._timed_step_id):
            self._timed_step_id = self.step_id
            self._timer.end_step(self._pool.get_capacity(), self._runtime.get_time())
        for work in self.open_steps:
            work.follow_plan(self.tokens.get_tokens)
        if self.open_steps:
            self._update_timer(self.open_steps[0])

    def handle_pool_sum(self, pool_sum: CheckedPartial) -> None:
        if work := self.find_step(pool_sum.step_id):
            work.handle_pool_sum(pool_sum)

    def forward_sums(self) -> None:
        for results in (r for s in self._steps if s.is_complete for r in s.own_results.values()):
            results.forwarded_sums = {}
        for work in list(self.open_steps):
            work.forward_sums()

    def is_streamed(self, pool_step_id: StepId, shards: ShardSet) -> bool:
        """Return whether some sums of this assignment have left, but not all."""
        work = self.find_step(pool_step_id)
        return work is not None and shards.get_bounds() in work.streamed

    def handle_pool_failure(
        self, pool_step_id: StepId, failed: ShardSet, message: str
    ) -> list[Failure]:
        """Note that the pool has dropped an assignment. Return the failure if the mesh needs it."""
        if not (work := self.find_step(pool_step_id)):
            return []
        if work.step_id:
            self.on_progress()
            self._runtime.call_later(0, self.follow_plans)
        return work.handle_pool_failure(failed.get_bounds(), message)

    def _update_timer(self, work: StepContribution) -> None:
        """The time of an assignment includes the wait for its tokens."""
        now, planned = self._runtime.get_time(), work.list_planned()
        pending = list(filter(work.is_pending, planned))
        self._timer.cancel_unless_planned([s for s in planned if s not in work.results.computed])
        for shards in pending[:1]:
            self._timer.start_assignment(work.step.number, shards, work.is_probe(shards), now)

    def _finish_assignment(self, work: StepContribution, shards: ShardRange) -> None:
        if work.pool_step_id == self._timed_step_id:
            now = self._runtime.get_time()
            self._timer.finish_assignment(shards, self._pool.get_capacity(), now)
        self._runtime.call_later(0, self.follow_plans)
        self.on_progress()
