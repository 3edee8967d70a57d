"""The leader's check of a complete gradient, which no gross error passes.

The leader proposes a gradient only once each of its outliers has been repeated with an equal
result: in another lab, or else on another host. A mismatch increments the epoch, and quarantines.
The summaries travel with the chunks, so the check needs nothing from the lab that computed them.
"""

import logging
import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

from burstmesh.errors import ProtocolError
from burstmesh.mesh.all_reduce import AllReduce
from burstmesh.mesh.context import MeshContext
from burstmesh.mesh.messages import (
    RepetitionKey,
    RepetitionMismatch,
    RepetitionReply,
    RepetitionRequest,
)
from burstmesh.mesh.outliers import OutlierDetector, TaskKey
from burstmesh.mesh.repetitions import REQUEST_INTERVAL_S
from burstmesh.mesh.step import OpenSteps
from burstmesh.training.norm_summary import RepeatedTerm, TermNorm

MIN_GATE_TIMEOUT_S = 60.0
"""If no lab has replied for this long, or for four requests' timeouts, the epoch is incremented."""
OTHER_LAB_TIMEOUT_S = 30.0
"""A lab's only machine confirms its own task once other labs have not replied for this long."""
NORM_TOLERANCE = 2.0
"""Two norms of the same shards count as equal within this factor."""

logger = logging.getLogger(__name__)


@dataclass
class _Check:
    """Of one task's outliers."""

    terms: dict[int, TermNorm]
    asked_names: list[str] = field(default_factory=list)
    asked_at: float = -math.inf
    """When the latest of those labs was first asked."""


