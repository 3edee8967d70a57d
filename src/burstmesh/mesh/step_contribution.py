"""One step in this peer's pool: gives it the planned shards, and forwards its sums."""

import logging
from collections.abc import Callable, Collection
from dataclasses import dataclass
from typing import Protocol

from burstmesh.config.run import RunConfig
from burstmesh.data.shard_rows import Tokens
from burstmesh.mesh.all_reduce import AllReduce
from burstmesh.mesh.divergence import is_overlapping
from burstmesh.mesh.messages import Failure, RepetitionKey, ShardAssignment, ShardRange
from burstmesh.mesh.step import MeshStep, OwnResults
from burstmesh.pool.status import PoolCapacity
from burstmesh.runtime import Buffer
from burstmesh.training.norm_summary import RepetitionResult
from burstmesh.training.partial import CheckedPartial, StepId
from burstmesh.training.shards import ShardSet

logger = logging.getLogger(__name__)


class WorkerPool(Protocol):
    """What the mesh needs of `burstmesh.pool.pool.Pool`.

    A step is open from its weight chunk 0 until `close_step`, and its id is never used again. At
    most `PoolCapacity.max_open_steps` are open. The pool gives priority to the oldest.
    """

    def publish_weights(self, step_id: StepId, chunk_index: int, buffer: Buffer, /) -> None: ...

    def assign(
        self, step_id: StepId, shards: ShardSet, tokens: Tokens, indices: Collection[int], /
    ) -> None: ...

    def cancel(self, step_id: StepId, shards: ShardSet, /) -> None: ...

    def repeat_shards(
        self, step_id: StepId, shards: ShardSet, tokens: Tokens, is_required: bool, /
    ) -> None: ...

    def handle_remote_repetition(
        self, step_id: StepId, shards: ShardSet, result: RepetitionResult, /
    ) -> None: ...

    def quarantine_producers(
        self, step: int, shards: ShardSet, gradient_index: int, is_repetition: bool, reason: str, /
    ) -> None: ...

    def quarantine_peer_machine(self, reason: str, /) -> None: ...

    def close_step(self, step_id: StepId, /) -> None: ...

    def set_run(self, run: RunConfig, /) -> None: ...

    def get_capacity(self) -> PoolCapacity: ...

    def get_weights_digest(self, step_id: StepId, /) -> bytes | None: ...

    def set_active(self, is_active: bool, /) -> None: ...


@dataclass(frozen=True)
class ContributionServices:
    """What the contributions of one lab share."""

    name: str
    pool: WorkerPool
    gradient_chunk_count: int
    on_weights_digest: Callable[[StepId, bytes], None]
    are_weights_disputed: Callable[[], bool]
    verify_tokens: Callable[[int, ShardRange], bool]
    on_computed: Callable[["StepContribution", ShardRange], None]


