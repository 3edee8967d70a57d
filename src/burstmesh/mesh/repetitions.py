"""Has this lab's pool repeat shards for other members, and asks other labs for the pool's samples.

A required repetition keeps the pool at its step, or makes it return. A sample does neither, so it
is computed only if the pool has that step open for other reasons.
"""

from collections.abc import Callable

from burstmesh.mesh.all_reduce import check_shard_range
from burstmesh.mesh.context import MeshContext
from burstmesh.mesh.contribution import Contribution
from burstmesh.mesh.messages import RepetitionKey, RepetitionReply, RepetitionRequest
from burstmesh.mesh.step import OpenSteps, Repetition
from burstmesh.mesh.step_contribution import WorkerPool
from burstmesh.training.norm_summary import RepetitionResult
from burstmesh.training.partial import StepId
from burstmesh.training.shards import ShardSet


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
        self._samples: dict[RepetitionKey, StepId] = {}
        """The pool's id of the step, for each sample that another lab has yet to return."""
        self._unsent_samples: list[tuple[str, StepId, ShardSet]] = []
        """With the lab to ask. The pool starts a step's tasks before the step has its id."""
        self._last_sample_lab = ""

    def request_repetition(self, pool_step_id: StepId, shards: ShardSet) -> bool:
        """Ask the next other lab with workers for a sample. Return whether there is one."""
        reachable = self._neighbors.reachable
        names = sorted(name for name, h in reachable.items() if h.pool.capacity.worker_count)
        if names:
            self._last_sample_lab = next((n for n in names if n > self._last_sample_lab), names[0])
            self._unsent_samples.append((self._last_sample_lab, pool_step_id, shards))
            self.send_samples()
        return bool(names)

    def send_samples(self) -> None:
        """Send the requests of the steps that have their ids, and drop those of closed steps."""
        samples, self._unsent_samples = self._unsent_samples, []
        for name, pool_step_id, shards in samples:
            work = self._contribution.find_step(pool_step_id)
            if work and work.step_id:
                key = RepetitionKey(work.step_id, work.step.epoch, shards.get_bounds())
                self._samples[key] = pool_step_id
                self._neighbors.send(name, RepetitionRequest(key, is_required=False))
            elif work:
                self._unsent_samples.append((name, pool_step_id, shards))

    def handle_reply(self, reply: RepetitionReply) -> None:
        if pool_step_id := self._samples.pop(reply.key, None):
            shards = ShardSet.from_range(*reply.key.shards)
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
            self._neighbors.send(sender, RepetitionReply(key, repetition.result))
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
        if not (work and self._contribution.verify_tokens(pool_step_id.step, bounds)):
            return
        for key in work.started_repetitions:
            if key.shards == bounds and (repetition := work.step.repetitions.get(key)):
                repetition.result = result
                for name in sorted(repetition.requesters):
                    self._neighbors.send(name, RepetitionReply(key, result))
        self._runtime.call_later(0, self._decide_step)

    def expire_requests(self) -> None:
        """Release the pool from the requests that no leader repeats, and forget old samples."""
        now, committed_step = self._runtime.get_time(), self._context.replica.head.step
        for repetition in (r for step in self._steps for r in step.repetitions.values()):
            if repetition.expires_at is not None and repetition.expires_at < now:
                repetition.expires_at = None
        self._samples = {k: s for k, s in self._samples.items() if s.step >= committed_step}
