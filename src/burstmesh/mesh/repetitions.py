"""Has this lab's pool repeat shards for other members, and asks other labs for the pool's audits.

A required repetition keeps the pool at its step, or makes it return. A sample does neither, so it
is computed only if the pool has that step open for other reasons.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

from burstmesh.mesh.all_reduce import check_shard_range
from burstmesh.mesh.context import MeshContext
from burstmesh.mesh.contribution import Contribution
from burstmesh.mesh.messages import (
    RepetitionKey,
    RepetitionMismatch,
    RepetitionReply,
    RepetitionRequest,
)
from burstmesh.mesh.step import OpenSteps, Repetition
from burstmesh.mesh.step_contribution import WorkerPool
from burstmesh.model.layout import LOSS_INDEX
from burstmesh.training.norm_summary import RepetitionResult
from burstmesh.training.partial import StepId
from burstmesh.training.shards import ShardSet

REQUEST_INTERVAL_S = 0.5


@dataclass
class _RemoteAudit:
    lab_name: str
    is_required: bool
    """This lab's sums wait for it."""
    key: RepetitionKey | None = None
    """That of the latest request. The pool starts a step's tasks before the step has its id."""
    sent_at: float = -math.inf
    is_answered: bool = False


class Repetitions:
    def __init__(
        self,
        context: MeshContext,
        pool: WorkerPool,
        steps: OpenSteps,
        contribution: Contribution,
        is_in_window: Callable[[StepId], bool],
        decide_step: Callable[[], None],
    ) -> None:
        self._context, self._runtime, self._neighbors = context, context.runtime, context.neighbors
        self._pool, self._steps, self._contribution = pool, steps, contribution
        self._is_in_window, self._decide_step = is_in_window, decide_step
        self._audits: dict[tuple[StepId, ShardSet], _RemoteAudit] = {}
        """The latest request, by the pool's id of an open step and the shards."""
        self._last_sample_lab = ""

    def list_computing_labs(self) -> list[str]:
        """Return the names of the other labs that are reachable and have workers."""
        reachable = self._neighbors.reachable
        return sorted(name for name, h in reachable.items() if h.pool.capacity.worker_count)

    def request_repetition(
        self, pool_step_id: StepId, shards: ShardSet, is_required: bool, has_mismatch: bool
    ) -> bool:
        """Ask the next other lab with workers for an audit. Return whether there is one.

        With `has_mismatch`, that is not the lab of the previous reply. If no third lab can decide,
        that lab quarantines its host too, which could otherwise be the only one left.
        """
        names = self.list_computing_labs()
        previous = self._audits.get((pool_step_id, shards))
        if has_mismatch and previous and previous.is_answered:
            names = [name for name in names if name != previous.lab_name]
            if not names:
                notice = RepetitionMismatch(
                    pool_step_id.step, shards.get_bounds(), LOSS_INDEX, True
                )
                self._neighbors.send(previous.lab_name, notice)
        if names:
            self._last_sample_lab = next((n for n in names if n > self._last_sample_lab), names[0])
            self._audits[pool_step_id, shards] = _RemoteAudit(self._last_sample_lab, is_required)
            self.send_requests()
        return bool(names)

    def send_requests(self) -> None:
        """Send the due requests of the steps that have their ids, and drop those of closed steps.

        Each is repeated, since it expires, and since a lab drops one for a step beyond its window.
        """
        now = self._runtime.get_time()
        for (pool_step_id, shards), audit in list(self._audits.items()):
            if not (work := self._contribution.find_step(pool_step_id)):
                del self._audits[pool_step_id, shards]
            elif (
                work.step_id and not audit.is_answered and now - audit.sent_at >= REQUEST_INTERVAL_S
            ):
                audit.key = RepetitionKey(work.step_id, work.step.epoch, shards.get_bounds())
                audit.sent_at, is_required = now, audit.is_required and not work.step.is_complete
                self._neighbors.send(audit.lab_name, RepetitionRequest(audit.key, is_required))

    def handle_reply(self, sender: str, reply: RepetitionReply) -> None:
        for (pool_step_id, shards), audit in list(self._audits.items()):
            if (audit.lab_name, audit.key) == (sender, reply.key) and not audit.is_answered:
                audit.is_answered = True
                self._pool.handle_remote_repetition(pool_step_id, shards, reply.result)

    def handle_request(self, sender: str, request: RepetitionRequest) -> None:
        key = request.key
        if not self._is_in_window(key.step_id):
            return
        check_shard_range(self._context.replica.run, key.step_id.step, key.shards)
        step = self._steps.get_step(key.step_id.step)
        if key.epoch != step.epoch:
            return
        repetition = step.repetitions.setdefault(key, Repetition())
        if repetition.result is not None:
            self._send_reply(sender, key, repetition.result)
            return
        repetition.requesters.add(sender)
        if request.is_required:
            repetition.expires_at = self._runtime.get_time() + 2 * self._neighbors.timeout_s
        self._runtime.call_later(0, self._contribution.follow_plans)
        self._runtime.call_later(0, self._decide_step)

    def handle_pool_repetition(
        self, pool_step_id: StepId, shards: ShardSet, result: RepetitionResult
    ) -> None:
        work, bounds = self._contribution.find_step(pool_step_id), shards.get_bounds()
        if not (work and self._contribution.tokens.verify_tokens(pool_step_id.step, bounds)):
            return
        for key in work.started_repetitions:
            if key.shards == bounds and (repetition := work.step.repetitions.get(key)):
                repetition.result = result
                for name in sorted(repetition.requesters):
                    self._send_reply(name, key, result)
        self._runtime.call_later(0, self._decide_step)

    def expire_requests(self) -> None:
        """Release the pool from the requests that their senders no longer repeat."""
        now = self._runtime.get_time()
        for repetition in (r for step in self._steps for r in step.repetitions.values()):
            if repetition.expires_at is not None and repetition.expires_at < now:
                repetition.expires_at = None

    def _send_reply(self, name: str, key: RepetitionKey, result: RepetitionResult) -> None:
        has_one_machine = self._pool.get_capacity().has_one_machine
        self._neighbors.send(name, RepetitionReply(key, result, has_one_machine))