class StepContribution:
    def __init__(
        self,
        services: ContributionServices,
        step: MeshStep,
        pool_step_id: StepId,
        step_id: StepId | None,
    ) -> None:
        self.step = step
        self.pool_step_id = pool_step_id
        """The identifier under which the pool has its weights."""
        self.step_id = step_id
        """Names the all-reduce. It depends on the checksum of the pool's weights, which is known
        only once the peer has verified what it computed them from."""
        self.results = OwnResults()
        if step_id:
            self.results = step.own_results.setdefault(step_id, self.results)
        self.buffered_sums: dict[ShardRange, dict[int, CheckedPartial]] = {}
        self.streamed: set[ShardRange] = set()
        """The assignments of which only some sums have been forwarded."""
        self.started_repetitions: dict[RepetitionKey, bool] = {}
        """With whether the pool knows that each is required."""
        self.verify_weights: Callable[[], None] | None = None
        """Called once the pool has copied the weights. No sum leaves until it is reset to None."""
        self._is_verifying = False
        self._services, self._pool = services, services.pool
        self._weights_digest: bytes | None = None
        self._assigned: dict[ShardRange, set[int]] = {s: set() for s in self.results.computed}
        """The gradient indices not forwarded yet, for each of the pool's assignments."""

    @property
    def is_computing(self) -> bool:
        return any(self._assigned.values())

    def set_step_id(self, step_id: StepId) -> None:
        self.step_id, self.step.own_results[step_id] = step_id, self.results

    def start_epoch(self) -> None:
        """Continue in the step's new epoch, which needs every chunk again."""
        for shards, pending_indices in list(self._assigned.items()):
            sums = self.results.forwarded_sums.pop(shards, {})
            pending_indices.update(sums)
            if len(pending_indices) < self._services.gradient_chunk_count:
                self._cancel_shards(shards)
            elif sums:
                self.buffered_sums[shards] = sums | self.buffered_sums.get(shards, {})
        self.results.computed, self.streamed = [], set()
        if self.step_id:
            self.set_step_id(self.step_id)

    def list_planned(self) -> list[ShardRange]:
        return self.step.plan.list_shard_ranges(self._services.name) if self.step.plan else []

    def follow_plan(self, get_tokens: Callable[[int, ShardRange], Tokens | None]) -> None:
        planned = self.list_planned()
        for shards in [shards for shards in self._assigned if shards not in planned]:
            self._cancel_shards(shards)
        for shards in planned:
            rows = get_tokens(self.step.number, shards)
            if rows is not None and shards not in self._assigned and self.is_pending(shards):
                self._assign_shards(shards, rows)
        for key, repetition in self.step.repetitions.items():
            rows = get_tokens(self.step.number, key.shards)
            is_required, was_required = repetition.is_required, self.started_repetitions.get(key)
            is_due = repetition.result is None and was_required not in (True, is_required)
            if is_due and rows is not None and key.step_id == self.step_id:
                self.started_repetitions[key], shard_set = (
                    is_required,
                    ShardSet.from_range(*key.shards),
                )
                self._pool.repeat_shards(self.pool_step_id, shard_set, rows, is_required)

    def is_pending(self, shards: ShardRange) -> bool:
        return self.results.is_pending(shards, self.is_probe(shards))

    def is_probe(self, shards: ShardRange) -> bool:
        plan, probe = self.step.plan, ShardAssignment(self._services.name, shards, True)
        return plan is not None and probe in plan.assignments

    def discard_buffered_sums(self) -> None:
        """Their assignments are computed again."""
        for shards in list(self.buffered_sums):
            self._cancel_shards(shards)

    def handle_pool_sum(self, pool_sum: CheckedPartial) -> None:
        shards, index = pool_sum.shards.get_bounds(), pool_sum.gradient_index
        if index in self._assigned.get(shards, ()):
            self.buffered_sums.setdefault(shards, {})[index] = pool_sum
            self.forward_sums()

    def forward_sums(self) -> None:
        """Pass the buffered sums that may leave to the all-reduce.

        The weights and the tokens are verified before the first sum, since this peer may die before
        the last one. A retry reads the tokens again, so they are also verified before the last one.
        """
        all_reduce, step = self._get_all_reduce(), self.step
        if not (all_reduce and (digest := self._get_weights_digest(all_reduce.step_id))):
            return
        if (
            self._services.are_weights_disputed()
            or step.is_retracted
            or step.are_own_sums_retracted
        ):
            return
        for shards, sums in list(self.buffered_sums.items()):
            is_whole = len(sums) == len(self._assigned[shards])
            # Most probes are cancelled, so their first sums would only load the links.
            if not (is_whole or (step.allows_streaming and not self.is_probe(shards))):
                continue
            needs_check = is_whole or shards not in self.streamed
            if needs_check and not self._services.verify_tokens(step.number, shards):
                continue
            del self.buffered_sums[shards]
            if not step.is_complete:
                self.results.forwarded_sums.setdefault(shards, {}).update(sums)
            self._assigned[shards].difference_update(sums)
            self.streamed = self.streamed - {shards} if is_whole else self.streamed | {shards}
            step.has_own_sums = True
            for pool_sum in sums.values():
                all_reduce.add_own_sum(shards, pool_sum, digest)
            if is_whole:
                self.results.computed.append(shards)
                self._services.on_computed(self, shards)

    def handle_pool_failure(self, shards: ShardRange, message: str) -> list[Failure]:
        """Note that the pool has dropped an assignment. Return the failure if the mesh needs it."""
        if not self._assigned.get(shards):
            return []
        if self.verify_weights or not self.step_id:
            self._cancel_shards(shards)  # The weights may be corrupt, so they are assigned again.
            return []
        logger.warning("%s", message)
        self._remove_assignment(shards)
        is_probe = self.is_probe(shards)
        self.results.abandoned.add((shards, is_probe))
        return [] if is_probe else [Failure(self._services.name, self.step_id, shards, message)]

    def _get_all_reduce(self) -> AllReduce | None:
        if self.step_id is None or self.step.is_committed:
            return None
        return self.step.get_all_reduce(self.step_id)

    def _get_weights_digest(self, step_id: StepId) -> bytes | None:
        if self._weights_digest or not (digest := self._pool.get_weights_digest(self.pool_step_id)):
            return self._weights_digest
        if not self.verify_weights:
            self._weights_digest = self.results.weights_digest = digest
            self._services.on_weights_digest(step_id, digest)
        elif not self._is_verifying:
            self._is_verifying = True
            self.verify_weights()
        return self._weights_digest

    def _assign_shards(self, shards: ShardRange, tokens: Tokens) -> None:
        """A pool's assignments must be disjoint, so one that overlaps another waits for it."""
        overlapping = [o for o in self._assigned if is_overlapping(o, shards)]
        if any(self._assigned[other] for other in overlapping):
            return
        for other in overlapping:
            self._cancel_shards(other)
        all_reduce, all_indices = self._get_all_reduce(), range(self._services.gradient_chunk_count)
        indices = all_reduce.list_unfinished() if all_reduce else all_indices
        if indices and not self.step.is_committed:
            self._assigned[shards] = set(indices)
            self._pool.assign(self.pool_step_id, ShardSet.from_range(*shards), tokens, indices)
        else:
            self.results.computed.append(shards)

    def _cancel_shards(self, shards: ShardRange) -> None:
        self._remove_assignment(shards)
        self._pool.cancel(self.pool_step_id, ShardSet.from_range(*shards))

    def _remove_assignment(self, shards: ShardRange) -> None:
        del self._assigned[shards]
        self.buffered_sums.pop(shards, None)
        self.results.forwarded_sums.pop(shards, None)
        self.streamed.discard(shards)
