"""Responds to every value in a pool that contradicts its checksum."""

import logging
from collections.abc import Callable

from burstmesh.pool.context import Worker
from burstmesh.pool.quarantine import HostMonitor
from burstmesh.pool.reduction.groups import ReductionGroups
from burstmesh.pool.scheduling.scheduler import Scheduler
from burstmesh.pool.sources import Assignment
from burstmesh.pool.workers import WorkerManager
from burstmesh.transfer import messages
from burstmesh.transfer.weight_verifier import WeightVerifier

logger = logging.getLogger(__name__)


class IntegrityMonitor:
    """Belongs to one step. `restart` computes an assignment again."""

    def __init__(
        self,
        manager: WorkerManager,
        scheduler: Scheduler,
        groups: ReductionGroups,
        verifier: WeightVerifier,
        hosts: HostMonitor,
        restart: Callable[[Assignment], None],
    ) -> None:
        self._verifier = verifier
        self._hosts = hosts
        self._discarded_role_ids: set[int] = set()
        self._step = scheduler.step
        self._manager = manager
        self._scheduler = scheduler
        self._groups = groups
        self._restart_assignment = restart

    def handle_message(self, worker: Worker, message: messages.IntegrityMessage) -> None:
        match message:
            case messages.SumMismatch():
                self._groups.replace_role(message.node_id)
                self._discard_senders(worker, message)
            case messages.TotalFailure():
                if self._groups.handle_total_failure(message) and message.cause == "checksum":
                    self.handle_own_copy(worker, "sum")
            case messages.BoundaryMismatch(is_loaded=False):
                self.handle_saved_boundary(worker, message.role_id)
            case messages.BoundaryMismatch():
                attempt = self._scheduler.attempts.get(message.role_id)
                for holder in attempt.checkpoint_sources if attempt else ():
                    self._hosts.add_corrupt_transfer("stage boundary", [worker, holder])
            case messages.CorruptBoundary():
                self.handle_own_copy(worker, "stage boundary")
            case messages.WeightMismatch() if message.generation == self._step.generation:
                self._handle_weight_mismatch(worker, message.chunk_index)
            case messages.CorruptWeights() if message.generation == self._step.generation:
                # The worker may map the peer's copy, so that is verified first.
                index = message.chunk_index
                self._verifier.verify_chunks({index}, lambda: self._discard_weights(worker, index))

    def handle_root_mismatch(self, assignment: Assignment, mismatch: messages.SumMismatch) -> None:
        self._discard_senders(None, mismatch)
        self._restart_assignment(assignment)

    def handle_saved_boundary(self, holder: Worker | None, producer_id: int) -> None:
        """A boundary of attempt `producer_id` was corrupt when `holder` received it."""
        if attempt := self._scheduler.attempts.get(producer_id):
            self._hosts.add_corrupt_transfer("stage boundary", [holder, attempt.worker])

    def handle_own_copy(self, worker: Worker | None, subject: str) -> None:
        self._hosts.add_corrupt_transfer(subject, [worker])

    def _discard_senders(self, receiver: Worker | None, mismatch: messages.SumMismatch) -> None:
        """A sender's own copy may be the corrupt one, so its sums are produced again."""
        if mismatch.node_id in mismatch.role_ids:
            self.handle_own_copy(receiver, "sum")
            return
        for role_id in sorted(set(mismatch.role_ids) - self._discarded_role_ids):
            self._discarded_role_ids.add(role_id)
            self._groups.replace_role(role_id)
            attempt = self._scheduler.attempts.get(role_id)
            if attempt and attempt.task.role is attempt:
                self._scheduler.fail_attempt(attempt)
            if sender := attempt.worker if attempt else self._groups.holders.get(role_id):
                self._hosts.add_corrupt_transfer("sum", [receiver, sender])

    def _handle_weight_mismatch(self, worker: Worker, chunk_index: int) -> None:
        logger.warning(
            "step %d: weight chunk %d contradicts its digest at worker %s on host %s, "
            "which fetches it again",
            self._step.step_id.step,
            chunk_index,
            worker.name,
            worker.host.name,
        )
        self._verifier.verify_chunks({chunk_index})

    def _discard_weights(self, worker: Worker, chunk_index: int) -> None:
        """End all workers that may map the chunk, and discard the boundaries computed from it."""
        if worker not in self._manager.ready:
            return
        self.handle_own_copy(worker, f"copy of weight chunk {chunk_index}")
        domain = worker.memory_domain
        for other in [other for other in self._manager.ready if other.memory_domain == domain]:
            self._manager.remove_worker(other)
        attempts = [
            a for a in self._scheduler.attempts.values() if a.worker.memory_domain == domain
        ]
        for assignment in dict.fromkeys(attempt.task.assignment for attempt in attempts):
            self._restart_assignment(assignment)
