"""Gives this peer's pool the shards that the plan assigns to it, and forwards its sums.

The pool works on one step at a time. If it leaves an open step, that keeps its `OwnResults`.
"""

import logging
import math
from collections.abc import Callable, Collection, Iterable
from functools import partial
from typing import Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from burstmesh.config.amendments import get_settings_id
from burstmesh.config.run import Amendments, RunConfig
from burstmesh.errors import UnavailableError
from burstmesh.mesh.all_reduce import AllReduce
from burstmesh.mesh.divergence import is_overlapping
from burstmesh.mesh.messages import Capacity, Failure, ShardAssignment, ShardRange
from burstmesh.mesh.neighbors import Neighbors
from burstmesh.mesh.planning.estimate import AssignmentTimer
from burstmesh.mesh.step import MeshStep, OpenSteps, OwnResults
from burstmesh.pool.status import PoolCapacity
from burstmesh.runtime import Buffer, Runtime
from burstmesh.training.partial import CheckedPartial, StepId
from burstmesh.training.shards import ShardSet

READ_RETRY_DELAY_S = 2.0

logger = logging.getLogger(__name__)

Tokens: TypeAlias = NDArray[np.int32]
ReadShards: TypeAlias = Callable[[int, Iterable[int], Amendments], Tokens]


class WorkerPool(Protocol):
    """What the mesh needs of `burstmesh.pool.pool.Pool`."""

    def publish_weights(self, step_id: StepId, chunk_index: int, buffer: Buffer, /) -> None: ...

    def assign(
        self, step_id: StepId, shards: ShardSet, tokens: Tokens, indices: Collection[int], /
    ) -> None: ...

    def cancel(self, step_id: StepId, shards: ShardSet, /) -> None: ...

    def set_run(self, run: RunConfig, /) -> None: ...

    def get_capacity(self) -> PoolCapacity: ...

    def get_weights_digest(self) -> bytes | None: ...

    def set_active(self, is_active: bool, /) -> None: ...