class GrossErrorGate:
    def __init__(
        self,
        context: MeshContext,
        steps: OpenSteps,
        get_own_worker_count: Callable[[], int],
        handle_own_request: Callable[[str, RepetitionRequest], None],
        decide_step: Callable[[], None],
    ) -> None:
        self._runtime, self._neighbors = context.runtime, context.neighbors
        self._replica, self._steps = context.replica, steps
        self._get_own_worker_count = get_own_worker_count
        self._handle_own_request = handle_own_request
        self._decide_step = decide_step
        self._detector = OutlierDetector(context.replica.state.layout)
        self._all_reduce: AllReduce | None = None
        """That of the next step's complete gradient."""
        self._checks: dict[TaskKey, _Check] | None = None
        """The open ones, while this peer is the one that would propose that gradient."""
        self._started_at = self._requested_at = 0.0
        self._mismatch_epoch: int | None = None
        """The first epoch of the next step that has had a mismatch."""
        self._computing_names: set[str] = set()
        """The labs that have had workers at the latest commit, or during a check since."""

    def handle_commit(self) -> None:
        all_reduce, head = self._all_reduce, self._replica.head
        if all_reduce and all_reduce.step_id.step <= head.step:
            record = self._replica.recent_records.get(all_reduce.step_id.step)
            if record and set(record.gradient_hashes) == set(all_reduce.digests.values()):
                self._detector.add_committed_step(all_reduce.summaries)
        self._all_reduce, self._checks, self._mismatch_epoch = None, None, None
        self._computing_names = {name for name, count in self._count_workers().items() if count}

    def check_gradient(self, can_propose: bool) -> None:
        """Advance the check of the next step's gradient. Calls are idempotent."""
        all_reduce = self._steps.get_all_reduce(self._replica.next_step_id)
        if all_reduce is not self._all_reduce or not can_propose:
            self._all_reduce, self._checks = all_reduce if all_reduce.is_complete else None, None
        if not (can_propose and self._all_reduce) or all_reduce.has_passed_gate:
            return
        if self._checks is None:
            outliers = self._detector.find_outliers(all_reduce.summaries)
            self._checks = {task: _Check(terms) for task, terms in outliers.items()}
            self._started_at = self._runtime.get_time()
        all_reduce.has_passed_gate = not self._checks
        if self._checks:
            self._request_repetitions(all_reduce, self._checks)

    def handle_reply(self, sender: str, reply: RepetitionReply) -> None:
        all_reduce, checks, key = self._all_reduce, self._checks or {}, reply.key
        if not all_reduce or (key.step_id, key.epoch) != (all_reduce.step_id, all_reduce.epoch):
            return
        if len(reply.result) not in (0, len(all_reduce.digests)):
            raise ProtocolError(f"a repetition has {len(reply.result)} gradient chunks")
        tasks = [t for t, c in checks.items() if t.shards == key.shards and sender in c.asked_names]
        is_early = self._runtime.get_time() - self._started_at < OTHER_LAB_TIMEOUT_S
        if reply.has_one_machine and is_early and self._computing_names - {sender}:
            # The repeated request brings this reply again.
            tasks = [task for task in tasks if task.lab_name != sender]
        for task in tasks:
            self._compare_terms(sender, task, checks.pop(task).terms, reply)
            self._runtime.call_later(0, self._decide_step)

    def describe_wait(self) -> str | None:
        for task, check in (self._checks or {}).items():
            names = ", ".join(check.asked_names) or "a lab with workers"
            start, stop = task.shards
            return f"{names} to repeat shards {start} to {stop - 1}, which have a large norm"
        return None

    def _count_workers(self) -> dict[str, int]:
        return {self._neighbors.name: self._get_own_worker_count()} | {
            name: heartbeat.pool.capacity.worker_count
            for name, heartbeat in self._neighbors.reachable.items()
        }

    def _request_repetitions(self, all_reduce: AllReduce, checks: dict[TaskKey, _Check]) -> None:
        """Ask a further lab whenever the latest has no workers, or takes longer than the step."""
        now, own_name = self._runtime.get_time(), self._neighbors.name
        timeout_s = max(self._neighbors.timeout_s, self._started_at - all_reduce.created_at)
        worker_counts = self._count_workers()
        self._computing_names.update(name for name, count in worker_counts.items() if count)
        is_due = now - self._requested_at >= REQUEST_INTERVAL_S
        loads = Counter(name for check in checks.values() for name in check.asked_names)
        for task, check in checks.items():
            is_late = now - check.asked_at > timeout_s or not worker_counts.get(
                check.asked_names[-1]
            )
            # The leader's pool still has the step's weights, and the others' may have moved on.
            # A lab that has just had workers counts too, since it may launch them on demand.
            names = {task.lab_name, *self._computing_names}.difference(check.asked_names)
            ranks = [
                (name == task.lab_name, not count, loads[name], name != own_name, -count, name)
                for name, count in worker_counts.items()
                if is_late and name in names
            ]
            if ranks:
                check.asked_names.append(name := min(ranks)[-1])
                check.asked_at, loads[name] = now, loads[name] + 1
                step = all_reduce.step_id.step
                self._runtime.record_event("repetition", step, lab=name, shard=task.shards[0])
            key = RepetitionKey(all_reduce.step_id, all_reduce.epoch, task.shards)
            for name in check.asked_names if is_due or ranks else ():
                send = self._handle_own_request if name == own_name else self._neighbors.send
                send(name, RepetitionRequest(key, is_required=True))
        if is_due:
            self._requested_at = now
        asked_at = max(self._started_at, *(check.asked_at for check in checks.values()))
        if now - asked_at > max(MIN_GATE_TIMEOUT_S, 4 * timeout_s):
            self._retract_step(all_reduce.step_id.step, "no lab has repeated its outliers")

    def _compare_terms(
        self, sender: str, task: TaskKey, terms: dict[int, TermNorm], reply: RepetitionReply
    ) -> None:
        """The torch engine's bits depend on the CPU type, so only its norms must agree."""
        is_exact, step = self._replica.run.model.engine == "native", reply.key.step_id.step
        for index, term in terms.items():
            repeated = reply.result[index] if reply.result else RepeatedTerm(-1, math.inf)
            is_task_larger = term.norm > NORM_TOLERANCE * repeated.norm
            is_repetition_larger = repeated.norm > NORM_TOLERANCE * term.norm
            is_close = not (is_exact or is_task_larger or is_repetition_larger)
            if repeated.checksum == term.checksum or is_close:
                continue
            if self._mismatch_epoch is None:
                self._mismatch_epoch = reply.key.epoch
            is_recurring = reply.key.epoch > self._mismatch_epoch
            # A much larger norm is the wrong one, unless a quarantine for that has not helped.
            if is_recurring or not is_repetition_larger:
                self._neighbors.send(
                    task.lab_name, RepetitionMismatch(step, task.shards, index, False)
                )
            if is_recurring or not is_task_larger:
                self._neighbors.send(sender, RepetitionMismatch(step, task.shards, index, True))
            self._runtime.record_event("repetition_mismatch", step, lab=task.lab_name)
            self._retract_step(
                step,
                f"gradient chunk {index} of shards {task.shards[0]} to {task.shards[1] - 1} has a "
                f"norm of {term.norm:.3g} in {task.lab_name}, and another result with "
                f"{repeated.norm:.3g} in {sender}",
            )
            return

    def _retract_step(self, number: int, reason: str) -> None:
        logger.warning("step %d: computing it again, since %s", number, reason)
        self._steps.get_step(number).request_retraction()
        self._runtime.call_later(0, self._decide_step)