class Contribution:
    def __init__(
        self,
        runtime: Runtime,
        neighbors: Neighbors,
        pool: WorkerPool,
        read_shards: ReadShards,
        steps: OpenSteps,
        gradient_chunk_count: int,
    ) -> None:
        self.step_id: StepId | None = None
        """The identifier under which the pool has its weights."""
        self.all_reduce: AllReduce | None = None
        """Where the pool's sums go. It depends on the checksum of the pool's weights, which is
        known only once the peer has verified what it computed them from."""
        self.is_in_doubt = False
        """No sum leaves, and the steps that have one are held."""
        self.is_suspended = False
        """The doubt may last, so other labs must compute the shards."""
        self.on_weights_digest: Callable[[StepId, bytes], None] = lambda step_id, digest: None
        self.on_progress: Callable[[], None] = lambda: None
        """Called when an assignment is computed or abandoned."""
        self._weights_digest: bytes | None = None
        self._buffered_sums: dict[ShardRange, dict[int, CheckedPartial]] = {}
        self._results = OwnResults()
        self._streamed: set[ShardRange] = set()
        """The assignments of which only some sums have been forwarded."""
        self.corpus_error: str | None = None
        self._failed_key: tuple[int, ShardRange] | None = None
        self._runtime = runtime
        self._name = neighbors.name
        self._timer = AssignmentTimer()
        self._pool = pool
        self._read_shards = read_shards
        self._amendments: Amendments = ()
        self._steps = steps
        self._gradient_chunk_count = gradient_chunk_count
        self._tokens: dict[tuple[int, ShardRange], Tokens | None] = {}
        self._assigned: dict[ShardRange, set[int]] = {}
        """The gradient indices not forwarded yet, for each of the pool's assignments."""

    @property
    def working_step(self) -> int:
        return self.step_id.step if self.step_id else 0

    @property
    def is_computing(self) -> bool:
        return any(self._assigned.values())

    @property
    def computed(self) -> list[ShardRange]:
        return self._results.computed

    def has_work(self, step: MeshStep, step_id: StepId) -> bool:
        """Return whether the pool has yet to deliver or abandon one of its planned assignments."""
        results = step.own_results.get(step_id) or OwnResults()
        return any(
            a.shards not in results.computed and (a.shards, a.is_probe) not in results.abandoned
            for a in (step.plan.assignments if step.plan else ())
            if a.name == self._name
        )

    def is_reading(self, step: int) -> bool:
        return any(key[0] == step and tokens is None for key, tokens in self._tokens.items())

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
        )

    def start_step(self, step_id: StepId, all_reduce: AllReduce | None) -> None:
        """Begin the step whose first weights the pool has just received."""
        self._timer.end_step(self._pool.get_capacity(), self._runtime.get_time())
        self.step_id, self.all_reduce, self._results = step_id, all_reduce, OwnResults()
        if all_reduce:
            own_results = self._steps.get_step(step_id.step).own_results
            self._results = own_results.setdefault(all_reduce.step_id, self._results)
        self._assigned = {shards: set() for shards in self.computed}
        self._weights_digest, self._buffered_sums, self._streamed = None, {}, set()
        self.follow_plans()

    def set_all_reduce(self, all_reduce: AllReduce) -> None:
        self.all_reduce = all_reduce
        self._steps.get_step(self.working_step).own_results[all_reduce.step_id] = self._results
        self.forward_sums()
        self._runtime.call_later(0, self.follow_plans)

    def resend_sums(self) -> None:
        """Continue the working step in its new epoch, which needs every chunk again."""
        if not (self.step_id and self.all_reduce):
            return
        for shards, pending_indices in list(self._assigned.items()):
            sums = self._results.forwarded_sums.pop(shards, {})
            pending_indices.update(sums)
            if len(pending_indices) < self._gradient_chunk_count:
                self._cancel_shards(self.step_id, shards)
            elif sums:
                self._buffered_sums[shards] = sums | self._buffered_sums.get(shards, {})
        self._results.computed, self._streamed = [], set()
        self.set_all_reduce(self._steps.get_all_reduce(self.all_reduce.step_id))

    def resend_results(self, step: MeshStep, step_id: StepId, results: OwnResults) -> None:
        """Give the whole assignments of a step that the pool has left to its new epoch."""
        results.forwarded_sums = {
            shards: sums
            for shards, sums in results.forwarded_sums.items()
            if shards in results.computed and len(sums) == self._gradient_chunk_count
        }
        if self.is_in_doubt or not results.forwarded_sums:
            return
        results.computed, step.own_results[step_id] = list(results.forwarded_sums), results
        step.has_own_sums, all_reduce = True, step.get_all_reduce(step_id)
        for shards, sums in results.forwarded_sums.items():
            for pool_sum in sums.values():
                all_reduce.add_own_sum(shards, pool_sum, results.weights_digest)

    def set_run(self, run: RunConfig, first_step: int) -> None:
        """Drop the work and the tokens of the steps from `first_step`, whose settings change."""
        if self.working_step >= first_step:
            self.cancel_work()
        self._tokens = {key: rows for key, rows in self._tokens.items() if key[0] < first_step}
        self._amendments = run.amendments
        self._pool.set_run(run)

    def cancel_work(self) -> None:
        """Cancel the pool's work, whose weights may be wrong, and ignore its further sums."""
        if self.step_id:
            for shards in list(self._assigned):
                self._cancel_shards(self.step_id, shards)
        self._timer.cancel_unless_planned([])
        self.step_id, self.all_reduce, self._results = None, None, OwnResults()

    def follow_plans(self) -> None:
        """Read the tokens of every planned assignment, and align the pool with the plan."""
        keys = [
            (step, shards)
            for step, plan in self._steps.get_plans().items()
            if step >= self.working_step
            for shards in plan.list_shard_ranges(self._name)
        ]
        for key in keys:
            if key not in self._tokens:
                self._read_tokens(key)
        self._tokens = {key: self._tokens.get(key) for key in keys}
        if self.step_id is None:
            return
        planned = [shards for step, shards in keys if step == self.working_step]
        for shards in [shards for shards in self._assigned if shards not in planned]:
            self._cancel_shards(self.step_id, shards)
        self._timer.cancel_unless_planned(planned)
        for shards in planned:
            is_probe = self._is_probe(shards)
            is_handled = shards in self._assigned or shards in self.computed
            if is_handled or (shards, is_probe) in self._results.abandoned:
                continue
            self._timer.start_assignment(
                self.working_step, shards, is_probe, self._runtime.get_time()
            )
            self._assign_shards(self.step_id, shards)

    def handle_pool_sum(self, pool_sum: CheckedPartial) -> None:
        shards, index = _get_range(pool_sum.shards), pool_sum.gradient_index
        if pool_sum.step_id == self.step_id and index in self._assigned.get(shards, ()):
            self._buffered_sums.setdefault(shards, {})[index] = pool_sum
            self.forward_sums()

    def forward_sums(self) -> None:
        """Pass the buffered sums that may leave to the all-reduce."""
        all_reduce = self.all_reduce
        step = self._steps.find_step(self.working_step)
        for results in (r for s in self._steps if s.is_complete for r in s.own_results.values()):
            results.forwarded_sums = {}
        if not (all_reduce and step and (digest := self._get_weights_digest(all_reduce.step_id))):
            return
        for shards, sums in list(self._buffered_sums.items()):
            is_whole = len(sums) == len(self._assigned[shards])
            may_leave = is_whole or (step.allows_streaming and not self._is_probe(shards))
            if self.is_in_doubt or step.is_retracted or not may_leave:
                continue
            forwarded_sums = self._results.forwarded_sums.setdefault(shards, {})
            forwarded_sums.update(self._buffered_sums.pop(shards))
            self._assigned[shards].difference_update(sums)
            self._streamed = self._streamed - {shards} if is_whole else self._streamed | {shards}
            step.has_own_sums = True
            self.update_holds()  # The sums carry the hold, or its release.
            for pool_sum in sums.values():
                all_reduce.add_own_sum(shards, pool_sum, digest)
            if is_whole:
                self._finish_assignment(shards)
                self.on_progress()

    def update_holds(self) -> bool:
        """Hold each step with sums that this lab may still retract. Return if that is a change."""
        has_changed = False
        for step in self._steps:
            has_stream = step.number == self.working_step and bool(self._streamed)
            is_doubted = self.is_in_doubt and step.has_own_sums
            is_held = is_doubted or (has_stream and step.allows_streaming)
            if not step.is_retracted:
                has_changed |= step.holds.set_own_hold(is_held)
        return has_changed

    def is_streamed(self, step_id: StepId, shards: ShardSet) -> bool:
        """Return whether some sums of this assignment have left, but not all."""
        return step_id == self.step_id and _get_range(shards) in self._streamed

    def handle_pool_failure(self, step_id: StepId, failed: ShardSet, message: str) -> list[Failure]:
        """Note that the pool has dropped an assignment. Return the failure if the mesh needs it."""
        shards = _get_range(failed)
        if not (step_id == self.step_id and self._assigned.get(shards)):
            return []
        if not self.all_reduce:  # The weights may be corrupt, so the shards are assigned again.
            self._cancel_shards(step_id, shards)
            return []
        logger.warning("%s", message)
        self._remove_assignment(shards)
        is_probe = self._is_probe(shards)
        self._results.abandoned.add((shards, is_probe))
        self.on_progress()
        self._runtime.call_later(0, self.follow_plans)
        return [] if is_probe else [Failure(self._name, self.all_reduce.step_id, shards, message)]

    def _get_weights_digest(self, step_id: StepId) -> bytes | None:
        if self._weights_digest is None and (digest := self._pool.get_weights_digest()):
            self._weights_digest = self._results.weights_digest = digest
            self.on_weights_digest(step_id, digest)
        return self._weights_digest

    def _finish_assignment(self, shards: ShardRange) -> None:
        self.computed.append(shards)
        self._timer.finish_assignment(shards, self._pool.get_capacity(), self._runtime.get_time())
        self._runtime.call_later(0, self.follow_plans)

    def _is_probe(self, shards: ShardRange) -> bool:
        plan = self._steps.get_plans().get(self.working_step)
        return plan is not None and ShardAssignment(self._name, shards, True) in plan.assignments

    def _read_tokens(self, key: tuple[int, ShardRange]) -> None:
        step, amendments = key[0], self._amendments

        def has_same_settings(other_step: int) -> bool:
            settings_id = get_settings_id(self._amendments, other_step)
            return settings_id == get_settings_id(amendments, step)

        def retry_read() -> None:
            # One read is retried even without a plan, to detect the end of the outage.
            if has_same_settings(max(step, self.working_step)):
                if key in self._tokens or key == self._failed_key:
                    self._read_tokens(key)
            elif key == self._failed_key:  # The new settings may not need the missing files.
                self.corpus_error = self._failed_key = None

        def handle_error(error: Exception) -> None:
            if not isinstance(error, UnavailableError):
                raise error
            if not self.corpus_error:
                logger.warning("taking no shards until the corpus can be read: %s", error)
            self.corpus_error, self._failed_key = str(error), key
            self._runtime.call_later(READ_RETRY_DELAY_S, retry_read)

        def add_tokens(tokens: Tokens) -> None:
            if has_same_settings(step):
                self._add_tokens(key, tokens)

        read = partial(self._read_shards, step, range(*key[1]), amendments)
        self._runtime.submit("corpus", read, add_tokens, handle_error)

    def _add_tokens(self, key: tuple[int, ShardRange], tokens: Tokens) -> None:
        self.corpus_error = self._failed_key = None
        if key in self._tokens:
            self._tokens[key] = tokens
            self.follow_plans()

    def _assign_shards(self, step_id: StepId, shards: ShardRange) -> None:
        """A pool's assignments must be disjoint, so one that overlaps another waits for it."""
        tokens = self._tokens[step_id.step, shards]
        overlapping = [o for o in self._assigned if is_overlapping(o, shards)]
        if tokens is None or any(self._assigned[other] for other in overlapping):
            return
        for other in overlapping:
            self._cancel_shards(step_id, other)
        all_indices = range(self._gradient_chunk_count)
        if indices := self.all_reduce.list_unfinished() if self.all_reduce else all_indices:
            self._assigned[shards] = set(indices)
            self._pool.assign(step_id, ShardSet.from_range(*shards), tokens, indices)
        else:
            self.computed.append(shards)
            self._timer.discard_assignment()

    def _cancel_shards(self, step_id: StepId, shards: ShardRange) -> None:
        self._remove_assignment(shards)
        self._pool.cancel(step_id, ShardSet.from_range(*shards))

    def _remove_assignment(self, shards: ShardRange) -> None:
        del self._assigned[shards]
        self._buffered_sums.pop(shards, None)
        self._results.forwarded_sums.pop(shards, None)
        self._streamed.discard(shards)


def _get_range(shards: ShardSet) -> ShardRange:
    return (shards.mask & -shards.mask).bit_length() - 1, shards.mask.bit_length()
